using Catena.Net;

namespace Catena;

/// <summary>
/// Calls under one deadline, and the rules by which a write applies once and its outcome is told truly.
/// A cancellation is a deadline that has come early, so the same rules hold for it.
/// </summary>
internal sealed class Calls(Dispatcher dispatcher, TimeSpan timeout, CancellationToken cancellation)
{
    private TimeSpan writesEnd = TimeSpan.MaxValue;

    public TimeSpan Deadline { get; } = Clock.Now + timeout;

    public CancellationToken Cancellation => cancellation;

    public async Task<Snapshot> ReadAsync(Read read)
    {
        var answer = await dispatcher.SendAsync(new(read.Call, Deadline), cancellation);
        return read.SnapshotOf(answer.Message(3) ?? throw new RetryableException("the node's reply is not that of a read", Reason.None));
    }

    /// <summary>Makes a resolve that is a part of no other call.</summary>
    public async Task<Result> ResolveAsync(Write resolve)
    {
        var (result, error) = await SendAsync(resolve, new(resolve.Call(null), Deadline));
        return result ?? throw Told(error!, resolve, inDoubt: true);
    }

    /// <summary>A probe is a write that cannot apply, so it neither shares nor adds to the doubt of its call.</summary>
    public async Task<Result> AttemptAsync(Write write, Attempts attempts, bool probe = false)
    {
        // Sent again after its ID is forgotten, a write could only be too old.
        if (write.Id.KeepMs is { } keep && keep < timeout.TotalMilliseconds)
        {
            writesEnd = Clock.Min(writesEnd, Clock.Now + TimeSpan.FromMilliseconds(Math.Max(keep, 1000)));
        }
        while (true)
        {
            var request = new Request(write.Call(attempts.Begin()), Clock.Min(Deadline, writesEnd));
            var (result, error) = await SendAsync(write, request);
            var mayHaveApplied = request.InDoubt || error is null or UnknownException;
            var anyInDoubt = attempts.End(!probe && mayHaveApplied, metOutcome: error is null || error.IsRecorded && request.Offer is null);
            if (error is null) return result!;
            if (request.Offer is not { } offer || !attempts.TakeOffer(offer))
            {
                // Failing to ask must not read as "the write did not happen".
                throw Told(error, write, write.IsResolve || (probe ? request.InDoubt : anyInDoubt));
            }
        }
    }

    /// <summary>The only way for a write to fail. A failure that is not recorded under the ID says nothing of an attempt in doubt.</summary>
    private static CatenaException Told(CatenaException error, Write write, bool inDoubt)
    {
        if (inDoubt && !error.IsRecorded && error is not UnknownException)
        {
            error = new UnknownException($"the outcome is unknown, since an attempt may have arrived; the call ended with: {error.Message}", error.Reason, error);
        }
        error.Id = write.Id;
        return error;
    }

    private async Task<(Result?, CatenaException?)> SendAsync(Write write, Request request)
    {
        try
        {
            var answer = await dispatcher.SendAsync(request, cancellation);
            return (Result.Decode(answer.Message(2) ?? throw new InvalidDataException("the node's reply is not that of a write"), write.Id), null);
        }
        catch (Exception error)
        {
            return (null, error as CatenaException ?? new UnknownException($"the outcome is unknown: {error.Message}", Reason.None, error));
        }
    }
}
