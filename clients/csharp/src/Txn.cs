namespace Catena;

/// <summary>
/// Operations, which run in order, all or none. It is one request with one ID, so committing it again replays its outcome.
/// One thread builds it, and then any may commit it.
/// </summary>
public sealed class Txn(string partition) : Operations<Txn>(partition)
{
    private readonly Whole whole = new(partition);

    /// <summary>The home, to which the ID belongs.</summary>
    public string Partition => whole.Home;

    /// <summary>Without <see cref="WithId"/>, an expiring ID is drawn when it is first needed.</summary>
    public RequestId Id
    {
        get { lock (whole) return whole.Id ??= RequestId.NewExpiring(); }
    }

    public Txn WithId(RequestId id)
    {
        lock (whole)
        {
            // Another keep makes no other ID, so the doubt stays.
            if ((Input.Given("request ID", id).Text, id.IsExpiring) != (whole.Id?.Text, whole.Id?.IsExpiring)) whole.Attempts = null;
            whole.Id = id;
        }
        return this;
    }

    /// <summary>Asks for a key's value, as the operations before leave it. The gets of a commit may return 4 KiB.</summary>
    public Txn Get(Bytes key) => Append(new(Verb.Get, key));

    /// <summary>Adds conditions that revalidate earlier reads. One that fails is a conflict, and the ID stays free.</summary>
    public Txn Guard(params Condition[] conditions)
    {
        whole.Guards.AddRange(Condition.Placed(conditions, Here));
        return this;
    }

    /// <summary>Copies the request. All commits of a Txn under one ID, by any client, are attempts of one call.</summary>
    internal (Write Write, Attempts Attempts) NextAttempt()
    {
        lock (whole) return (Write.Commit(whole.Home, Id, whole.Ops, whole.Guards, update: false), whole.Attempts ??= new());
    }

    private protected override void Keep(Op op) => whole.Ops.Add(op);

    /// <summary>What the views of a Txn from its partitions share.</summary>
    private sealed class Whole(string home)
    {
        public string Home => home;
        public List<Op> Ops { get; } = [];
        public List<Op> Guards { get; } = [];
        public RequestId? Id { get; set; }
        public Attempts? Attempts { get; set; }
    }
}
