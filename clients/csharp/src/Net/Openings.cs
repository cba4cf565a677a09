namespace Catena.Net;

/// <summary>
/// Puts a client's calls after the start of each feed from now that was asked for before them.
/// The node picks that start when it gets the request, which is after ChangesAsync has returned.
/// </summary>
internal sealed class Openings
{
    // A feed that waits for a shard must leave the calls to sound ones most of their time.
    private const double ShareOfCall = 0.2;
    // No call goes ahead of a feed that is younger, or beside hasty calls none would ever open.
    private static readonly TimeSpan LeastHold = TimeSpan.FromSeconds(1);

    private readonly object gate = new();
    // Each ends when calls no longer wait for its feed. The array is replaced, and never changed.
    private volatile Hold[] holds = [];

    public async Task<Batch> OpenAsync(Func<Task<Batch>> fetch, string? partition = null)
    {
        var hold = new Hold(partition);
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
    public async ValueTask WaitAsync(TimeSpan deadline, ReadOnlyMemory<byte> call, CancellationToken stop)
    {
        if (holds is not [] and var all) await WaitAsync(Array.FindAll(all, hold => hold.Concerns(call)), deadline, stop).ConfigureAwait(false);
    }

    private static async Task WaitAsync(Hold[] earlier, TimeSpan deadline, CancellationToken stop)
    {
        var limit = earlier.Select(hold => hold.FirmUntil - Clock.Now).Append(ShareOfCall * (deadline - Clock.Now)).Append(TimeSpan.Zero).Max();
        await Task.WhenAll(earlier.Select(hold => hold.Task)).WaitAsync(limit, stop).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        if (!stop.IsCancellationRequested) Array.ForEach(earlier, hold => hold.TrySetResult());
    }

    private sealed class Hold(string? partition) : TaskCompletionSource(TaskCreationOptions.RunContinuationsAsynchronously)
    {
        // The name with its length, and without the tag of a field.
        private readonly ReadOnlyMemory<byte> mark = partition is null ? default : new Writer().Text(1, partition).Written[1..];

        public TimeSpan FirmUntil { get; } = Clock.Now + LeastHold;

        /// <summary>Every call that names the feed's partition has the mark. Another that has it only waits for nothing.</summary>
        public bool Concerns(ReadOnlyMemory<byte> call) => call.Span.IndexOf(mark.Span) >= 0;
    }
}
