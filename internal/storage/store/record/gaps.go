package record

import (
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
)

// The check after a loss learns of commits from their parts, and those do not go where a guest's rows go. So a shard notes when
// rows have come without them. A check that needs parts from before then has a gap, and its shard goes by the clock instead.

// Gaps is the state from level 3 on, and the record that raises it. Each field is zero for never.
type Gaps struct {
	// Unsure is the time of a loss whose check had a gap. A missing ID proves nothing about a call that began before.
	Unsure ids.Millis
	// Came is past the last arrival of rows from elsewhere. Any parts of their commits have stayed behind, and may since have been lost.
	Came ids.Millis
	// Lacks is past the last sign that a guest lives on whose parts no shard has.
	Lacks ids.Millis
	// Checked is past the end of the last check, and so past every trace that it has brought. The check may be that of the rows' source.
	Checked ids.Millis
}

func (*Gaps) kind() recordKind { return kindGaps }

func (g *Gaps) apply(r *Reader) { r.meta.raiseGaps(*g) }

func (g *Gaps) append(b []byte) []byte {
	return appendUvarints(b, uint64(g.Unsure), uint64(g.Came), uint64(g.Lacks), uint64(g.Checked))
}

func (g *Gaps) decode(d *wire.Decoder) {
	*g = Gaps{decodeMillis(d), decodeMillis(d), decodeMillis(d), decodeMillis(d)}
}

// Join returns the gaps of both.
func (g Gaps) Join(o Gaps) Gaps {
	return Gaps{max(g.Unsure, o.Unsure), max(g.Came, o.Came), max(g.Lacks, o.Lacks), max(g.Checked, o.Checked)}
}

func (m *Meta) raiseGaps(to Gaps) {
	if m.Level >= release.Level3 {
		m.Gaps = m.Gaps.Join(to)
	}
}

func (m *Meta) appendGaps(b []byte) []byte {
	if m.Gaps == (Gaps{}) {
		return b
	}
	return m.Gaps.append(b)
}

// RowsCame returns Gaps.Came. Below level 3 nothing notes that, so it may have been at any time.
func (m *Meta) RowsCame() ids.Millis {
	if m.Level < release.Level3 {
		return m.Time
	}
	return m.Gaps.Came
}

// Unsure returns Gaps.Unsure. Level 2 cannot tell whether a check has a gap.
func (m *Meta) Unsure() ids.Millis {
	if m.Lost.Since == 0 {
		return max(m.Gaps.Unsure, m.Lost.Before)
	}
	return m.Gaps.Unsure
}

// Losses returns what a copy that is made from the feed must know.
func (m *Meta) Losses() feed.Losses {
	l := feed.Losses{Unsure: int64(m.Unsure()), Unchecked: int64(m.Gaps.Checked)}
	if m.Lost.Since != 0 {
		l.Unchecked = int64(m.Time + 1)
	}
	return l
}

// hasLoss is set in a byte of a step if the time of a loss follows. No level below 3 has that.
const hasLoss = 0x80

func appendWithLoss(b []byte, first byte, lost ids.Millis) []byte {
	if lost != 0 {
		first |= hasLoss
	}
	return appendUnlessZero(append(b, first), uint64(lost))
}

func decodeWithLoss(d *wire.Decoder) (first byte, lost ids.Millis) {
	if first = d.Byte(); first&hasLoss != 0 {
		lost = decodeMillis(d)
	}
	return first &^ hasLoss, lost
}

func levelOfLoss(lost ids.Millis) release.Level {
	if lost != 0 {
		return release.Level3
	}
	return release.Level0
}
