using Catena.Net;

namespace Catena;

/// <summary>The actions of the schema's Operation, by the numbers of their fields.</summary>
internal enum Verb
{
    Put = 4, SetCounter = 5, Add = 6, Delete = 7, DeletePrefix = 9, Move = 11, Spend = 21, ClearPartition = 22, Get = 23, Credit = 24,
    Renew = 28, ExpireAt = 29, Persist = 30,
    Exists = 12, VersionIs = 13, ValueIs = 15, AtLeast = 16, AtMost = 17, RangeIs = 18,
}

/// <summary>An operation. Its verb takes either the data or the number, which is 1 for "true".</summary>
internal sealed record Op(Verb Verb, Bytes Key = default, Bytes Data = default, long Number = 1)
{
    public string? Partition { get; init; }
    public string? ToPartition { get; init; }
    public long? Floor { get; init; }
    public long? Ceiling { get; init; }
    public long? TtlMs { get; init; }

    public Writer Encode(string home)
    {
        var op = new Writer();
        if (!Key.IsEmpty) op.Data(2, Key.Span);
        _ = Verb switch
        {
            Verb.Put or Verb.DeletePrefix or Verb.Move or Verb.ValueIs or Verb.RangeIs => op.Data((int)Verb, Data.Span),
            Verb.SetCounter or Verb.Add or Verb.Spend or Verb.Credit or Verb.AtLeast or Verb.AtMost => op.Signed((int)Verb, Number),
            _ => op.Number((int)Verb, Number),
        };
        return op.Signed(19, Floor).Signed(20, Ceiling).Text(25, Partition == home ? null : Partition).Text(26, ToPartition).Number(27, TtlMs);
    }
}
