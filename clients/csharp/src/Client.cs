using System.Runtime.CompilerServices;
using Catena.Net;

namespace Catena;

/// <summary>
/// One client serves all threads of a process, and connects when it is first used. A cancelled call throws
/// <see cref="OperationCanceledException"/> only if it had no effect and never will, and otherwise <see cref="UnknownException"/>.
/// </summary>
public sealed class Client : IDisposable
{
    private const int BrowsePage = 1000;

    private readonly CancellationTokenSource closing = new();
    private readonly TimeSpan timeout, patience;
    private readonly Dispatcher dispatcher;

    /// <param name="addresses">HOST:PORT of any node, or of several with commas. The client learns the others.</param>
    public Client(string addresses, ClientOptions? options = null)
    {
        options ??= new();
        timeout = Input.Within("timeout", options.Timeout, TimeSpan.FromMilliseconds(1), TimeSpan.FromDays(1));
        patience = Input.Within("patience", options.Patience, TimeSpan.FromMilliseconds(100), Dispatcher.MaxPatience);
        var given = Input.Given("list of addresses", addresses).Split(',', StringSplitOptions.TrimEntries);
        Nodes = new(new(options), given, options.ClusterId is null ? null : Input.Name("cluster ID", options.ClusterId), closing.Token);
        dispatcher = new(Nodes, patience, closing.Token);
    }

    /// <summary>The ID of the client's cluster, once it knows it.</summary>
    public string? ClusterId => Nodes.ClusterId;

    internal Nodes Nodes { get; }

    /// <summary>Runs a transaction. Any outcome but applied is a <see cref="CatenaException"/>.</summary>
    public Task<Result> CommitAsync(Txn txn, CancellationToken cancellation = default)
    {
        var (write, attempts) = Input.Given("transaction", txn).NextAttempt();
        return OnPool(calls => calls.AttemptAsync(write, attempts), cancellation);
    }

    /// <summary>Ends as the ID's commit did, or else cancels the ID for good and is refused with <see cref="Reason.Cancelled"/>.</summary>
    public Task<Result> ResolveAsync(string partition, RequestId id, CancellationToken cancellation = default) =>
        OnPool(calls => calls.ResolveAsync(Write.Resolve(partition, id)), cancellation);

    /// <summary>A resolve that cancels nothing. An ID without an outcome is unknown with <see cref="Reason.NoOutcome"/>.</summary>
    public Task<Result> PeekAsync(string partition, RequestId id, CancellationToken cancellation = default) =>
        OnPool(calls => calls.ResolveAsync(Write.Resolve(partition, id, peek: true)), cancellation);

    /// <summary>Answers gets and scans from one linearizable snapshot.</summary>
    public Task<Snapshot> ReadAsync(Query query, CancellationToken cancellation = default)
    {
        var read = Input.Given("query", query).Fixed();
        return OnPool(calls => calls.ReadAsync(read), cancellation);
    }

    /// <summary>Reads one key. A missing key is no error.</summary>
    public async Task<Item> GetAsync(string partition, Bytes key, CancellationToken cancellation = default) =>
        (await ReadAsync(new Query(partition).Get(key), cancellation).ConfigureAwait(false)).Items[0];

    /// <summary>Returns a range of any size as it was at one moment. It is a conflict if writers starve it until the deadline.</summary>
    public Task<IReadOnlyList<Item>> ScanAsync(string partition, Scan scan, CancellationToken cancellation = default) =>
        AtOneMoment(partition, run => run.ScanAsync(scan), cancellation);

    /// <summary>Returns how many keys <see cref="ScanAsync"/> would. Its time grows with their number.</summary>
    public Task<long> CountAsync(string partition, Scan scan, CancellationToken cancellation = default) =>
        AtOneMoment(partition, run => run.CountStoredAsync(Input.Given("scan", scan)), cancellation);

    /// <summary>Yields a range. Each page has a snapshot and a timeout of its own, so a key that moves may show twice or never.</summary>
    public async IAsyncEnumerable<Item> BrowseAsync(string partition, Scan scan, [EnumeratorCancellation] CancellationToken cancellation = default)
    {
        var (rest, taken) = (Input.Given("scan", scan), 0L);
        while (!scan.IsFilledBy(taken))
        {
            rest = rest with { Limit = scan.Limit == 0 ? BrowsePage : (int)Math.Min(scan.Limit - taken, BrowsePage) };
            var page = (await ReadAsync(new Query(partition).Scan(rest).Paged(), cancellation).ConfigureAwait(false)).Pages[0];
            foreach (var item in page.Items) yield return item;
            if (page.Next is not { } next) yield break;
            (rest, taken) = (rest.After(next), taken + page.Count);
        }
    }

    /// <summary>
    /// Runs the function as a serializable transaction, and again after each conflict, always in the caller's context.
    /// At most one run commits. If the function throws, nothing is written, and the update throws that.
    /// </summary>
    public Task<Result> UpdateAsync(string partition, Func<Run, Task> function, CancellationToken cancellation = default) =>
        Loop(partition, RequestId.NewExpiring(), shared: false, function, cancellation);

    /// <summary>
    /// An update that any process can repeat. If the ID has an outcome, it ends with that, whatever the function does now.
    /// Otherwise an exception from the function cancels the ID, for as long as that is kept. An <see cref="InvalidException"/> leaves it free.
    /// </summary>
    public Task<Result> UpdateAsync(string partition, RequestId id, Func<Run, Task> function, CancellationToken cancellation = default) =>
        Loop(partition, Input.Given("request ID", id), shared: true, function, cancellation);

    /// <summary>
    /// Yields the change feed, with a batch about once a second while it is quiet.
    /// It goes on through failures, and is retryable only if its tries fail for the timeout, or the client is disposed.
    /// A feed from now opens at once, and the client's later calls wait for that.
    /// </summary>
    public IAsyncEnumerable<Batch> ChangesAsync(FeedStart start, Feed? feed = null, CancellationToken cancellation = default)
    {
        var filter = (feed ?? new()).Encode();
        var opening = Input.Given("start", start) != FeedStart.Now ? null : dispatcher.Openings.OpenAsync(async () =>
        {
            // It keeps no connection, since the feed may never be iterated.
            using var follower = new Follower(Nodes, start, filter, patience, closing.Token);
            return await NextAsync(follower, cancellation).ConfigureAwait(false);
        }, feed?.Partition);
        return FollowAsync(start, filter, opening, cancellation);
    }

    /// <summary>Ends the calls in progress and their connections. A write that was sent is unknown.</summary>
    public void Dispose() => closing.Cancel();

    private async IAsyncEnumerable<Batch> FollowAsync(FeedStart start, Writer filter, Task<Batch>? opening, [EnumeratorCancellation] CancellationToken cancellation)
    {
        if (opening is not null)
        {
            var first = await opening.WaitAsync(cancellation).ConfigureAwait(false);
            if (first.Transactions.Count > 0) yield return first with { CaughtUp = false };
            start = FeedStart.Cursor(first.Cursor);
        }
        using var follower = new Follower(Nodes, start, filter, patience, closing.Token);
        for (var caughtUp = false; ;)
        {
            var page = await NextAsync(follower, cancellation).ConfigureAwait(false);
            // To a caller that has caught up, an empty batch says that nothing is new.
            if (page.Transactions.Count > 0 || page.CaughtUp || !caughtUp) yield return page with { CaughtUp = caughtUp |= page.CaughtUp };
        }
    }

    private Task<Batch> NextAsync(Follower follower, CancellationToken cancellation) => OnPool(calls => follower.NextAsync(calls.Deadline, cancellation), cancellation);

    /// <summary>Keeps the call's work off the caller's context, which may be a game's main thread.</summary>
    private Task<T> OnPool<T>(Func<Calls, Task<T>> call, CancellationToken cancellation) => Make(calls => Task.Run(() => call(calls)), cancellation);

    private async Task<T> Make<T>(Func<Calls, Task<T>> call, CancellationToken cancellation)
    {
        try
        {
            return await call(new(dispatcher, timeout, cancellation)).ConfigureAwait(false);
        }
        catch (RetryableException error) when (cancellation.IsCancellationRequested)
        {
            throw new OperationCanceledException(error.Message, error, cancellation);
        }
    }

    private Task<Result> Loop(string partition, RequestId id, bool shared, Func<Run, Task> function, CancellationToken cancellation) =>
        Make(calls => new Update(calls, Input.Name("partition", partition), id, shared).LoopAsync(Input.Given("function", function)), cancellation);

    private Task<T> AtOneMoment<T>(string partition, Func<Run, Task<T>> read, CancellationToken cancellation) => Task.Run(async () =>
    {
        T found = default!;
        await UpdateAsync(partition, async run => found = await read(run), cancellation);
        return found;
    }, cancellation);
}
