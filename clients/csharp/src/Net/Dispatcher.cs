namespace Catena.Net;

/// <summary>A call, and what its attempts have shown.</summary>
internal sealed record Request(Writer Call, TimeSpan Deadline)
{
    /// <summary>An attempt may have arrived whose outcome is not known.</summary>
    public bool InDoubt { get; set; }

    /// <summary>The cluster has refused the time of the call's beginning, and would take this one.</summary>
    public long? Offer { get; set; }
}

/// <summary>Sends calls over one link, and tries each again until its outcome is final or its time is up.</summary>
internal sealed class Dispatcher(Nodes nodes, TimeSpan patience, CancellationToken closing)
{
    /// <summary>The most that a node accepts.</summary>
    public static readonly TimeSpan MaxPatience = TimeSpan.FromSeconds(100);

    // The node holds a call to its exact limit of 8 MiB. One far beyond that would break the stream for all others.
    private const int MaxCall = 9 << 20;
    // Beyond so many bytes of calls in progress, a further one is turned away. Each counts with its objects.
    private const int MaxHeld = 256 << 20, CallOverhead = 2 << 10;
    private static readonly TimeSpan LeastStay = TimeSpan.FromSeconds(1);
    // The node's answer at a deadline takes a moment to arrive, and can tell that nothing has happened.
    private static readonly TimeSpan LastWord = TimeSpan.FromMilliseconds(100);

    private readonly object gate = new();
    // It ends with null if no node was reached.
    private Task<Link?> connecting = Task.FromResult<Link?>(null);
    private Target? last;
    private volatile UnreachableException? trouble;
    // The connections that were tried since the last answer.
    private int fruitless;
    private long held;

    public Openings Openings { get; } = new();

    public static RetryableException Cancelled() => new("the call was cancelled", Reason.Deadline);

    public static RetryableException Closed() => new("the client is disposed", Reason.Deadline);

    /// <summary>Returns the schema's Answer. A failure is that of the last attempt, and the request then tells whether any is in doubt.</summary>
    public async Task<Fields> SendAsync(Request request, CancellationToken cancellation)
    {
        var size = request.Call.Written.Length;
        if (size > MaxCall) throw Input.Invalid($"the request has {size} bytes, over the limit of 8 MiB");
        try
        {
            if (Interlocked.Add(ref held, size + CallOverhead) > MaxHeld) throw new RetryableException("the client has too many calls in progress", Reason.Overloaded);
            return await RepeatAsync(request, cancellation);
        }
        finally
        {
            Interlocked.Add(ref held, -size - CallOverhead);
        }
    }

    private static CatenaException FailureOf(Fields failure)
    {
        var error = CatenaException.Of((Outcome)(failure.Number(1) ?? 0), failure.Text(4) ?? "", (Reason)(failure.Number(2) ?? 0));
        (error.Op, error.Replay) = ((int?)failure.Number(3), failure.Flag(5));
        return error;
    }

    /// <summary>The reasons that are left out wait for an operator, or answer a peek, so trying again is of no use.</summary>
    private static bool MayPass(CatenaException error) =>
        error is RetryableException or UnknownException && error.Reason is not (Reason.DiskFull or Reason.Frozen or Reason.NotRestored or Reason.NoOutcome);

    private static async Task<Fields?> TryAsync(Link link, Request request, TimeSpan patience, CancellationToken stop)
    {
        var attempt = new Attempt(request, patience);
        link.Send(attempt);
        await ((Task)attempt.Task).WaitAsync(stop).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        var answer = attempt.Task.IsCompleted ? await attempt.Task : null;
        request.InDoubt |= answer is null && !attempt.Withdraw();
        return answer;
    }

    private async Task<Fields> RepeatAsync(Request request, CancellationToken cancellation)
    {
        using var stop = CancellationTokenSource.CreateLinkedTokenSource(cancellation, closing);
        stop.CancelAfter(Clock.Max(request.Deadline + LastWord - Clock.Now, TimeSpan.Zero));
        await Openings.WaitAsync(request.Deadline, request.Call.Written, stop.Token);
        var (allowed, failures, firstFailedAt, lastFailure) = (patience, 0, default(TimeSpan?), "no node has answered");
        while (!stop.IsCancellationRequested && request.Deadline - Clock.Now >= TimeSpan.FromMilliseconds(1))
        {
            var opening = CurrentLink();
            await ((Task)opening).WaitAsync(stop.Token).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
            nodes.CheckCluster();
            if (stop.IsCancellationRequested) break;
            if (await opening is not { } link)
            {
                if (trouble is { Hopeless: true }) break;
                continue;
            }
            nodes.Refresh(link.Target);
            if (await TryAsync(link, request, allowed, stop.Token) is not { } answer)
            {
                // The call may have been too large for its time on a slow network.
                (allowed, lastFailure) = (Clock.Min(2 * allowed, MaxPatience), link.Trouble ?? lastFailure);
                continue;
            }
            fruitless = 0;
            if (answer.Message(4) is not { } failure) return answer;
            var error = FailureOf(failure);
            request.Offer = failure.Number(9);
            request.InDoubt |= error is UnknownException;
            if (!MayPass(error) || request.Offer is not null) throw error;
            var (now, timedOut) = (Clock.Now, error.Reason == Reason.Deadline);
            if (timedOut) allowed = Clock.Min(2 * allowed, MaxPatience);
            // A node that is cut off refuses at once when its queue is full. The shard may be at fault instead, so each node gets a while.
            if ((timedOut || now - (firstFailedAt ??= now) >= patience) && now - link.OpenedAt >= LeastStay) link.Retire();
            lastFailure = error.Message;
            await Clock.PauseAfter(failures++, stop.Token).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        }
        if (cancellation.IsCancellationRequested) throw Cancelled();
        if (closing.IsCancellationRequested) throw Closed();
        if (trouble?.Stranger is { } stranger) throw new WrongClusterException(stranger);
        throw new RetryableException($"the time ran out: {trouble?.Message ?? lastFailure}", Reason.Deadline);
    }

    private Task<Link?> CurrentLink()
    {
        lock (gate) return connecting is { IsCompleted: true, Result: null or { Retired: true } } ? connecting = Task.Run(ConnectAsync) : connecting;
    }

    private async Task<Link?> ConnectAsync()
    {
        try
        {
            var tries = fruitless++;
            if (tries > 0) await Clock.PauseAfter(tries, closing);
            var contact = await nodes.ConnectAsync(last, pingTimeout: null, closing);
            last = contact.Target;
            var link = await Link.OpenAsync(contact, closing);
            trouble = null;
            return link;
        }
        catch (Exception error)
        {
            trouble = error as UnreachableException ?? new(error.Message);
            return null;
        }
    }
}
