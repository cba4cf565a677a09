using Catena.Net;

namespace Catena;

/// <summary>A rule for Require, whose failure is a refusal, or for Guard, whose failure is a conflict.</summary>
public sealed class Condition
{
    internal Condition(Op op) => Op = op;

    internal Op Op { get; }

    public static Condition Exists(Bytes key) => new(new(Verb.Exists, key));

    public static Condition Absent(Bytes key) => new(new(Verb.Exists, key, Number: 0));

    /// <summary>Version 0 means absent.</summary>
    public static Condition VersionIs(Bytes key, ulong version) => new(new(Verb.VersionIs, key, Number: (long)version));

    public static Condition ValueIs(Bytes key, Bytes value) => new(new(Verb.ValueIs, key, value));

    /// <summary>A missing counter is 0.</summary>
    public static Condition AtLeast(Bytes key, long amount) => new(new(Verb.AtLeast, key, Number: amount));

    /// <summary>A missing counter is 0.</summary>
    public static Condition AtMost(Bytes key, long amount) => new(new(Verb.AtMost, key, Number: amount));

    /// <summary>The guard of a page, from its parts.</summary>
    public static Condition RangeIs(Bytes start, Bytes end, Bytes digest) =>
        new(new(Verb.RangeIs, Data: new(new Writer().Data(2, start.Span).Data(4, end.Span).Data(5, digest.Span).Written.Span)));

    /// <summary>Without this, a condition is about the partition in which it is added.</summary>
    public Condition In(string partition) => new(Op with { Partition = Input.Name("partition", partition) });

    internal static List<Op> Placed(IEnumerable<Condition> conditions, string here) =>
        [.. Input.Given("list of conditions", conditions).Select(one => Input.Given("condition", one).Op with { Partition = one.Op.Partition ?? here })];
}
