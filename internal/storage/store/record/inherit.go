package record

import (
	"errors"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// Inherit is the step that tells a shard what no row can, since it is about partitions that may have none. It is never
// logged: the head makes the records that its level has. Each field only raises a bound, and is zero for nothing.
type Inherit struct {
	// These are as in Carried.
	Lost, Checked, Edge, Earliest ids.Millis
}

func (*Inherit) kind() recordKind { return kindInherit }

func (*Inherit) apply(*Reader) {}

func (i *Inherit) append(b []byte) []byte {
	return appendUvarints(b, uint64(i.Lost), uint64(i.Checked), uint64(i.Edge), uint64(i.Earliest))
}

func (i *Inherit) decode(d *wire.Decoder) {
	*i = Inherit{decodeMillis(d), decodeMillis(d), decodeMillis(d), decodeMillis(d)}
}

// Suits reports whether a shard with this access takes the step. One that is closed to calls must still hear of guests that come to others.
func (i *Inherit) Suits(access cluster.Access) bool {
	return access == cluster.Unrestricted || i.Edge == 0 && (max(i.Lost, i.Earliest) == 0 || access != cluster.Restoring)
}

// ErrAhead is for a bound that would turn away every new call for long.
var ErrAhead = errors.New("it is from a time that is over a minute ahead of this cluster's clocks")

// CheckTimes returns ErrAhead or nil.
func (i *Inherit) CheckTimes(now ids.Millis) error {
	// An erasure sets the earliest call a minute ahead.
	if max(i.Lost, i.Edge-1, i.Earliest-ids.MostAhead) > now+ids.MostAhead {
		return ErrAhead
	}
	return nil
}

// GuestTimeIn returns when the call began, if a row among the named IDs may stand for a part that a guest has applied. Otherwise it returns ids.Never.
func GuestTimeIn(row *wire.Value) ids.Millis {
	// The marker of an expiring ID's trace looks like that of a refusal.
	if kind, _ := MarkerParts(row); kind == notApplied {
		return CopiedIn(row) - 1
	} else if began := TraceIn(row).Began; began != 0 {
		return began
	}
	return ids.Never
}
