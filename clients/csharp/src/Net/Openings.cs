namespace Catena.Net;

/// <summary>
/// Puts a client's calls after the start of each feed from now that was asked for before them.
/// The node picks that start when it gets the request, which is after ChangesAsync has returned.
/// </summary>
internal sealed class Openings
{
    // A feed that waits for a shard must leave the calls to sound ones most of their time.
    private const double ShareOfCall = 0.2;

    private readonly object gate = new();
    // Each ends when calls no longer wait for its feed. The array is replaced, and never changed.
    private volatile TaskCompletionSource[] holds = [];

    public async Task<Batch> OpenAsync(Func<Task<Batch>> fetch)
    {
        var hold = new TaskCompletionSource(TaskCreationOptions.RunContinuationsAsynchronously);
        lock (gate) holds = [.. holds, hold];
        try
        {
            var page = await fetch().ConfigureAwait(false);
            return hold.TrySetResult() ? page : throw new RetryableException("the feed was slow to open, and later calls have gone ahead of its start", Reason.Deadline);
        }
        finally
        {
            hold.TrySetResult();
            lock (gate) holds = [.. holds.Where(other => other != hold)];
        }
    }

    /// <summary>After a cancellation it lets no other call go ahead.</summary>
    public async ValueTask WaitAsync(TimeSpan deadline, CancellationToken stop)
    {
        if (holds is not [_, ..] earlier) return;
        var limit = Clock.Max(ShareOfCall * (deadline - Clock.Now), TimeSpan.Zero);
        await Task.WhenAll(earlier.Select(hold => hold.Task)).WaitAsync(limit, stop).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        if (!stop.IsCancellationRequested) Array.ForEach(earlier, hold => hold.TrySetResult());
    }
}
