package record

import (
	"bytes"

	"example.com/catena/internal/base/protocol/wire"
)

// JoinIDs returns what the copy of a partition writes for a row among the named IDs whose name has a row already.
// That is missing if the present one stays. Two remnants turn away the calls of both, and of two traces or markers the later counts.
// An applied outcome replaces a refusal.
func JoinIDs(copied, present *wire.Value) wire.Value {
	switch m := RemnantIn(copied).Join(RemnantIn(present)); {
	case IsRemnant(copied) && m != RemnantIn(copied):
		return RemnantValueAt(m, max(LevelOfID(copied), LevelOfID(present)))
	case IsRemnant(copied), BarsMore(copied, present), beganInTrace(copied) > beganInTrace(present):
		return *copied
	case Overrules(copied, present):
		return InPlaceOfRefusal(*copied, present.Deadline)
	}
	return wire.Value{}
}

// Overrules reports whether an applied outcome, which comes with its effects, must replace the present row of its name.
// That is a refusal, such as of a retry that came before the keys did. The refusal of a later use of the name stays.
func Overrules(copied, present *wire.Value) bool {
	if !IsApplied(copied.Bytes) || !WellFormed(present.Bytes) || wire.Status(OutcomeIn(present.Bytes)[0]) != wire.Refused {
		return false
	}
	applied, refused := StampIn(copied.Bytes), StampIn(present.Bytes)
	return refused.Fence.Gone <= applied.Made && !copied.Deadline.Before(wire.Deadline(refused.Made))
}

// InPlaceOfRefusal returns an applied outcome that bars its name for at least as long as a refusal with this end would have.
func InPlaceOfRefusal(applied wire.Value, end wire.Deadline) wire.Value {
	if end == 0 || applied.Deadline.Before(end) {
		applied.Deadline = end
	}
	return applied
}

// Contradicts reports whether the present row of a named ID has another outcome than the copied one.
func Contradicts(copied, present *wire.Value) bool {
	isOutcome := copied.Kind != wire.Missing && !IsRemnant(copied) && !IsTombstone(copied) && !IsTimedFence(copied) && !bytes.HasPrefix(copied.Bytes, TraceVerdict)
	return isOutcome && !IsSameUse(present.Bytes, copied.Bytes)
}

// beganInTrace is zero for any other row.
func beganInTrace(v *wire.Value) uint64 {
	if times, is := bytes.CutPrefix(v.Bytes, TraceVerdict); is {
		return new(wire.NewDecoder(times)).Uvarint()
	}
	return 0
}
