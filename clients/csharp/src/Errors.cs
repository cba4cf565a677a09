namespace Catena;

/// <summary>The outcomes of a call, with the numbers of the schema.</summary>
public enum Outcome { Applied = 1, Refused, Conflict, Invalid, Retryable, Unknown, TooOld }

/// <summary>The reasons for an outcome, with the numbers of the schema.</summary>
public enum Reason
{
    None, Missing, Exists, VersionDiffers, ValueDiffers, BelowFloor, AboveCeiling, CounterOverflow, WrongKind, RangeChanged, Cancelled, NoOutcome,
    BadRequest = 32, IdReused, ClockAhead, Rewound, NoFeed,
    Overloaded = 65, Deadline, DiskFull, Frozen, NotRestored,
}

/// <summary>Any outcome but applied. Only after <see cref="UnknownException"/> and <see cref="TooOldException"/> may a write have happened.</summary>
public abstract class CatenaException(Outcome outcome, string message, Reason reason, Exception? cause = null) : Exception(message, cause)
{
    public Outcome Outcome => outcome;

    public Reason Reason => reason;

    /// <summary>The index of the refused operation, or of the guard in conflict.</summary>
    public int? Op { get; internal set; }

    /// <summary>Whether an earlier attempt recorded the outcome.</summary>
    public bool Replay { get; internal set; }

    /// <summary>A write's ID.</summary>
    public RequestId? Id { get; internal set; }

    /// <summary>Whether the ID's record has decided the outcome, so that no repeat can change it.</summary>
    internal bool IsRecorded => this is RefusedException or TooOldException || Reason == Reason.IdReused;

    /// <summary>What the call's last attempt got, even if an earlier one leaves the outcome unknown.</summary>
    internal CatenaException LastAnswer => this is UnknownException && InnerException is CatenaException last ? last : this;

    internal static CatenaException Of(Outcome outcome, string message, Reason reason) => outcome switch
    {
        Outcome.Refused => new RefusedException(message, reason),
        Outcome.Conflict => new ConflictException(message, reason),
        Outcome.Invalid => new InvalidException(message, reason),
        Outcome.Retryable => new RetryableException(message, reason),
        Outcome.TooOld => new TooOldException(message, reason),
        // An outcome of a later release says nothing that this client may rely on.
        _ => new UnknownException(message, reason),
    };
}

/// <summary>Nothing changed, and the same ID is always refused.</summary>
public sealed class RefusedException(string message, Reason reason) : CatenaException(Outcome.Refused, message, reason);

/// <summary>A guard failed, and nothing changed.</summary>
public sealed class ConflictException(string message, Reason reason) : CatenaException(Outcome.Conflict, message, reason);

/// <summary>The request breaks a rule or a limit.</summary>
public class InvalidException(string message, Reason reason) : CatenaException(Outcome.Invalid, message, reason);

/// <summary>The client's addresses lead to another cluster.</summary>
public sealed class WrongClusterException(string why) : InvalidException($"wrong cluster: {why}", Reason.BadRequest);

/// <summary>The call had no effect, and never will.</summary>
public sealed class RetryableException(string message, Reason reason) : CatenaException(Outcome.Retryable, message, reason);

/// <summary>The write may have been applied, or may be yet. Commit the same <see cref="Txn"/> again, or resolve its ID.</summary>
public sealed class UnknownException(string message, Reason reason, Exception? cause = null) : CatenaException(Outcome.Unknown, message, reason, cause);

/// <summary>The cluster no longer knows the ID's outcome, or has dropped what a feed's start needs.</summary>
public sealed class TooOldException(string message, Reason reason) : CatenaException(Outcome.TooOld, message, reason);
