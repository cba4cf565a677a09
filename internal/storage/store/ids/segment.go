package ids

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/memory/recycle"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/rows"
)

// MaxRecord is the size of the largest encoded record that a segment takes. Every valid request's is smaller.
const MaxRecord = arena.ChunkSize - slotHeader

// slotHeader is the size of what precedes a record in a segment: its time above its length in two bytes.
const slotHeader = 8

// Space is that of an expiring ID's rows.Key, whose hash it is indexed under.
const Space rows.Space = 't'

// segment is a log of records, whose index is built as searches need it.
type segment struct {
	pool           *arena.Pool
	log            arena.Log
	count          int
	oldest, newest Millis
	// newestThrough has, for each span but the last, the newest time in it and in those before.
	newestThrough []Millis
	// void has the ranges whose records do not count.
	void []cluster.HashRange

	index arena.Index
	// The index has the spans from first through last, up to next. That is zero before the first search.
	first, last int
	next        arena.Ref
}

func newSegment(p *arena.Pool) *segment { return &segment{pool: p, index: arena.NewIndex(p)} }

func (s *segment) size() int64 { return s.log.Size() + s.index.Size() }

func (s *segment) free() {
	s.log.Free(s.pool)
	s.index.Free()
}

func (s *segment) add(at Millis, encoded []byte) {
	slot := s.pool.Bytes(s.log.Append(s.pool, slotHeader+len(encoded)), slotHeader+len(encoded))
	binary.LittleEndian.PutUint64(slot, uint64(at)<<16|uint64(len(encoded)))
	copy(slot[slotHeader:], encoded)
	if len(s.newestThrough) < len(s.log.Spans)-1 {
		s.newestThrough = append(s.newestThrough, s.newest)
	}
	if s.count == 0 {
		s.oldest, s.newest = at, at
	}
	s.oldest, s.newest = min(s.oldest, at), max(s.newest, at)
	s.count++
}

// read returns the record at ref, and the address after it.
func read(p *arena.Pool, ref arena.Ref) (at Millis, encoded []byte, next arena.Ref) {
	header := binary.LittleEndian.Uint64(p.Bytes(ref, slotHeader))
	size := int(uint16(header))
	return Millis(header >> 16), p.Bytes(ref+slotHeader, size), ref + arena.Ref(arena.Align(slotHeader+size))
}

func (s *segment) find(at Millis, id *rows.Key) []byte {
	if s.count == 0 || at < s.oldest || at > s.newest {
		return nil
	}
	s.catchUp(at)
	probe := s.index.Probe(id.Hash)
	for ref := probe.Next(); ref != 0; ref = probe.Next() {
		_, encoded, _ := read(s.pool, ref)
		if verdict, _ := Search(encoded, id.Partition, id.Name); verdict != nil && !s.voids(id.Partition) {
			return verdict
		}
	}
	return nil
}

func (s *segment) voids(partition []byte) bool {
	return slices.ContainsFunc(s.void, func(r cluster.HashRange) bool { return r.Has(cluster.HashOfBytes(partition)) })
}

// catchUp indexes every record that may have this time. A new head is asked
// only for the last few of the IDs that it has applied, so it leaves the others alone.
func (s *segment) catchUp(at Millis) {
	spans := s.log.Spans
	if s.next == 0 {
		s.first, s.last = len(spans)-1, len(spans)-1
		s.next = spans[s.last].Start
	}
	for s.indexAll(arena.Span{Start: s.next, End: spans[s.last].End}); s.last < len(spans)-1; s.last++ {
		s.indexAll(spans[s.last+1])
	}
	s.next = spans[s.last].End
	for ; s.first > 0 && s.newestThrough[s.first-1] >= at; s.first-- {
		s.indexAll(spans[s.first-1])
	}
}

func (s *segment) indexAll(span arena.Span) {
	if span.Start == span.End {
		return
	}
	const together = 32
	var (
		r      Record
		hashes [together]uint64
		refs   [together]arena.Ref
	)
	prefetch.ReadSlice(s.pool.Bytes(span.Start, int(span.End-span.Start)))
	for ref := span.Start; ref < span.End; {
		count := 0
		for ; count < together && ref < span.End; count++ {
			_, encoded, next := read(s.pool, ref)
			d := wire.NewDecoder(encoded)
			r.Decode(&d)
			partition := rows.NewPartition(r.Partition)
			hashes[count], refs[count], ref = partition.Hash(Space, r.ID), ref, next
		}
		s.index.Touch(hashes[:count])
		for i := range count {
			s.index.Insert(hashes[i], refs[i])
		}
	}
}

// run is adjacent records of one millisecond.
type run struct {
	at   Millis
	span arena.Span
}

func (s *segment) appendRuns(runs []run) []run {
	// There is about one for each millisecond, or for each record if those are fewer.
	runs = slices.Grow(runs, int(min(uint64(s.count), uint64(s.newest-s.oldest))))
	for _, span := range s.log.Spans {
		for ref := span.Start; ref < span.End; {
			at, _, next := read(s.pool, ref)
			if n := len(runs) - 1; n >= 0 && runs[n].at == at && runs[n].span.End == ref {
				runs[n].span.End = next
			} else {
				runs = append(runs, run{at, arena.Span{Start: ref, End: next}})
			}
			ref = next
		}
	}
	return runs
}

// Memtable is the IDs recorded between two flushes. Once frozen it may be read by any goroutine.
type Memtable struct {
	// early has the IDs from clocks that run ahead. They stay in memory longer than the others.
	timely, early *segment
}

func (g *Memtable) size() int64 { return g.timely.size() + g.early.size() }

// Timely returns how many IDs were not ahead of the head's clock, and the newest time among them.
func (g *Memtable) Timely() (count int, newest Millis) { return g.timely.count, g.timely.newest }

// Sorted is a memtable's records, in the order of their times.
type Sorted struct {
	pool *arena.Pool
	runs []run
}

var runLists recycle.Lists[run]

// Sort orders the records.
func (g *Memtable) Sort() Sorted {
	runs := g.early.appendRuns(g.timely.appendRuns(runLists.Take()))
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.at, b.at) })
	return Sorted{g.timely.pool, runs}
}

// Free ends the use of s and its copies.
func (s Sorted) Free() { runLists.Give(s.runs) }

// Each visits the records of each millisecond from first up to end, in the order of their keys. Those that
// take at most crowd bytes come together, with the bucket Whole. Others come bucket by bucket.
func (s Sorted) Each(first, end Millis, crowd int, visit func(at Millis, bucket Bucket, records []byte) error) error {
	type place struct {
		bucket Bucket
		ref    arena.Ref
	}
	var (
		places  []place
		size    int
		records []byte
	)
	for i, r := range s.runs {
		if r.at < first || r.at >= end {
			continue
		}
		for ref := r.span.Start; ref < r.span.End; {
			_, encoded, next := read(s.pool, ref)
			places, size, ref = append(places, place{Whole, ref}), size+len(encoded), next
		}
		if i+1 < len(s.runs) && s.runs[i+1].at == r.at {
			continue
		}
		if size > crowd {
			for j := range places {
				places[j].bucket = bucketAt(s.pool, places[j].ref)
			}
			slices.SortFunc(places, func(a, b place) int { return cmp.Compare(a.bucket, b.bucket) })
		}
		for j, p := range places {
			_, encoded, _ := read(s.pool, p.ref)
			if records = append(records, encoded...); j+1 < len(places) && places[j+1].bucket == p.bucket {
				continue
			}
			if err := visit(r.at, p.bucket, records); err != nil {
				return err
			}
			records = records[:0]
		}
		places, size = places[:0], 0
	}
	return nil
}

func bucketAt(p *arena.Pool, ref arena.Ref) Bucket {
	var r Record
	_, encoded, _ := read(p, ref)
	d := wire.NewDecoder(encoded)
	r.Decode(&d)
	return BucketOf(r.Partition, r.ID)
}
