namespace Catena.Net;

/// <summary>A client of a node that has just named the cluster. A node of any other cluster would turn its requests away.</summary>
internal sealed record Contact(Target Target, HttpClient Http, Pulse Pulse);

/// <summary>Knows the client's cluster and its nodes, and finds one that answers. It never changes its cluster.</summary>
internal sealed class Nodes
{
    // An address that has not answered for so long gets the next one as a rival.
    private static readonly TimeSpan HeadStart = TimeSpan.FromMilliseconds(250);
    private static readonly TimeSpan ListLife = TimeSpan.FromMinutes(1);

    private readonly Dialer dialer;
    private readonly Survey survey;
    private readonly string[] given;
    private readonly CancellationToken closing;
    private volatile string[] learnt = [];
    private string? clusterId;
    // In ticks of the clock.
    private long refreshDue;

    public Nodes(Dialer dialer, string[] addresses, string? pin, CancellationToken closing)
    {
        Array.ForEach(addresses, address => Target.Split(address));
        (this.dialer, given, clusterId, this.closing) = (dialer, [.. addresses.Distinct()], pin, closing);
        survey = new(dialer, given, closing);
    }

    public string? ClusterId => Volatile.Read(ref clusterId);

    public bool KnowsPeers => learnt.Length > 0;

    /// <summary>Throws if no call may be sent any more.</summary>
    public void CheckCluster()
    {
        if (survey.Dispute is { } dispute) throw new WrongClusterException(dispute);
    }

    /// <summary>Picks a random node, so that many clients spread over the cluster, or throws <see cref="UnreachableException"/>.</summary>
    public async Task<Contact> ConnectAsync(Target? last, TimeSpan? pingTimeout, CancellationToken stop)
    {
        if (ClusterId is null) Interlocked.CompareExchange(ref clusterId, await survey.IdentifyAsync().WaitAsync(stop), null);
        var target = await QuickestAsync(Order(last?.Address), ReachAsync, stop);
        if (!KnowsPeers)
        {
            await Task.WhenAny(LearnAsync(target), Task.Delay(HeadStart, stop));
            if (KnowsPeers) target = await QuickestAsync(Order(last?.Address), ReachAsync, stop);
        }
        var pulse = new Pulse();
        var http = dialer.Open(target, pingTimeout, pulse);
        http.DefaultRequestHeaders.Add("Catena-Cluster", ClusterId);
        return new(target, http, pulse);
    }

    /// <summary>Asks for the cluster's nodes again, if that is due.</summary>
    public void Refresh(Target target)
    {
        var (now, due) = (Clock.Now.Ticks, Volatile.Read(ref refreshDue));
        if (now > due && Interlocked.CompareExchange(ref refreshDue, now + Dialer.Timeout.Ticks, due) == due) _ = Task.Run(() => LearnAsync(target));
    }

    private static T[] Shuffled<T>(T[] choices)
    {
        T[] copy = [.. choices];
        Random.Shared.Shuffle(copy);
        return copy;
    }

    /// <summary>Tries the choices in order, each when one before has failed or has had its head start.</summary>
    private static async Task<Target> QuickestAsync<T>(IEnumerable<T> choices, Func<T, CancellationToken, Task<Target>> reach, CancellationToken stop)
    {
        using var race = CancellationTokenSource.CreateLinkedTokenSource(stop);
        var (untried, pending, failures) = (new Queue<T>(choices), new List<Task<Target>>(), new List<UnreachableException>());
        try
        {
            while (untried.Count + pending.Count > 0)
            {
                if (untried.TryDequeue(out var choice)) pending.Add(reach(choice, race.Token));
                var done = await Task.WhenAny([.. pending, Task.Delay(HeadStart, race.Token)]);
                stop.ThrowIfCancellationRequested();
                if (done is not Task<Target> tried) continue;
                pending.Remove(tried);
                if (tried.Exception?.InnerException is not UnreachableException failure) return await tried;
                failures.Add(failure);
            }
            throw UnreachableException.OfAll(failures);
        }
        finally
        {
            race.Cancel();
            await Task.WhenAll(pending.Cast<Task>()).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        }
    }

    private IEnumerable<string> Order(string? last)
    {
        var known = learnt;
        // Learnt and given addresses take turns, since the learnt ones may all lie behind a load balancer.
        var order = new[] { known, given }.SelectMany(list => Shuffled(list).Select((address, turn) => (address, turn)))
            .OrderBy(one => one.turn).Select(one => one.address).Distinct();
        // A load balancer is no node, and leads to another one next time.
        return known.Length == 0 || known.Contains(last) ? order.OrderBy(address => address == last) : order;
    }

    private async Task<Target> ReachAsync(string address, CancellationToken stop) =>
        await QuickestAsync(Shuffled(await Target.BehindAsync(address, stop)), GreetAsync, stop);

    private async Task<Target> GreetAsync(Target target, CancellationToken stop)
    {
        var cluster = await dialer.ClusterOfAsync(target, stop);
        return cluster == ClusterId ? target : throw UnreachableException.OfStranger($"{target.Place} belongs to {cluster}, not to {ClusterId}");
    }

    private async Task LearnAsync(Target target)
    {
        try
        {
            learnt = await dialer.NodesOfAsync(target, closing);
            Volatile.Write(ref refreshDue, (Clock.Now + ListLife).Ticks);
        }
        catch (Exception error) when (error is UnreachableException || closing.IsCancellationRequested)
        {
            // The addresses that are known serve until the next try.
        }
    }
}
