package record

import (
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// RaiseEarliest is the record of a time before which all the calls began that no remnant turns away for good: see ids.State.
type RaiseEarliest struct{ At ids.Millis }

func (*RaiseEarliest) kind() recordKind { return kindEarliest }

func (n *RaiseEarliest) append(payload []byte) []byte { return appendUvarints(payload, uint64(n.At)) }

func (n *RaiseEarliest) decode(body *wire.Decoder) { n.At = decodeMillis(body) }

func (n *RaiseEarliest) apply(r *Reader) { r.meta.raiseEarliest(n.At) }

// raiseEarliest leaves a time at which a call may begin, even while the shard's time stands still.
func (m *Meta) raiseEarliest(to ids.Millis) {
	m.Earliest, m.Time = max(m.Earliest, to), max(m.Time, to-ids.MostAhead)
}

// EarliestAt returns the earliest call for an entry of a level.
func (m *Meta) EarliestAt(level release.Level) ids.Millis {
	if level < release.Level3 {
		return m.Earliest
	}
	return Carried{Time: m.Time, Earliest: m.Earliest}.EarliestAfter(m.Level)
}

// EarliestAfter returns the earliest call for rows that were written at a level. Below level 3 an ID or its
// remnant could go without raising that, so it must be past every call that had begun. At level 0 none went, and there is no time.
func (c Carried) EarliestAfter(level release.Level) ids.Millis {
	if level >= release.Level3 || c.Time == 0 {
		return c.Earliest
	}
	return max(c.Earliest, c.Time+ids.MostAhead)
}
