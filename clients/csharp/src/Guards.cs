using System.Buffers.Binary;
using Catena.Net;

namespace Catena;

/// <summary>The guards for all that a run has read.</summary>
internal sealed class Guards
{
    private const int MaxOperations = 1000;
    // The condition of a range fails if its keys are longer than this together.
    private const int MaxKeyBytes = 8 << 20;

    private readonly List<Op> keys = [];
    private List<Span> spans = [];

    public HashSet<string> Partitions { get; } = [];

    public void AddKey(string partition, Condition guard)
    {
        Partitions.Add(partition);
        keys.Add(guard.In(partition).Op);
    }

    public void AddPage(string partition, Page page)
    {
        Partitions.Add(partition);
        var read = new Fields(page.Guard.Op.Data.Span.ToArray());
        // A count does not tell how long its keys are.
        var keyBytes = page.Count == page.Items.Count ? page.Items.Sum(item => item.Key.Span.Length) : MaxKeyBytes;
        spans.Add(new(partition, read.Either(1, 2) ?? default(Bytes), read.Either(3, 4) ?? default(Bytes), read.Data(5) ?? default(Bytes), keyBytes));
    }

    /// <summary>Adjoining pages are joined only if the request has no room otherwise, since a node sums each guard that is new to it.</summary>
    public List<Op> Beside(int operations)
    {
        if (operations + keys.Count + spans.Count > MaxOperations) Join();
        return [.. keys, .. spans.Select(span => Condition.RangeIs(span.Start, span.End, span.Digest).In(span.Partition).Op)];
    }

    private void Join()
    {
        List<Span> joined = [];
        // Spans may overlap, so the one that another adjoins need not be the last.
        Dictionary<(string, Bytes), int> endingAt = [];
        foreach (var span in spans.OrderBy(span => span.Start))
        {
            if (endingAt.Remove((span.Partition, span.Start), out var i) && joined[i].Joined(span) is { } both)
            {
                joined[i] = both;
            }
            else
            {
                i = joined.Count;
                joined.Add(span);
            }
            endingAt[(span.Partition, span.End)] = i;
        }
        spans = joined;
    }

    private sealed record Span(string Partition, Bytes Start, Bytes End, Bytes Digest, int KeyBytes)
    {
        private bool IsEmpty => !End.IsEmpty && Start.CompareTo(End) >= 0;

        /// <summary>A digest is two sums over the keys, so that of two ranges is the sum of theirs.</summary>
        public Span? Joined(Span next)
        {
            if (End.IsEmpty || IsEmpty || next.IsEmpty || KeyBytes + next.KeyBytes > MaxKeyBytes) return null;
            var digest = new byte[16];
            foreach (var at in new[] { 0, 8 }) BinaryPrimitives.WriteUInt64BigEndian(digest.AsSpan(at), unchecked(SumAt(at) + next.SumAt(at)));
            return this with { End = next.End, Digest = digest, KeyBytes = KeyBytes + next.KeyBytes };
        }

        private ulong SumAt(int at) => BinaryPrimitives.ReadUInt64BigEndian(Digest.Span[at..]);
    }
}
