package record

import (
	"cmp"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A forced recovery can lose a commit's ID while its guests keep their parts. So it leaves the shard unchecked: a missing
// ID does not show that nothing was applied. A job beside the head then brings the guests' traces home, and ends that state.
//
// Until then the calls that would rely on a missing ID wait, and the shard gives no cut and no range, which would lack the traces.
// A commit within one partition goes on, since all its effects went with its ID.

// Loss is the state, and the record that sets all of it.
type Loss struct {
	// Before is a time by which all lost commits had begun. It is zero unless the shard is unchecked, and new for each loss.
	Before ids.Millis
	// Era is that of the shard's last forced recovery.
	Era cluster.Era
	// Since is a time before which no guest has applied a part of a lost commit. It is zero if level 2 has noted the loss.
	Since ids.Millis
}

// WholeHistory is the since of a shard that has lost all, or cannot tell how much.
const WholeHistory ids.Millis = 1

func (*Loss) kind() recordKind { return kindLoss }

func (l *Loss) apply(r *Reader) {
	if r.meta.Lost = *l; l.Before == 0 {
		r.meta.raiseGaps(Gaps{Checked: r.meta.Time + 1})
	}
}

func (l *Loss) append(b []byte) []byte {
	return appendUnlessZero(appendUvarints(b, uint64(l.Before), uint64(l.Era)), uint64(l.Since))
}

func (l *Loss) decode(d *wire.Decoder) {
	if *l = (Loss{Before: decodeMillis(d), Era: cluster.Era(d.Uvarint())}); d.More() {
		l.Since = decodeMillis(d)
	}
}

// Level2Loss is the record of level 2, which has no since and cannot end the state.
type Level2Loss struct{ Loss }

func (*Level2Loss) kind() recordKind { return kindLevel2Loss }

func (l *Level2Loss) apply(r *Reader) {
	lost := &r.meta.Lost
	*lost = Loss{Before: max(lost.Before, l.Before), Era: cmp.Or(l.Era, lost.Era)}
}

// inheritLoss goes with a range. Level 2 has no other state for that than to be unchecked.
func (m *Meta) inheritLoss(before ids.Millis) {
	if m.raiseGaps(Gaps{Unsure: before}); before != 0 && m.Level < release.Level3 {
		m.Lost.Before, m.Lost.Since = max(m.Lost.Before, before), 0
	}
}

func (m *Meta) appendLost(b []byte) []byte {
	if m.Lost == (Loss{}) {
		return b
	}
	return m.Lost.append(b)
}

// LacksLoss reports whether the service names a loss that the state has no record of.
func (m *Meta) LacksLoss(lostIn cluster.Era) bool { return lostIn != 0 && lostIn != m.Lost.Era }
