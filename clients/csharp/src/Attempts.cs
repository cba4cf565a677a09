using Catena.Net;

namespace Catena;

/// <summary>What all attempts of one call share, whichever threads and clients make them.</summary>
internal sealed class Attempts
{
    // After an hour a shard cannot tell a repeat that has waited from a new call whose clock is behind.
    private static readonly TimeSpan OffersEnd = TimeSpan.FromMinutes(30);

    private readonly object gate = new();
    private readonly TimeSpan started = Clock.Now;
    private long beganAt = DateTimeOffset.UtcNow.ToUnixTimeMilliseconds();
    private int running;
    private bool inDoubt;
    // A write has met the ID's outcome, or the call has taken an offer. With a second it could pass its own fence.
    private bool bound;

    /// <summary>A write may have been applied.</summary>
    public bool InDoubt
    {
        get { lock (gate) return inDoubt; }
    }

    /// <summary>Starts a write, and returns the time that it must give as the call's beginning.</summary>
    public long Begin()
    {
        lock (gate)
        {
            running++;
            return beganAt;
        }
    }

    /// <summary>Ends a write, and returns whether it or any other may have been applied.</summary>
    public bool End(bool mayHaveApplied, bool metOutcome)
    {
        lock (gate)
        {
            running--;
            inDoubt |= mayHaveApplied;
            bound |= metOutcome;
            return inDoubt || running > 0;
        }
    }

    /// <summary>Moves the call's beginning to a time that a shard has offered, unless that could make it apply twice.</summary>
    public bool TakeOffer(long beginAt)
    {
        lock (gate)
        {
            if (inDoubt || bound || running > 0 || Clock.Now - started > OffersEnd) return false;
            (beganAt, bound) = (beginAt, true);
            return true;
        }
    }
}
