package store

import (
	"bytes"

	"example.com/catena/internal/base/wire"
)

// JoinIDs returns what the copy of a partition writes for a row among the named IDs whose name has a row already.
// That is missing if the present one stays. Two marks turn away the calls of both, and of two traces or stand-ins the later counts.
func JoinIDs(copied, present *wire.Value) wire.Value {
	switch m := markIn(copied).Join(markIn(present)); {
	case IsMark(copied) && m != markIn(copied):
		return markValue(m, max(LevelOfID(copied), LevelOfID(present)))
	case IsMark(copied), copiedIn(copied) > copiedIn(present), beganInTrace(copied) > beganInTrace(present):
		return *copied
	}
	return wire.Value{}
}

// Contradicts reports whether the present row of a named ID, which stays, has another outcome than the copied one.
func Contradicts(copied, present *wire.Value) bool {
	isOutcome := copied.Kind != wire.Missing && !IsMark(copied) && !IsTombstone(copied) && !isTimedFence(copied) && !bytes.HasPrefix(copied.Bytes, traceVerdict)
	return isOutcome && !isSameUse(present.Bytes, copied.Bytes)
}

// beganInTrace is zero for any other row.
func beganInTrace(v *wire.Value) uint64 {
	if times, is := bytes.CutPrefix(v.Bytes, traceVerdict); is {
		return new(wire.NewDecoder(times)).Uvarint()
	}
	return 0
}

// MarkName returns that of the row which has the mark of a named ID.
func MarkName(id []byte) []byte { return markName(id) }
