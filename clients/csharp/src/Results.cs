using Catena.Net;

namespace Catena;

/// <summary>What a key holds. A property throws <see cref="InvalidOperationException"/> if that is of another kind than it returns.</summary>
public class Value
{
    internal Value(object? content, ulong version = 0, DateTimeOffset? expiresAt = null) => (Content, Version, ExpiresAt) = (content, version, expiresAt);

    /// <summary><see cref="Bytes"/>, a counter as a long, or null for a missing key.</summary>
    public object? Content { get; }

    /// <summary>It is 0 for a missing key.</summary>
    public ulong Version { get; }

    public DateTimeOffset? ExpiresAt { get; }

    public bool Exists => Content is not null;

    /// <summary>A missing counter is 0.</summary>
    public long Counter => Content is Bytes ? throw new InvalidOperationException("the key holds bytes, not a counter") : (long?)Content ?? 0;

    public Bytes? Data => Content is long ? throw new InvalidOperationException("the key holds a counter, not bytes") : (Bytes?)Content;

    /// <summary>The bytes, which must be UTF-8.</summary>
    public string? Text => Data is { } data ? Bytes.StrictUtf8.GetString(data.Span) : null;

    internal static Value Decode(Fields item) => new(ContentOf(item), (ulong)(item.Number(7) ?? 0), DeadlineOf(item.Number(8)));

    /// <summary>The schema's Item and Change have their content in the same fields.</summary>
    private protected static object? ContentOf(Fields item) => (object?)item.Signed(5) ?? item.Either(3, 4);

    // A deadline may lie beyond the last year that .NET has.
    private protected static DateTimeOffset? DeadlineOf(long? ms) =>
        ms is null ? null : DateTimeOffset.FromUnixTimeMilliseconds(Math.Min(ms.Value, DateTimeOffset.MaxValue.ToUnixTimeMilliseconds()));
}

/// <summary>A key as a read found it.</summary>
public class Item : Value
{
    internal Item(Bytes key, Value value) : base(value.Content, value.Version, value.ExpiresAt) => Key = key;

    public Bytes Key { get; }

    internal static new Item Decode(Fields item) => new(item.Either(1, 2) ?? default(Bytes), Value.Decode(item));
}

/// <summary>The answer to a scan or a count.</summary>
/// <param name="Count">The number of keys that it covers.</param>
/// <param name="Next">If the range has more, <see cref="Scan.After"/> makes the next scan from this.</param>
/// <param name="Guard">The condition that the page is still true. It is about the page's partition, wherever it is added.</param>
public sealed record Page(IReadOnlyList<Item> Items, long Count, Bytes? Next, Condition Guard)
{
    internal static Page Decode(Fields page, string home)
    {
        Item[] items = [.. page.Messages(1).Select(Item.Decode)];
        var guard = page.Message(4) ?? throw new InvalidDataException("a page has no guard");
        var range = new Op(Verb.RangeIs, Data: guard.Data((int)Verb.RangeIs) ?? default(Bytes)) { Partition = guard.Text(25) ?? home };
        return new(items, page.Number(5) ?? items.Length, page.Either(2, 3), new(range));
    }
}

/// <summary>The answer to a read.</summary>
/// <param name="Version">The newest commit of the shard that has the read's own partition.</param>
/// <param name="Items">One for each get.</param>
/// <param name="Pages">One for each scan or count.</param>
public sealed record Snapshot(ulong Version, IReadOnlyList<Item> Items, IReadOnlyList<Page> Pages)
{
    internal static Snapshot Decode(Fields reply, string home) =>
        new((ulong)(reply.Number(5) ?? 0), [.. reply.Messages(6).Select(Item.Decode)], [.. reply.Messages(7).Select(page => Page.Decode(page, home))]);
}

/// <summary>A write that was applied.</summary>
/// <param name="Version">That of each key that it wrote in its home.</param>
/// <param name="Counters">The new value for each Add, Spend and SetCounter, in order.</param>
/// <param name="Values">The result of each Get, in order.</param>
/// <param name="Replay">Whether an earlier attempt, from this client or another, did the work.</param>
public sealed record Result(RequestId Id, ulong Version, IReadOnlyList<long> Counters, IReadOnlyList<Value> Values, bool Replay)
{
    internal static Result Decode(Fields reply, RequestId id) =>
        new(id, (ulong)(reply.Number(6) ?? 0), reply.SignedList(7), [.. reply.Messages(8).Select(Value.Decode)], reply.Flag(5));
}
