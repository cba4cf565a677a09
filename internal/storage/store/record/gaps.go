package record

import (
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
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
}

func (*Gaps) kind() recordKind { return kindGaps }

func (g *Gaps) apply(r *Reader) { r.meta.raiseGaps(*g) }

func (g *Gaps) append(b []byte) []byte {
	return appendUvarints(b, uint64(g.Unsure), uint64(g.Came), uint64(g.Lacks))
}

func (g *Gaps) decode(d *wire.Decoder) { *g = Gaps{decodeMillis(d), decodeMillis(d), decodeMillis(d)} }

// Join returns the gaps of both.
func (g Gaps) Join(o Gaps) Gaps {
	return Gaps{max(g.Unsure, o.Unsure), max(g.Came, o.Came), max(g.Lacks, o.Lacks)}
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
