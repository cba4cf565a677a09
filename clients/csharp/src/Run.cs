namespace Catena;

/// <summary>
/// One run of an update's function. Its reads see one state with its earlier changes on top, in which a changed key has version 0
/// and no deadline. Its changes are sent when the function returns. After a read has failed, it cannot commit.
/// </summary>
public sealed class Run : Operations<Run>
{
    private readonly OpenRun run;

    internal Run(OpenRun run, string home) : base(home) => this.run = run;

    public async Task<Item> GetAsync(Bytes key) => (await GetManyAsync([key]).ConfigureAwait(false))[0];

    /// <summary>Reads several keys in one round trip.</summary>
    public Task<IReadOnlyList<Item>> GetManyAsync(IEnumerable<Bytes> keys)
    {
        Bytes[] own = [.. Input.Given("list of keys", keys)];
        return run.InTurn(view => view.GetAsync(Here, own));
    }

    /// <summary>The run conflicts if a key is added, changed or removed in the part of the range that it has read.</summary>
    public Task<IReadOnlyList<Item>> ScanAsync(Scan scan)
    {
        Input.Given("scan", scan);
        return run.InTurn(view => view.ScanAsync(Here, scan));
    }

    internal Task<long> CountStoredAsync(Scan scan) => run.InTurn(view => view.CountStoredAsync(Here, scan));

    private protected override void Keep(Op op) => run.Keep(op);
}

/// <summary>What the partitions of a run have in common.</summary>
internal sealed class OpenRun(View view)
{
    private readonly object gate = new();
    private Task lastRead = Task.CompletedTask;
    // So many of the operations are in the view, or will be before the next read.
    private int shown;
    private bool ended;

    public List<Op> Ops { get; } = [];

    /// <summary>That of the first read to fail.</summary>
    public CatenaException? Failure { get; private set; }

    /// <summary>Waits for the reads that the function has left behind.</summary>
    public async Task EndAsync()
    {
        lock (gate) ended = true;
        await lastRead.ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
    }

    public void Keep(Op op)
    {
        lock (gate)
        {
            CheckOpen();
            Ops.Add(op);
        }
    }

    /// <summary>Reads that are started together run one after another. Side by side they could see two states.</summary>
    public Task<T> InTurn<T>(Func<View, Task<T>> read)
    {
        lock (gate)
        {
            CheckOpen();
            var reading = ReadAsync(lastRead, Ops[shown..], read);
            (lastRead, shown) = (reading, Ops.Count);
            return reading;
        }
    }

    private async Task<T> ReadAsync<T>(Task before, List<Op> changes, Func<View, Task<T>> read)
    {
        await before.ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing | ConfigureAwaitOptions.ForceYielding);
        if (Failure is not null) throw Failure;
        changes.ForEach(view.Apply);
        try
        {
            return await read(view);
        }
        catch (CatenaException error)
        {
            Failure = error;
            throw;
        }
    }

    private void CheckOpen()
    {
        if (ended) throw new InvalidOperationException("the run is used after its function has returned");
    }
}
