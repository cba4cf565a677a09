package rows

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

const (
	// LeastGap is the fewest dead rows that are worth a gap.
	LeastGap = 256
	// maxGaps bounds those of one partition, since each costs a long scan a trip to the disk.
	maxGaps = 8
	// gapOverhead is about what a gap takes on the Go heap beside its names.
	gapOverhead = 160
)

// Gap is a range of a partition in which a scan found only dead rows on the
// disk, so that later scans need not pass them again. Every live name in it is
// among those that Added returns. That holds until a memtable is released.
type Gap struct {
	// An empty End is no end.
	Start, End []byte
	// Rows is how many dead rows it saves.
	Rows int64
}

// Gaps returns a partition's gaps, in order. They do not touch each other.
func (t *Table) Gaps(partition []byte) []Gap { return t.memtables[0].gaps[string(partition)] }

// AddGap records a gap, unless the partition has enough larger ones. It copies the names.
func (t *Table) AddGap(partition []byte, gap Gap) {
	g := t.memtables[0]
	before := g.gaps[string(partition)]
	var gaps []Gap
	for _, old := range before {
		if apart(old.End, gap.Start) || apart(gap.End, old.Start) {
			gaps = append(gaps, old)
			continue
		}
		if bytes.Compare(old.Start, gap.Start) < 0 {
			gap.Start = old.Start
		}
		if len(gap.End) > 0 && wire.Before(gap.End, old.End) {
			gap.End = old.End
		}
		gap.Rows = max(gap.Rows, old.Rows)
	}
	if len(gaps) == maxGaps {
		// Only a much larger gap takes another's place, or a scan could trade them for ever.
		slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.Rows, b.Rows) })
		if gap.Rows < 2*gaps[0].Rows {
			return
		}
		gaps = gaps[1:]
	}
	gaps = append(gaps, Gap{bytes.Clone(gap.Start), bytes.Clone(gap.End), gap.Rows})
	slices.SortFunc(gaps, func(a, b Gap) int { return bytes.Compare(a.Start, b.Start) })
	if g.gaps == nil {
		g.gaps = map[string][]Gap{}
	}
	g.gaps[string(partition)] = gaps
	g.groupsSize += gapsSize(gaps) - gapsSize(before)
}

// apart reports whether some name may lie between the end of one gap and the start of another.
func apart(end, start []byte) bool { return len(end) > 0 && bytes.Compare(end, start) < 0 }

func gapsSize(gaps []Gap) (size int64) {
	for _, gap := range gaps {
		size += gapOverhead + int64(len(gap.Start)+len(gap.End))
	}
	return size
}
