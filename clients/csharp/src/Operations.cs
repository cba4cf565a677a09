namespace Catena;

/// <summary>What a <see cref="Txn"/> and a <see cref="Run"/> have in common. A bad argument throws <see cref="InvalidException"/>, and adds nothing.</summary>
public abstract class Operations<TSelf> where TSelf : Operations<TSelf>
{
    private protected Operations(string partition) => Here = Input.Name("partition", partition);

    private protected string Here { get; private set; }

    /// <summary>The same transaction, as seen from another partition. This object stays in its own.</summary>
    public TSelf In(string partition)
    {
        var guest = (TSelf)MemberwiseClone();
        guest.Here = Input.Name("partition", partition);
        return guest;
    }

    public TSelf Put(Bytes key, Bytes value) => Append(new(Verb.Put, key, value));

    /// <summary>Stores a key that expires. Adds and moves keep its deadline; SetCounter and Put clear it.</summary>
    public TSelf PutFor(Bytes key, Bytes value, TimeSpan ttl) => Append(new(Verb.Put, key, value) { TtlMs = Input.Milliseconds("ttl", ttl) });

    /// <summary>Gives a key a new lifetime. It is refused if the key is missing.</summary>
    public TSelf Renew(Bytes key, TimeSpan ttl) => Append(new(Verb.Renew, key, Number: Input.Milliseconds("ttl", ttl)));

    /// <summary>Renew with a deadline, which may have passed.</summary>
    public TSelf ExpireAt(Bytes key, DateTimeOffset deadline) => Append(new(Verb.ExpireAt, key, Number: deadline.ToUnixTimeMilliseconds()));

    /// <summary>Renew with no deadline.</summary>
    public TSelf Persist(Bytes key) => Append(new(Verb.Persist, key));

    public TSelf SetCounter(Bytes key, long amount) => Append(new(Verb.SetCounter, key, Number: amount));

    /// <summary>Adds to a counter. A missing one is 0. There is no floor unless you give one, so take payments with Spend.</summary>
    public TSelf Add(Bytes key, long amount, long floor = long.MinValue, long ceiling = long.MaxValue) => Append(new(Verb.Add, key, Number: amount)
    {
        Floor = floor == long.MinValue ? null : floor,
        Ceiling = ceiling == long.MaxValue ? null : ceiling,
    });

    /// <summary>Takes from a counter, and is refused if that would leave less than 0.</summary>
    public TSelf Spend(Bytes key, long amount) => Append(new(Verb.Spend, key, Number: Input.NotNegative("amount to spend", amount)));

    /// <summary>An add with no bounds and no result. Commits over several partitions do not wait for each other's credits.</summary>
    public TSelf Credit(Bytes key, long amount) => Append(new(Verb.Credit, key, Number: amount));

    public TSelf Delete(Bytes key) => Append(new(Verb.Delete, key));

    /// <summary>The prefix may not be empty.</summary>
    public TSelf DeletePrefix(Bytes prefix) => Append(new(Verb.DeletePrefix, Data: prefix));

    /// <summary>Deletes every key of the partition. Its request IDs stay.</summary>
    public TSelf ClearPartition() => Append(new(Verb.ClearPartition));

    /// <summary>Renames a key, and is refused if it is missing or the target exists.</summary>
    public TSelf Move(Bytes key, Bytes to) => Append(new(Verb.Move, key, to));

    /// <summary>A move to a key of another partition. No later operation may name that key, or a range with it.</summary>
    public TSelf MoveTo(Bytes key, string partition, Bytes to) => Append(new(Verb.Move, key, to) { ToPartition = Input.Name("partition", partition) });

    /// <summary>Adds rules of the trade. One that fails is a refusal, which is final for the ID.</summary>
    public TSelf Require(params Condition[] conditions)
    {
        Condition.Placed(conditions, Here).ForEach(Keep);
        return (TSelf)this;
    }

    private protected abstract void Keep(Op op);

    private protected TSelf Append(Op op)
    {
        Keep(op with { Partition = Here });
        return (TSelf)this;
    }
}
