package front

import (
	"sync/atomic"

	"example.com/catena/internal/base/protocol/wire"
)

// The replies that do not come from the store.
var (
	WrongNode  = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonWrongNode}).Append(nil)
	Overloaded = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonOverloaded}).Append(nil)
	TooLate    = (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonDeadline}).Append(nil)
	Unknown    = (&wire.Outcome{Status: wire.Unknown}).Append(nil)
)

// TurnedAway counts the calls that a node answered without running them.
type TurnedAway struct{ WrongNode, Overloaded, TooLate atomic.Uint64 }

// Count notes that so many calls have got the reply.
func (t *TurnedAway) Count(reply []byte, calls int) {
	if calls == 0 {
		return
	}
	switch _, reason := wire.Peek(reply); reason {
	case wire.ReasonWrongNode:
		t.WrongNode.Add(uint64(calls))
	case wire.ReasonOverloaded:
		t.Overloaded.Add(uint64(calls))
	case wire.ReasonDeadline:
		t.TooLate.Add(uint64(calls))
	}
}
