using Catena.Net;

namespace Catena;

/// <summary>Where a feed begins.</summary>
public sealed class FeedStart
{
    private FeedStart(Writer field) => Field = field;

    public static FeedStart Now { get; } = new(new Writer().Flag(3, true));

    /// <summary>The oldest transactions that each shard has kept.</summary>
    public static FeedStart Oldest { get; } = new(new Writer().Flag(4, true));

    /// <summary>Every key that exists, and then the transactions.</summary>
    public static FeedStart Snapshot { get; } = new(new Writer().Flag(5, true));

    internal Writer Field { get; }

    /// <summary>After the batch that had this cursor.</summary>
    public static FeedStart Cursor(string cursor) => new(new Writer().Text(1, Input.Name("cursor", cursor)));

    public static FeedStart Since(DateTimeOffset time) =>
        new(new Writer().Message(2, new Writer().Number(1, time.ToUnixTimeSeconds()).Number(2, time.UtcTicks % TimeSpan.TicksPerSecond * 100)));
}

/// <summary>Which transactions a feed has. A cursor keeps the partition or the share, but not the prefixes.</summary>
public sealed record Feed
{
    public string? Partition { get; init; }

    /// <summary>(0, 4) is the first of four consumers, which divide the partitions.</summary>
    public (int Index, int Of)? Share { get; init; }

    public IReadOnlyList<string>? PartitionPrefixes { get; init; }

    /// <summary>Only the transactions that change a key with this prefix.</summary>
    public Bytes Prefix { get; init; }

    /// <summary>Returns the schema's ChangesRequest, without its start.</summary>
    internal Writer Encode()
    {
        if (Share is var (index, of) && (index < 0 || index >= of)) throw Input.Invalid($"there is no share {index} of {of}; they count from 0");
        if (PartitionPrefixes is []) throw Input.Invalid("the list of prefixes of partitions is empty");
        var request = new Writer().Text(6, Partition is null ? null : Input.Name("partition", Partition)).Number(7, Share?.Index).Number(8, Share?.Of);
        foreach (var prefix in PartitionPrefixes ?? []) request.Text(9, Input.Name("prefix of partitions", prefix));
        return request.Data(11, Prefix.Span).Flag(12, true);
    }
}

/// <summary>A key with its new value. After a delete it does not exist.</summary>
public sealed class Change : Item
{
    internal Change(Fields change, ulong version) : base(change.Either(1, 2) ?? default(Bytes), ValueOf(change, version))
    {
        PrefixDeleted = change.Flag(7);
        Omitted = (int?)change.Number(8);
        Added = change.Signed(9);
        Old = change.Message(10) is { } old ? Value.Decode(old) : null;
        MovedFrom = change.Either(11, 12);
    }

    /// <summary>Every key that starts with this one was deleted.</summary>
    public bool PrefixDeleted { get; }

    /// <summary>The length of a large value that has since been replaced, and is no longer kept. Its bytes are empty.</summary>
    public int? Omitted { get; }

    /// <summary>By how much a counter has changed, if the transaction has read it.</summary>
    public long? Added { get; }

    /// <summary>Otherwise the value before, if the transaction has read it and it is small.</summary>
    public Value? Old { get; }

    public Bytes? MovedFrom { get; }

    private static Value ValueOf(Fields change, ulong version)
    {
        var content = change.Number(8) is null ? ContentOf(change) : default(Bytes);
        return new(content, content is null ? 0 : (ulong?)change.Number(13) ?? version, DeadlineOf(change.Number(14)));
    }
}

/// <summary>What one commit did to one partition. Names that are not UTF-8 have replacement characters.</summary>
public sealed class Transaction
{
    internal Transaction(Fields txn)
    {
        Partition = txn.Text(1) ?? txn.Text(2) ?? "";
        Version = (ulong)(txn.Number(3) ?? 0);
        Id = (txn.Text(4) ?? txn.Text(5)) is { Length: > 0 } id ? new(id, txn.Flag(6)) : null;
        var time = txn.Message(7);
        Time = DateTimeOffset.FromUnixTimeSeconds(time?.Number(1) ?? 0).AddTicks((time?.Number(2) ?? 0) / 100);
        Changes = [.. txn.Messages(8).Select(change => new Change(change, Version))];
        Partitions = [.. txn.Texts(9), .. txn.Texts(10)];
        (IsSnapshot, IsExpiry, IsRestore) = (txn.Flag(11), txn.Flag(12), txn.Flag(13));
    }

    public string Partition { get; }

    public ulong Version { get; }

    /// <summary>A snapshot and an expiry have none.</summary>
    public RequestId? Id { get; }

    public DateTimeOffset Time { get; }

    /// <summary>The deleted prefixes, and then each key once.</summary>
    public IReadOnlyList<Change> Changes { get; }

    /// <summary>All partitions of a commit that named several, its home first.</summary>
    public IReadOnlyList<string> Partitions { get; }

    /// <summary>This is no transaction, but some keys of the partition as of the version.</summary>
    public bool IsSnapshot { get; }

    /// <summary>The cluster has deleted the keys because their deadlines had passed.</summary>
    public bool IsExpiry { get; }

    /// <summary>A part of the restore of the partition. The first deletes all keys, and the last has no changes.</summary>
    public bool IsRestore { get; }
}

/// <summary>The next part of a feed.</summary>
/// <param name="Transactions">Those of one partition are in the order in which they were applied. There may be none.</param>
/// <param name="Cursor">The place after them. Store it to go on from there later.</param>
/// <param name="CaughtUp">Whether the cursor is past all that had committed before the feed was opened, and past any snapshot.</param>
public sealed record Batch(IReadOnlyList<Transaction> Transactions, string Cursor, bool CaughtUp);
