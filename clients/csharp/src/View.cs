using Place = (string Partition, Catena.Bytes Key);

namespace Catena;

/// <summary>One state of the data, with a run's changes on top. Each read revalidates all before it, so no two may be under way at once.</summary>
internal sealed class View(Calls calls, string home)
{
    private static readonly Origin Missing = new();

    private readonly Dictionary<Place, Origin> changed = [];
    private readonly List<Place> deletedPrefixes = [];
    // The stored keys that the guards cover.
    private readonly Dictionary<Place, Item> seen = [];

    public Guards Guards { get; } = new();

    /// <summary>That of the last read in the home.</summary>
    public ulong Version { get; private set; }

    /// <summary>It takes each operation to succeed, since the commit is refused otherwise.</summary>
    public void Apply(Op op)
    {
        Place place = (op.Partition!, op.Key);
        var before = OriginOf(place);
        switch (op.Verb)
        {
            case Verb.Put:
                changed[place] = new(Written: op.Data);
                break;
            case Verb.SetCounter:
                changed[place] = new(Written: op.Number);
                break;
            case Verb.Add or Verb.Credit or Verb.Spend:
                changed[place] = before with { Added = (before.Added ?? 0) + (op.Verb == Verb.Spend ? -op.Number : op.Number) };
                break;
            case Verb.Renew or Verb.ExpireAt or Verb.Persist:
                changed[place] = before;
                break;
            case Verb.Move:
                changed[(op.ToPartition ?? place.Partition, op.Data)] = before;
                changed[place] = Missing;
                break;
            case Verb.Delete:
                changed[place] = Missing;
                break;
            case Verb.DeletePrefix or Verb.ClearPartition:
                deletedPrefixes.Add((place.Partition, op.Data));
                ChangedIn(place.Partition, new(op.Data)).ForEach(key => changed.Remove((place.Partition, key)));
                break;
        }
    }

    public async Task<IReadOnlyList<Item>> GetAsync(string partition, Bytes[] keys)
    {
        var wanted = keys.Select(key => OriginOf((partition, key)).Stored).Where(place => place is not null && !seen.ContainsKey(place.Value))
            .Select(place => place!.Value).Distinct().ToList();
        if (wanted.Count > 0)
        {
            var snapshot = await ReadAsync(partition, wanted.Count, query => wanted.ForEach(place => query.In(place.Partition).Get(place.Key)));
            foreach (var (place, item) in wanted.Zip(snapshot.Items))
            {
                seen[place] = item;
                Guards.AddKey(place.Partition, Condition.VersionIs(place.Key, item.Version));
            }
        }
        return [.. keys.Select(key => ItemAt((partition, key)))];
    }

    public async Task<IReadOnlyList<Item>> ScanAsync(string partition, Scan scan)
    {
        List<Item> found = [];
        // The run may have deleted keys of a page. The first has room for the single ones, and pages double to pass the others.
        long removed = ChangedIn(partition, scan).Count(key => changed[(partition, key)] == Missing);
        var rest = scan with { Limit = scan.Limit == 0 ? 0 : int.CreateSaturating(scan.Limit + removed) };
        while (true)
        {
            var page = await PageAsync(partition, query => query.Scan(rest));
            foreach (var item in page.Items) seen[(partition, item.Key)] = item;
            var keys = ChangedIn(partition, page.Next is { } end ? rest.Before(end) : rest).Union(page.Items.Select(item => item.Key));
            found.AddRange((await GetInPartsAsync(partition, [.. scan.Reverse ? keys.OrderDescending() : keys.Order()])).Where(item => item.Exists));
            if (scan.IsFilledBy(found.Count)) return found[..scan.Limit];
            if (page.Next is not { } next) return found;
            rest = rest.After(next) with { Limit = scan.Limit == 0 ? 0 : 2 * page.Items.Count };
        }
    }

    /// <summary>It leaves the run's changes out.</summary>
    public async Task<long> CountStoredAsync(string partition, Scan scan)
    {
        var (total, rest) = (0L, scan with { Reverse = false });
        while (true)
        {
            var page = await PageAsync(partition, query => query.Count(rest));
            total += page.Count;
            if (page.Next is not { } next || scan.IsFilledBy(total)) return total;
            rest = rest.After(next) with { Limit = scan.Limit == 0 ? 0 : (int)(scan.Limit - total) };
        }
    }

    /// <summary>The values that the run has moved may not fit one reply, and their sizes are not known beforehand.</summary>
    private async Task<IReadOnlyList<Item>> GetInPartsAsync(string partition, Bytes[] keys)
    {
        try
        {
            return await GetAsync(partition, keys);
        }
        catch (InvalidException) when (keys.Length > 1)
        {
            return [.. await GetInPartsAsync(partition, keys[..(keys.Length / 2)]), .. await GetInPartsAsync(partition, keys[(keys.Length / 2)..])];
        }
    }

    private async Task<Page> PageAsync(string partition, Action<Query> ask)
    {
        var page = (await ReadAsync(partition, 1, ask)).Pages[0];
        Guards.AddPage(partition, page);
        return page;
    }

    private async Task<Snapshot> ReadAsync(string partition, int operations, Action<Query> ask)
    {
        // The run's home should be the busiest partition. But a run that reads only one guest would hold its keys for nothing.
        var query = new Query(Guards.Partitions.Contains(home) ? home : partition).Guard(Guards.Beside(operations)).Paged();
        ask(query.In(partition));
        var snapshot = await calls.ReadAsync(query.Fixed());
        if (query.Home == home) Version = snapshot.Version;
        return snapshot;
    }

    private List<Bytes> ChangedIn(string partition, Scan scan) =>
        [.. changed.Keys.Where(place => place.Partition == partition && scan.Covers(place.Key)).Select(place => place.Key)];

    private Origin OriginOf(Place place) => changed.GetValueOrDefault(place)
        ?? (deletedPrefixes.Exists(prefix => prefix.Partition == place.Partition && place.Key.StartsWith(prefix.Key)) ? Missing : new(place));

    private Item ItemAt(Place place)
    {
        var origin = OriginOf(place);
        if (origin.Stored is not null && !changed.ContainsKey(place)) return seen[place];
        var content = origin.Stored is { } source ? seen[source].Content : origin.Written;
        return new(place.Key, new(origin.Added is { } added && content is not Bytes ? ((long?)content ?? 0) + added : content));
    }

    /// <summary>How the changes make a key's content: from a stored key or else from what is written, and then by adding.</summary>
    private sealed record Origin(Place? Stored = null, object? Written = null, long? Added = null);
}
