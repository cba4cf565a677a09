using Catena.Net;

namespace Catena;

/// <summary>The keys that have the prefix, from Start up to but not including End. What is empty or 0 sets no bound.</summary>
public sealed record Scan(Bytes Prefix = default)
{
    private readonly int limit;

    public Bytes Start { get; init; }

    public Bytes End { get; init; }

    public int Limit { get => limit; init => limit = (int)Input.NotNegative("limit", value); }

    public bool Reverse { get; init; }

    /// <summary>The part of the scan that a page has left.</summary>
    public Scan After(Bytes next) => Reverse ? this with { End = next } : this with { Start = next };

    /// <summary>The part of the scan that a page has covered.</summary>
    internal Scan Before(Bytes next) => Reverse ? this with { Start = next } : this with { End = next };

    internal bool Covers(Bytes key) => key.StartsWith(Prefix) && Start.CompareTo(key) <= 0 && (End.IsEmpty || key.CompareTo(End) < 0);

    internal bool IsFilledBy(long keys) => 0 < Limit && Limit <= keys;
}

/// <summary>Gets and scans, which one snapshot answers.</summary>
public sealed class Query
{
    private readonly string home, here;
    private readonly Whole whole;

    public Query(string partition) : this(partition, partition, new()) { }

    private Query(string home, string here, Whole whole) => (this.home, this.here, this.whole) = (home, Input.Name("partition", here), whole);

    internal string Home => home;

    /// <summary>The same read, as seen from another partition. This object stays in its own.</summary>
    public Query In(string partition) => new(home, partition, whole);

    public Query Get(Bytes key)
    {
        whole.Gets.Add((here, key));
        return this;
    }

    /// <summary>Its page has the whole range or the limit, or the read is invalid, unless it is <see cref="Paged"/>.</summary>
    public Query Scan(Scan scan) => Add(scan, count: false);

    /// <summary>A scan whose page has no items.</summary>
    public Query Count(Scan scan) => Add(scan, count: true);

    /// <summary>Lets a page stop where the reply is full. Go on from its Next.</summary>
    public Query Paged()
    {
        whole.Paged = true;
        return this;
    }

    /// <summary>Adds conditions that revalidate earlier reads on this snapshot.</summary>
    public Query Guard(params Condition[] conditions) => Guard(Condition.Placed(conditions, here));

    internal Query Guard(IEnumerable<Op> guards)
    {
        whole.Guards.AddRange(guards);
        return this;
    }

    internal Read Fixed()
    {
        var read = new Writer().Text(1, home).Flag(6, true);
        // The node answers each list of keys in turn, so they keep their order only in one.
        var allHome = whole.Gets.TrueForAll(get => get.Partition == home);
        foreach (var (partition, key) in whole.Gets)
        {
            _ = allHome ? read.Data(3, key.Span) : read.Message(7, new Writer().Text(1, partition).Data(3, key.Span));
        }
        foreach (var scan in whole.Scans) read.Message(4, scan);
        foreach (var guard in whole.Guards) read.Message(5, guard.Encode(home));
        return new(new Writer().Message(2, read), home, whole.Paged ? [] : [.. whole.Ranges]);
    }

    private Query Add(Scan scan, bool count)
    {
        whole.Scans.Add(new Writer().Data(2, Input.Given("scan", scan).Prefix.Span).Data(4, scan.Start.Span).Data(6, scan.End.Span)
            .Number(7, scan.Limit).Flag(8, scan.Reverse).Flag(9, count).Text(10, here == home ? null : here));
        whole.Ranges.Add(scan);
        return this;
    }

    private sealed class Whole
    {
        public List<(string Partition, Bytes Key)> Gets { get; } = [];
        public List<Writer> Scans { get; } = [];
        public List<Scan> Ranges { get; } = [];
        public List<Op> Guards { get; } = [];
        public bool Paged { get; set; }
    }
}

/// <summary>A query as it was when its call was made: the schema's Call, and the scans whose pages must be whole.</summary>
internal sealed record Read(Writer Call, string Home, Scan[] Whole)
{
    /// <summary>The client checks the pages itself, since not every release of a node does.</summary>
    public Snapshot SnapshotOf(Fields reply)
    {
        var snapshot = Snapshot.Decode(reply, Home);
        foreach (var (i, page) in Enumerable.Range(0, Whole.Length).Zip(snapshot.Pages))
        {
            if (page.Next is null || Whole[i].IsFilledBy(page.Count)) continue;
            throw Input.Invalid($"scan {i} is cut short after {page.Count} keys, since one read can cover no more; " +
                "use the client's ScanAsync, BrowseAsync or CountAsync, or make the query Paged and go on from each page's Next");
        }
        return snapshot;
    }
}
