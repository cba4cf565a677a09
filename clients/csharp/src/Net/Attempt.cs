namespace Catena.Net;

/// <summary>One try of a call on one link. It ends with the schema's Answer, or with null if none will come.</summary>
internal sealed class Attempt(Request request, TimeSpan patience) : TaskCompletionSource<Fields?>(TaskCreationOptions.RunContinuationsAsynchronously)
{
    private const int Waiting = 0, Sent = 1, Withdrawn = 2;

    private int state;

    /// <summary>How long the node tries it.</summary>
    public int TimeoutMs { get; private set; }

    /// <summary>Returns the schema's Call, which counts as sent from now on, or null if it is too late for that.</summary>
    public Writer? Take()
    {
        TimeoutMs = (int)Clock.Min(request.Deadline - Clock.Now, patience).TotalMilliseconds;
        return TimeoutMs > 0 && Interlocked.CompareExchange(ref state, Sent, Waiting) == Waiting ? new Writer().Append(request.Call).Number(4, TimeoutMs) : null;
    }

    /// <summary>Returns true if the attempt has not been sent, and now never will be.</summary>
    public bool Withdraw() => Interlocked.CompareExchange(ref state, Withdrawn, Waiting) != Sent;
}
