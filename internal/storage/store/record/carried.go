package record

import (
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/ids"
)

// Carried is the part of a shard's meta that must go wherever its rows go. Each field is a bound that only rises.
type Carried struct {
	// Version is the number of the last commit.
	Version wire.Version `json:"version,string"`
	// Edge is the oldest time at which expiring IDs are still remembered.
	Edge ids.Millis `json:"id_edge_ms"`
	// Time is the shard's, from level 1 on.
	Time ids.Millis `json:"time_ms,omitzero"`
	// Earliest is when a call must have begun to be sure that its named ID was not erased.
	Earliest ids.Millis `json:"earliest_call_ms,omitzero"`
	// Inherited is above every version that a restore has brought. A backup needs none, since its restore brings all.
	Inherited wire.Version `json:"-"`
	// Resumed is when IDs could last end again after a pause. A backup needs none, since its restore is such a pause.
	Resumed ids.Millis `json:"-"`
	// Copied is past every marker's time. A backup needs none, since its restore finds it in the rows.
	Copied ids.Millis `json:"-"`
	// Lost is the time of a loss of which the rows may lack traces: see Gaps.Unsure.
	Lost ids.Millis `json:"lost_before_ms,omitzero"`
	// Checked is as in Gaps.
	Checked ids.Millis `json:"checked_ms,omitzero"`
}

// Join returns what a shard must have that takes rows from both.
func (c Carried) Join(o Carried) Carried {
	return Carried{
		max(c.Version, o.Version), max(c.Edge, o.Edge), max(c.Time, o.Time), max(c.Earliest, o.Earliest),
		max(c.Inherited, o.Inherited), max(c.Resumed, o.Resumed), max(c.Copied, o.Copied), max(c.Lost, o.Lost), max(c.Checked, o.Checked),
	}
}

// LostElsewhere returns the loss that the rows must go by in a cluster which has, or may get, rows from other sources.
// A check is complete only for the guests that it could read, so there it counts as having had a gap.
func (c Carried) LostElsewhere() ids.Millis { return max(c.Lost, c.Checked) }

// Carried returns what must go wherever the shard's rows go.
func (m *Meta) Carried() Carried {
	return Carried{m.Version, m.Horizon.Edge, m.Time, m.Earliest, m.Inherited, m.Resumed, m.Copied, max(m.Lost.Before, m.Gaps.Unsure), m.Gaps.Checked}
}

func (m *Meta) carry(c Carried) {
	lost := c.Lost
	c = c.Join(m.Carried())
	if m.Version, m.Horizon.Edge = c.Version, c.Edge; m.Level > release.Level0 {
		m.Time, m.Inherited, m.Resumed, m.Copied = c.Time, c.Inherited, c.Resumed, c.Copied
		m.inheritLoss(lost)
		m.raiseGaps(Gaps{Checked: c.Checked})
		m.raiseEarliest(c.Earliest)
	}
}

// PutIn is for the release of a range.
func (c Carried) PutIn(m *move.Message) {
	m.Version, m.Edge, m.Time, m.Earliest = c.Version, int64(c.Edge), int64(c.Time), int64(c.Earliest)
	m.Inherited, m.Resumed, m.Copied, m.Lost, m.Checked = c.Inherited, int64(c.Resumed), int64(c.Copied), int64(c.Lost), int64(c.Checked)
}

func carriedIn(m *move.Message) Carried {
	return Carried{
		m.Version, ids.Millis(m.Edge), ids.Millis(m.Time), ids.Millis(m.Earliest),
		m.Inherited, ids.Millis(m.Resumed), ids.Millis(m.Copied), ids.Millis(m.Lost), ids.Millis(m.Checked),
	}
}

// BeginRestore returns the first step of a restore that brings c. The caller names the backup.
func (c Carried) BeginRestore() *BeginRestore {
	return &BeginRestore{"", c.Version, c.Edge, c.Time, c.Earliest, c.Lost}
}

func (b *BeginRestore) carried() Carried {
	return Carried{b.Version, b.Edge, b.Time, b.Earliest, b.Version, 0, 0, b.Lost, 0}
}
