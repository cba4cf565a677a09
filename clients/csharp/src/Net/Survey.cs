using System.Collections.Concurrent;

namespace Catena.Net;

/// <summary>Finds out which cluster a client without a pin means, by asking every machine behind its addresses.</summary>
internal sealed class Survey(Dialer dialer, string[] addresses, CancellationToken closing)
{
    // The silent machines have so long after the first answer to name another cluster.
    private static readonly TimeSpan Objection = TimeSpan.FromSeconds(1);

    private Answer? first;
    private volatile string? dispute;

    /// <summary>Set for good once two machines have named two clusters, however late.</summary>
    public string? Dispute => dispute;

    public async Task<string> IdentifyAsync()
    {
        var asked = new ConcurrentDictionary<string, Target[]>();
        var heard = new ConcurrentDictionary<Target, string>();
        var failures = new ConcurrentQueue<UnreachableException>();
        var news = new TaskCompletionSource<Answer>(TaskCreationOptions.RunContinuationsAsynchronously);

        async Task NoteFailure(Func<Task> ask)
        {
            try
            {
                await ask();
            }
            catch (UnreachableException error)
            {
                failures.Enqueue(error);
            }
        }

        Task Ask(Target target) => NoteFailure(async () =>
        {
            var answer = new Answer(target, await dialer.ClusterOfAsync(target, closing));
            Compare(answer);
            heard[target] = answer.Cluster;
            news.TrySetResult(answer);
        });

        Task AskAll(string address) => NoteFailure(async () => await Task.WhenAll((asked[address] = await Target.BehindAsync(address, closing)).Select(Ask)));

        var everyone = Task.WhenAll(addresses.Select(AskAll));
        await Task.WhenAny(news.Task, everyone);
        if (!news.Task.IsCompleted) throw UnreachableException.OfAll(failures.ToArray());
        await Task.WhenAny(everyone, Task.Delay(Objection, closing));
        List<string> places = [];
        foreach (var address in addresses)
        {
            // A machine with an address in both IPv4 and IPv6 counts once.
            var targets = asked.GetValueOrDefault(address, []);
            var family = targets.MaxBy(heard.ContainsKey)?.Place.AddressFamily;
            places.AddRange(targets.Where(target => target.Place.AddressFamily == family).Select(target => $"{target.Place}").DefaultIfEmpty(address));
        }
        var witness = await news.Task;
        await ConfirmAsync(witness.Target, places, [.. heard.Keys.Select(target => $"{target.Place}")]);
        return witness.Cluster;
    }

    private void Compare(Answer answer)
    {
        var other = Interlocked.CompareExchange(ref first, answer, null) ?? answer;
        if (other.Cluster == answer.Cluster) return;
        dispute ??= $"{other.Target.Place} belongs to {other.Cluster}, and {answer.Target.Place} to {answer.Cluster}; correct the addresses, or set ClusterId";
    }

    /// <summary>Most machines must be the cluster's. So a lone survivor is believed, since it knows its peers, and a stranger not.</summary>
    private async Task ConfirmAsync(Target witness, List<string> places, HashSet<string> own)
    {
        bool MostAreOwn() => 2 * places.Count(own.Contains) > places.Count;
        if (MostAreOwn()) return;
        foreach (var names in await Task.WhenAll((await dialer.NodesOfAsync(witness, closing)).Select(NamesOfAsync))) own.UnionWith(names);
        if (MostAreOwn()) return;
        throw new UnreachableException(
            $"too few addresses answer to tell which cluster is meant: that of {witness.Place} does not list {string.Join(", ", places.Except(own))}; correct them, or set ClusterId");
    }

    private async Task<string[]> NamesOfAsync(string address)
    {
        try
        {
            return [address, .. (await Target.BehindAsync(address, closing)).Select(target => $"{target.Place}")];
        }
        catch (UnreachableException)
        {
            return [address];
        }
    }

    private sealed record Answer(Target Target, string Cluster);
}
