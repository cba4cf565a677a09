package wal

import (
	"math"
	"slices"
	"sort"

	"example.com/catena/internal/base/protocol/cluster"
)

// A slot is a record's offset and size, four bytes each.
const slotSize = 8

func appendSlot(slots []byte, r *record) []byte {
	// Growing by a quarter, as append does, would leave four times the slots as garbage.
	if len(slots)+slotSize > cap(slots) {
		slots = slices.Grow(slots, len(slots)+slotSize)
	}
	return le.AppendUint32(le.AppendUint32(slots, r.offset), uint32(r.size()))
}

func slotAt(slots []byte, i int) (offset, size uint32) {
	return le.Uint32(slots[i*slotSize:]), le.Uint32(slots[i*slotSize+4:])
}

// track locates consecutive entries of one shard and epoch in one file. Its
// slots are in memory only while that file is being filled, and then move to a
// table record. So the index takes memory for each file, not for each entry.
type track struct {
	file  *file
	first cluster.Seq
	// start is at or before the offset of the first entry.
	start uint32
	// slots only grows, so a reader may keep a prefix of it.
	slots []byte
	// table, once set, is the file that has the slots at tableAt.
	table   *file
	tableAt uint32
}

// run is a part of a track that is still held.
type run struct {
	cluster.Span
	epoch cluster.Epoch
	*track
	// unread says that reads of these entries have failed. They are kept for the next start, and until then count as lost.
	unread bool
}

// slotOffset says where in the track's slots the one for seq begins.
func (t *track) slotOffset(seq cluster.Seq) uint32 { return uint32(seq-t.first) * slotSize }

func (t *track) needs(f *file) bool { return t.file == f || t.table == f }

// index lists the entries that a shard holds, as disjoint runs in rising order.
type index []run

// search returns the place of the first run that ends at or after seq.
func (x index) search(seq cluster.Seq) int {
	if len(x) == 0 || x[len(x)-1].Last < seq {
		return len(x)
	}
	return sort.Search(len(x), func(i int) bool { return x[i].Last >= seq })
}

func (x index) has(p cluster.Position) bool {
	i := x.search(p.Seq)
	return i < len(x) && x[i].First <= p.Seq && x[i].epoch == p.Epoch && !x[i].unread
}

// within returns a copy of the runs, clipped to span.
func (x index) within(span cluster.Span) index {
	var part index
	for _, r := range x[x.search(span.First):] {
		r.First, r.Last = max(r.First, span.First), min(r.Last, span.Last)
		if r.First > r.Last {
			break
		}
		part = append(part, r)
	}
	return part
}

// cut drops the entries in span.
func (x *index) cut(span cluster.Span) {
	from := x.search(span.First)
	to := from
	var rest []run
	for ; to < len(*x) && (*x)[to].First <= span.Last; to++ {
		r := (*x)[to]
		if r.First < span.First {
			rest = append(rest, run{cluster.Span{First: r.First, Last: span.First - 1}, r.epoch, r.track, r.unread})
		}
		if r.Last > span.Last {
			rest = append(rest, run{cluster.Span{First: span.Last + 1, Last: r.Last}, r.epoch, r.track, r.unread})
		}
	}
	*x = slices.Replace(*x, from, to, rest...)
}

// put adds r in place of whatever has its sequence numbers.
func (x *index) put(r run) {
	x.cut(r.Span)
	*x = slices.Insert(*x, x.search(r.First), r)
}

// add notes an entry's record in f, in place of whatever has its sequence number.
func (x *index) add(f *file, r *record) {
	span := cluster.Span{First: r.Seq, Last: r.Seq}
	x.cut(span)
	i := x.search(r.Seq)
	if i > 0 {
		prev := &(*x)[i-1]
		if prev.Last+1 == r.Seq && prev.epoch == r.Epoch && prev.file == f && !prev.unread &&
			int(prev.slotOffset(r.Seq)) == len(prev.slots) {
			prev.slots = appendSlot(prev.slots, r)
			prev.Last = r.Seq
			return
		}
	}
	t := &track{file: f, first: r.Seq, start: r.offset, slots: appendSlot(nil, r)}
	*x = slices.Insert(*x, i, run{Span: span, epoch: r.Epoch, track: t})
}

// common returns the runs' entries that are also in other, with the same epoch.
func (x index) common(other index) index {
	var kept index
	for _, o := range other {
		for _, r := range x.within(o.Span) {
			if r.epoch == o.epoch {
				kept = append(kept, r)
			}
		}
	}
	return kept
}

// onTable returns the runs' entries that belong to the table's history.
func (x index) onTable(table cluster.EpochTable) index {
	owned := make(index, len(table))
	for i, opening := range table {
		owned[i] = run{Span: from(opening.Seq), epoch: opening.Epoch}
		if i > 0 {
			owned[i-1].Last = opening.Seq - 1
		}
	}
	return x.common(owned)
}

// from returns the span that starts at seq and has no end.
func from(seq cluster.Seq) cluster.Span { return cluster.Span{First: seq, Last: math.MaxUint64} }

// spans returns the held sequence numbers, with neighbours joined.
func (x index) spans() []cluster.Span {
	var spans []cluster.Span
	for _, r := range x {
		if n := len(spans); n > 0 && spans[n-1].Last+1 == r.First {
			spans[n-1].Last = r.Last
		} else {
			spans = append(spans, r.Span)
		}
	}
	return spans
}
