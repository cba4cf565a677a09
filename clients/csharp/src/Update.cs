using System.Runtime.ExceptionServices;
using Catena.Net;

namespace Catena;

/// <summary>The runs of one update, of which at most one commits. An ID is shared if other calls may have sent runs under it.</summary>
internal sealed class Update(Calls calls, string home, RequestId id, bool shared)
{
    // The wait before a rerun is random, below a bound that doubles from the time of a run.
    // It stays within a few runs' time, or a call that has lost often would keep losing to newcomers.
    private const int MaxWaitInRuns = 8;
    private static readonly TimeSpan MaxWait = TimeSpan.FromMilliseconds(250);

    // The guard of a range with no keys lets a run that has decided to do nothing have that recorded.
    private static readonly List<Op> Always = [Condition.RangeIs("\0", "\0", new byte[16]).Op];
    private static readonly List<Op> Never = [Condition.Exists("k").Op, Condition.Absent("k").Op];

    private readonly Attempts attempts = new();
    // The head has found the ID without an outcome since this call began.
    private bool seenFree;
    // What the update ends with at its deadline, once conflicts have taken most of its time.
    private ConflictException? starved;

    public async Task<Result> LoopAsync(Func<Run, Task> function)
    {
        var (halfway, bound) = ((Clock.Now + calls.Deadline) / 2, TimeSpan.Zero);
        for (var runs = 1; ; runs++)
        {
            var began = Clock.Now;
            var (result, conflict) = await OnceAsync(function);
            if (result is not null) return result;
            var now = Clock.Now;
            bound = Clock.Min(Clock.Min(Clock.Max(2 * bound, now - began), MaxWaitInRuns * (now - began)), MaxWait);
            var wait = Random.Shared.NextDouble() * bound;
            if (now + wait >= halfway)
            {
                starved = new($"conflict: starved by writers, who changed what was read in each of {runs} runs", conflict!.Reason) { Id = id };
                if (now + wait >= calls.Deadline) return await FailAsync(starved);
            }
            await Task.Delay(wait);
            if (calls.Cancellation.IsCancellationRequested) return await FailAsync(Dispatcher.Cancelled());
        }
    }

    /// <summary>Whether the last attempt got an answer that a head gives only to an ID without an outcome.</summary>
    private static bool FoundIdFree(CatenaException error) =>
        error.LastAnswer is ConflictException or { Reason: Reason.Frozen or Reason.DiskFull };

    /// <summary>Makes one run. It returns a result or a conflict, and throws any other failure.</summary>
    private async Task<(Result?, CatenaException?)> OnceAsync(Func<Run, Task> function)
    {
        var view = new View(calls, home);
        var run = new OpenRun(view);
        ExceptionDispatchInfo? thrown = null;
        try
        {
            await function(new(run, home));
        }
        catch (Exception error)
        {
            thrown = ExceptionDispatchInfo.Capture(error);
        }
        await run.EndAsync();
        // If every run lost in its reads, none would meet the ID's outcome, and the deadline leaves no time to ask.
        if (run.Failure is ConflictException) return ((await LookAsync()).Result, run.Failure);
        // The function did not get to decide, so the ID stays free for another try.
        if (run.Failure is not null) return (await FailAsync(run.Failure), null);
        var mayHaveOutcome = attempts.InDoubt || shared;
        if (thrown is not null)
        {
            // Nor has a function decided that its caller has cancelled.
            if (calls.Cancellation.IsCancellationRequested && thrown.SourceException is OperationCanceledException) return (await FailAsync(Dispatcher.Cancelled()), null);
            // Nor is a bad argument a decision.
            if (thrown.SourceException is InvalidException mistake) return (await FailAsync(mistake), null);
            if (mayHaveOutcome) return (await SettleAsync(thrown.SourceException), null);
            thrown.Throw();
        }
        if (run.Ops.Count > 0 || mayHaveOutcome) return await CommitAsync(run.Ops, view.Guards.Beside(run.Ops.Count));
        // The last read has revalidated all the others, so it is the transaction's place in the order.
        return (new(id, view.Version, [], [], Replay: false), null);
    }

    /// <summary>Returns a result, or a failure that is not recorded under the ID. It throws one that is.</summary>
    private async Task<(Result? Result, CatenaException? Failure)> SendAsync(List<Op> ops, List<Op> guards, bool probe)
    {
        try
        {
            return (await calls.AttemptAsync(Write.Commit(home, id, ops, guards, update: true), attempts, probe), null);
        }
        catch (CatenaException error) when (!error.IsRecorded)
        {
            seenFree |= FoundIdFree(error);
            return (null, error);
        }
    }

    private async Task<(Result?, CatenaException?)> CommitAsync(List<Op> ops, List<Op> guards)
    {
        var (result, failure) = await SendAsync(ops, ops.Count + guards.Count > 0 ? guards : Always, probe: false);
        if (failure is null or { LastAnswer: ConflictException }) return (result, failure);
        if (failure is UnknownException || FoundIdFree(failure)) throw failure;
        return (await FailAsync(failure), null);
    }

    /// <summary>Asks for a shared ID's outcome, and leaves an ID without one free. The head replays before it checks a guard.</summary>
    private async Task<(Result? Result, CatenaException? Failure)> LookAsync() => shared ? await SendAsync([], Never, probe: true) : (null, null);

    /// <summary>
    /// The only way out for a failure that the ID's record had no part in. Such a failure says that nothing has changed,
    /// so it stands only if no run has committed and none of this call's can.
    /// </summary>
    private async Task<Result> FailAsync(CatenaException failure)
    {
        // The deadline mostly falls within a run.
        if (failure is RetryableException { Reason: Reason.Deadline } && !calls.Cancellation.IsCancellationRequested) failure = starved ?? failure;
        if (attempts.InDoubt) return await SettleAsync(failure);
        var (result, found) = await LookAsync();
        if (result is not null) return result;
        if (found is null || seenFree) throw failure;
        // No request can be made with this partition, ID or certificate. With a better clock one can.
        if (found is InvalidException { Reason: not Reason.ClockAhead } and not WrongClusterException) throw found;
        throw new UnknownException($"the ID may have an outcome from another call, and this one could not find out; it ended as {failure.Message}", found.Reason, found) { Id = id };
    }

    /// <summary>Throws the failure once it is sure that no run commits, or else ends as the ID did.</summary>
    private async Task<Result> SettleAsync(Exception failure)
    {
        try
        {
            return await calls.AttemptAsync(Write.Resolve(home, id), attempts, probe: true);
        }
        // An earlier cancellation is a shared ID's outcome. A lost attempt of this call may have made it.
        catch (RefusedException error) when (error.Reason == Reason.Cancelled && !(shared && error.Replay))
        {
            ExceptionDispatchInfo.Throw(failure);
            throw;
        }
    }
}
