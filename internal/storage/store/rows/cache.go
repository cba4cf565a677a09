package rows

import (
	"example.com/catena/internal/storage/store/arena"
)

// cached is an element of the cache's queue: a chunk of records, or the cuts of
// a released memtable, which stand behind every record that they hide.
type cached struct {
	span     arena.Span
	cuts     *Cuts
	cutsSize int64
}

// Release turns the oldest memtable into cache. It must be on disk. If memory
// is short it is the first to be evicted, so rows that are only written push out none that are read.
func (t *Table) Release(short bool) {
	t.spills = append(t.spills, t.memtables[0].spills...)
	t.enqueueOldest(short)
}

// spillsInStep is how many large values take about as long to drop as a chunk does to evict.
const spillsInStep = 16

// dropSpills frees some of the released large values, unless their keys are
// being read. Each would take the room of a thousand counters, and saves only one read.
func (t *Table) dropSpills() {
	step := t.spills[:min(len(t.spills), spillsInStep)]
	if t.spills = t.spills[len(step):]; len(t.spills) == 0 {
		t.spills = nil
	}
	for _, ref := range step {
		r := recordAt(t.pool, ref)
		if r.kind() != spilled || r.flags&(flagRead|flagReplaced) == flagRead {
			continue
		}
		if r.flags&flagReplaced == 0 {
			t.index.Delete(r.hash(), ref)
			r.flags |= flagReplaced
			t.deadSize += r.footprint()
		}
		freed := r.freeSpill(t.pool)
		t.cacheSize, t.deadSize = t.cacheSize-freed, t.deadSize-freed
	}
}

func (t *Table) enqueueOldest(short bool) {
	g := t.memtables[0]
	t.memtables[0] = nil
	t.memtables = t.memtables[1:]
	g.leaves.log.Free(t.pool)
	for i, span := range g.log.Spans {
		if short {
			t.queue.PushFront(cached{span: g.log.Spans[len(g.log.Spans)-1-i]})
		} else {
			t.queue.PushBack(cached{span: span})
		}
	}
	t.cacheSize += g.log.Size() + g.spillSize
	t.deadSize += g.deadSize + g.cutsSize
	if !g.cuts.Empty() {
		t.enqueueFilled(0)
		t.queue.PushBack(cached{cuts: &Cuts{g.cuts.partitions}, cutsSize: g.cutsSize})
		t.cacheSize += g.cutsSize
	}
}

// enqueueFilled moves all but keep of filling's chunks to the queue.
func (t *Table) enqueueFilled(keep int) {
	for spans := &t.filling.Spans; len(*spans) > keep; *spans = append((*spans)[:0], (*spans)[1:]...) {
		t.queue.PushBack(cached{span: (*spans)[0]})
		t.cacheSize += arena.ChunkSize
	}
}

// Wasteful reports whether the cache should be evicted though memory is not short:
// most of it is dead, or it has large values to drop.
func (t *Table) Wasteful() bool {
	return len(t.spills) > 0 || 2*t.deadSize > t.cacheSize+4*arena.ChunkSize
}

// Evict frees the cache's oldest chunk, and reports whether there was one. Rows
// that have been read lately move to the young end. While an eighth of the cache is
// dead, so do all that were ever read, since copying eight rows costs far less than reading one again.
// While it is Wasteful, all do.
//
// The large values of released memtables go before any chunk, which may hold their records.
func (t *Table) Evict() bool {
	if len(t.spills) > 0 {
		t.dropSpills()
		return true
	}
	if t.queue.Len() == 0 {
		t.enqueueFilled(0)
	}
	if t.queue.Len() == 0 {
		t.doorman = doorman{}
		return false
	}
	var needed uint8
	switch {
	case t.Wasteful():
	case 8*t.deadSize > t.cacheSize:
		needed = flagRead
	default:
		needed = flagUsed
	}
	oldest := t.queue.PopFront()
	if oldest.cuts != nil {
		t.cuts.forget(oldest.cuts)
		t.cacheSize -= oldest.cutsSize
		t.deadSize -= oldest.cutsSize
		return true
	}
	var buffer [256]uint64
	hashes := buffer[:0]
	eachRecord(t.pool, oldest.span, func(_ arena.Ref, r *record) {
		if r.flags&flagReplaced == 0 {
			hashes = append(hashes, r.hash())
		}
	})
	t.index.Touch(hashes)
	eachRecord(t.pool, oldest.span, func(ref arena.Ref, r *record) {
		if r.flags&flagReplaced == 0 {
			hash := hashes[0]
			hashes = hashes[1:]
			if t.spareOrUnlink(hash, ref, r, needed) {
				return
			}
		} else {
			t.deadSize -= r.footprint()
		}
		t.cacheSize -= r.freeSpill(t.pool)
	})
	t.pool.Free(oldest.span.Start)
	t.cacheSize -= arena.ChunkSize
	t.enqueueFilled(1)
	return true
}

// spareOrUnlink copies a record that has the needed flags, and reports whether it did. The copy takes over its spill.
func (t *Table) spareOrUnlink(hash uint64, ref arena.Ref, r *record, needed uint8) bool {
	var k Key
	k.Space, k.Partition, k.Name = split(r.key())
	if r.flags&needed != needed || t.cuts.hide(&k, r.local) {
		t.index.Delete(hash, ref)
		return false
	}
	r.flags &^= flagUsed
	to := t.filling.Append(t.pool, int(r.size))
	copy(t.pool.Bytes(to, int(r.size)), r.bytes())
	t.index.Move(hash, ref, to)
	return true
}
