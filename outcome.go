package catena

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// Outcome is how a call ended.
type Outcome byte

// The outcomes. Each but Applied has an error below.
const (
	Applied   = Outcome(wire.Applied)
	Refused   = Outcome(wire.Refused)
	Conflict  = Outcome(wire.Conflict)
	Invalid   = Outcome(wire.Invalid)
	Retryable = Outcome(wire.Retryable)
	Unknown   = Outcome(wire.Unknown)
	TooOld    = Outcome(wire.TooOld)
)

// Every *Error matches exactly one of these with errors.Is.
var (
	// ErrRefused is final: nothing changed, and the same ID is always refused.
	ErrRefused = errors.New("refused")
	// ErrConflict says that a guard failed. Nothing changed, and the ID is not used up.
	ErrConflict = errors.New("conflict")
	// ErrInvalid says that the request breaks a rule or a limit, or has ErrWrongCluster as its cause. Nothing changed.
	ErrInvalid = errors.New("invalid")
	// ErrRetryable says that this call had no effect, and never will.
	ErrRetryable = errors.New("retryable, nothing happened")
	// ErrUnknown says that the write may have been applied, or may be yet.
	// Send the same ID again, or Resolve it.
	ErrUnknown = errors.New("outcome unknown")
	// ErrTooOld says that the expiring ID, or the call with a named one, is older than the cluster remembers.
	// It may have been applied before, and will not be from now on.
	// For a Feed it says that the cluster has dropped changes which that has not had.
	ErrTooOld = errors.New("too old to tell")
)

var outcomeErrors = map[Outcome]error{
	Refused: ErrRefused, Conflict: ErrConflict, Invalid: ErrInvalid,
	Retryable: ErrRetryable, Unknown: ErrUnknown, TooOld: ErrTooOld,
}

var outcomeNames = map[Outcome]string{
	Applied: "applied", Refused: "refused", Conflict: "conflict", Invalid: "invalid",
	Retryable: "retryable", Unknown: "unknown", TooOld: "too old",
}

func (o Outcome) String() string { return nameOf(outcomeNames, o) }

// OutcomeOf returns the outcome of a call that returned err. An error that is
// not from this package, as an Update function may return, counts as Refused.
func OutcomeOf(err error) Outcome {
	if err == nil {
		return Applied
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Outcome
	}
	return Refused
}

// Reason refines an outcome.
type Reason byte

// Why an operation was refused, or a guard failed.
const (
	ReasonNone           = Reason(wire.ReasonNone)
	ReasonMissing        = Reason(wire.ReasonMissing)
	ReasonExists         = Reason(wire.ReasonExists)
	ReasonVersionDiffers = Reason(wire.ReasonVersionDiffers)
	ReasonValueDiffers   = Reason(wire.ReasonValueDiffers)
	ReasonBelowFloor     = Reason(wire.ReasonBelowFloor)
	ReasonAboveCeiling   = Reason(wire.ReasonAboveCeiling)
	ReasonOverflow       = Reason(wire.ReasonOverflow)
	ReasonWrongKind      = Reason(wire.ReasonWrongKind)
	ReasonRangeChanged   = Reason(wire.ReasonRangeChanged)
	ReasonCancelled      = Reason(wire.ReasonCancelled) // by Resolve
	ReasonNoOutcome      = Reason(wire.ReasonNoOutcome) // as Peek has found
)

// Why a request was invalid.
const (
	ReasonBadRequest = Reason(wire.ReasonBadRequest)
	ReasonIDReused   = Reason(wire.ReasonIDReused)   // the ID is known, with another body
	ReasonClockAhead = Reason(wire.ReasonClockAhead) // the expiring ID is from the future
	ReasonRewound    = Reason(wire.ReasonRewound)    // see ErrRewound
	ReasonNoFeed     = Reason(wire.ReasonNoFeed)     // the change feed is off
)

// Why a call gave up.
const (
	ReasonOverloaded  = Reason(wire.ReasonOverloaded)  // the shard's queue is full
	ReasonDiskFull    = Reason(wire.ReasonDiskFull)    // a node of the shard has no room for the write
	ReasonFrozen      = Reason(wire.ReasonFrozen)      // an operator has stopped all writes
	ReasonNotRestored = Reason(wire.ReasonNotRestored) // the cluster is closed until a restore has finished, or has ceded to a standby
	ReasonDeadline    = Reason(wire.ReasonDeadline)    // the time ran out, or the context or the client ended
)

var reasonNames = map[Reason]string{
	ReasonNone: "none", ReasonMissing: "missing", ReasonExists: "exists",
	ReasonVersionDiffers: "version differs", ReasonValueDiffers: "value differs",
	ReasonBelowFloor: "below floor", ReasonAboveCeiling: "above ceiling", ReasonOverflow: "overflow",
	ReasonWrongKind: "wrong kind", ReasonRangeChanged: "range changed", ReasonCancelled: "cancelled", ReasonNoOutcome: "no outcome",
	ReasonBadRequest: "bad request", ReasonIDReused: "ID reused", ReasonClockAhead: "clock ahead",
	ReasonRewound: "rewound", ReasonNoFeed: "no feed",
	ReasonOverloaded: "overloaded", ReasonDeadline: "deadline", ReasonDiskFull: "disk full",
	ReasonFrozen: "frozen", ReasonNotRestored: "not restored",
}

func (r Reason) String() string { return nameOf(reasonNames, r) }

func nameOf[T ~byte](names map[T]string, code T) string {
	if name, ok := names[code]; ok {
		return name
	}
	return fmt.Sprintf("code %d", byte(code))
}

// Version is a commit's number within its shard, and the version of each key
// that it wrote. A key's version never repeats. A missing key has version zero.
type Version uint64

// Result describes a write that was applied.
type Result struct {
	ID ID
	// Version is that of the keys written in the home. Those of other partitions have their own.
	Version Version
	// Counters has the new value for each add, spend and SetCounter, in order.
	Counters []int64
	// Values has the result of each Get, in order.
	Values []Value
	// Replay is set if an earlier attempt, from this client or another, did the work.
	Replay bool
}

// Error is every outcome but Applied.
type Error struct {
	Outcome Outcome
	Reason  Reason
	// Op is the index of the refused operation or of the guard in conflict, or else -1.
	Op int
	// Key is that operation's key, if this call had the operation.
	Key string
	// Guest is its partition, if that is not the home.
	Guest string
	// Replay is set if an earlier attempt recorded the outcome.
	Replay bool
	// ID is the write's ID.
	ID ID
	// Message has details for people.
	Message string
	// BeginAt is set if the call cannot run with the time of its BegunAt, but could with this one.
	// That makes it a new call, so take it only if no other attempt may have arrived.
	BeginAt time.Time

	cause error
	// conflicted marks an unknown outcome whose last attempt met a conflict.
	conflicted bool
}

func (e *Error) Error() string {
	parts := []string{fmt.Sprint(outcomeErrors[e.Outcome])}
	if e.Op >= 0 {
		what := "operation"
		if e.Outcome == Conflict {
			what = "guard"
		}
		if what = fmt.Sprintf("%s %d", what, e.Op); e.Key != "" {
			what += fmt.Sprintf(" on %q", e.Key)
		}
		if e.Guest != "" {
			what += fmt.Sprintf(" in %q", e.Guest)
		}
		parts = append(parts, what)
	}
	if e.Message != "" {
		parts = append(parts, e.Message)
	} else if e.Reason != ReasonNone {
		parts = append(parts, e.Reason.String())
	}
	return strings.Join(parts, ": ")
}

// Is matches the error of e's outcome, such as ErrRefused.
func (e *Error) Is(target error) bool { return target == outcomeErrors[e.Outcome] }

// Unwrap returns the context's error, ErrClosed, ErrRewound or an ErrWrongCluster, if that ended the call.
// For an update whose ID was cancelled already, it returns the function's error.
func (e *Error) Unwrap() error { return e.cause }

// recorded reports whether the ID's record decided the outcome, so that no repeat can change it.
func (e *Error) recorded() bool {
	return e.Outcome == Refused || e.Outcome == TooOld || e.Reason == ReasonIDReused
}

// foundIDFree reports whether a write's last attempt got an answer that a head gives only to an ID without an outcome.
func (e *Error) foundIDFree() bool {
	return e.Outcome == Conflict || e.conflicted || e.Reason == ReasonFrozen || e.Reason == ReasonDiskFull
}

func invalid(id ID, message string) *Error {
	return &Error{Outcome: Invalid, Reason: ReasonBadRequest, Op: -1, ID: id, Message: message}
}
