// Package rows keeps a shard's rows in memory. One hash index covers both the
// changes that wait for a flush and the cache, so a key costs one probe.
//
// Changes go to the active memtable, where a hot key is overwritten in place.
// Freeze ends that memtable: its rows never change again, so a flush reads
// them with no lock. Once it is on disk, Release turns it into cache without
// copying. The cache is a queue of chunks, which Evict takes from the old end.
//
// Invariants:
//   - The index has at most one record for a key, and that is its newest value, unless a cut hides it.
//   - A key changed in a memtable that is not yet released is in the index.
//   - A cut is kept until every record that it hides has left the index.
//   - A live data key that the released memtables did not leave on the disk is among the names of Added.
//
// A Table belongs to one goroutine. Only a frozen Memtable may be read by another.
package rows

import (
	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/storage/store/arena"
)

// Data is the space of the users' keys, and the only one that cuts apply to.
const Data Space = 'd'

// Table is one shard's rows.
type Table struct {
	pool  *arena.Pool
	index arena.Index
	cuts  Cuts

	// memtables lists those not yet released, oldest first. The last is active.
	memtables []*Memtable

	// filling takes rows that were read from disk or spared by Evict.
	filling arena.Log
	queue   ring.Queue[cached]
	// spills has the released records whose large values may have to be dropped.
	spills  []arena.Ref
	doorman doorman
	// cacheSize counts the queue, and the spills of filling.
	cacheSize int64
	// deadSize is the part of cacheSize that has been replaced, or is cuts.
	deadSize int64
	// timersMade counts those of all memtables.
	timersMade uint64
}

// NewTable returns an empty table for a database whose newest commit is version.
func NewTable(p *arena.Pool, version wire.Version) *Table {
	return &Table{pool: p, index: arena.NewIndex(p), memtables: []*Memtable{newMemtable(p, version)}}
}

func (t *Table) active() *Memtable { return t.memtables[len(t.memtables)-1] }

// find leaves probe at the key's slot, if it has one.
func (t *Table) find(k *Key, probe *arena.Probe) *record {
	*probe = t.index.Probe(k.Hash)
	for ref := probe.Next(); ref != 0; ref = probe.Next() {
		if r := recordAt(t.pool, ref); r.matches(k) {
			return r
		}
	}
	return nil
}

// Get reports whether the table knows the key's value, which may be that it is
// missing. v.Bytes is valid until the table changes, and may be left out unless content is set.
func (t *Table) Get(k *Key, content bool, v *wire.Value) bool {
	var probe arena.Probe
	r := t.find(k, &probe)
	if r == nil {
		return false
	}
	if r.flags&flagUsed == 0 {
		r.flags |= flagUsed | flagRead
	}
	if r.kind() == wire.Missing || t.cuts.hide(k, r.local) {
		*v = wire.Value{}
	} else {
		r.load(t.pool, content, v)
	}
	return true
}

// Length returns that of the bytes which Get has left out of a key's value.
func (t *Table) Length(k *Key) int {
	var probe arena.Probe
	return t.find(k, &probe).length()
}

// Gather returns those bytes, in buffer if they fit.
func (t *Table) Gather(k *Key, buffer []byte) []byte {
	var probe arena.Probe
	return Row{t.pool, t.find(k, &probe)}.Bytes(&buffer)
}

// Hides reports whether a cut hides the row from the disk with this key and version.
func (t *Table) Hides(k *Key, version wire.Version) bool {
	if t.cuts.Empty() || k.Space != Data {
		return false
	}
	_, hidden := t.Hiding(k.Partition, k.Name, version)
	return hidden
}

// Hiding returns a prefix whose cut hides a data row from the disk. The disk must have held every released
// memtable when the row was read. Their cuts do not count, since a row under one was written or loaded after it.
// A row that was loaded after any other cut seems hidden here, but the table still has it.
func (t *Table) Hiding(partition, name []byte, version wire.Version) (prefix []byte, hidden bool) {
	if t.cuts.Empty() {
		return nil, false
	}
	for _, g := range t.memtables {
		if its, hides := g.cuts.Hiding(partition, name, version); hides && (!hidden || len(its) < len(prefix)) {
			prefix, hidden = its, true
		}
	}
	return prefix, hidden
}

// Put changes a row. A delete has the kind Missing. The version must be above
// every frozen one, unless this is the first write to the key.
func (t *Table) Put(k *Key, v *wire.Value) { t.Load(k, v, v.Version) }

// Load is Put for a row that keeps a version from elsewhere, which may be any. local must be above every
// frozen version and the key's last local one. Each later version must be above both.
func (t *Table) Load(k *Key, v *wire.Value, local wire.Version) {
	var probe arena.Probe
	old := t.find(k, &probe)
	if t.changesNames(k, old, v) {
		defer t.noteName(k)
	}
	g := t.active()
	if old != nil && old.local > g.after {
		// No flush reads the active memtable, so its old value can go at once.
		if old.kind() == spilled {
			g.spillSize -= old.freeSpill(t.pool)
		}
		if old.fits(v, local) {
			before := old.deadline()
			old.store(t.pool, v, local)
			if g.noteSpill(probe.Ref(), old); v.Deadline != 0 {
				t.noteDeadline(probe.Ref(), old, before)
			}
			return
		}
	}
	ref, r := g.add(k, v, local)
	if v.Deadline != 0 {
		t.noteDeadline(ref, r, 0)
	}
	if old == nil {
		t.index.Insert(k.Hash, ref)
		return
	}
	r.flags |= old.flags &^ flagQueued
	old.flags |= flagReplaced
	*t.deadCount(old.local) += old.footprint()
	probe.Replace(ref)
}

// deadCount returns where to count a replaced record of this version. It must
// not reach the table's count before Evict can free it.
func (t *Table) deadCount(version wire.Version) *int64 {
	for i := len(t.memtables) - 1; i >= 0; i-- {
		if g := t.memtables[i]; version > g.after || g.hasOldVersions {
			return &g.deadSize
		}
	}
	return &t.deadSize
}

// DeletePrefix deletes the data rows under a prefix that have a lower version.
func (t *Table) DeletePrefix(partition, prefix []byte, version wire.Version) {
	t.cuts.Add(partition, prefix, version)
	t.active().addCut(partition, prefix, version)
	t.eachAdded(partition, func(s *nameSet) { s.removePrefix(t.pool, prefix) })
}

// Fill caches a row from the disk, unless the table knows better. The disk must
// have held every released memtable when the row was read. If memory is short,
// only a row that comes for the second time is kept.
func (t *Table) Fill(k *Key, v *wire.Value, short bool) {
	var probe arena.Probe
	if short && !t.doorman.knows(k.Hash, t.index.Len()) || t.find(k, &probe) != nil {
		return
	}
	local := v.Version
	if t.Hides(k, local) {
		v, local = &wire.Value{}, 0
	} else if t.cuts.hide(k, local) && v.Kind != wire.Missing {
		// It was loaded after that cut, which is kept for the sake of older records.
		local = t.memtables[0].after
	}
	ref, r := appendRecord(t.pool, &t.filling, k, v, local)
	t.index.Insert(k.Hash, ref)
	t.cacheSize += r.spillSize()
	t.enqueueFilled(1)
}

// counterRecord is about the size of a counter's record, and so covers most keys.
type counterRecord [56]byte

// Touch prefetches the rows with these hashes, so that a batch waits for memory about twice rather than twice for each key.
func (t *Table) Touch(hashes []uint64) { t.touch(hashes, false) }

// TouchToPut is Touch for rows that are about to change.
func (t *Table) TouchToPut(hashes []uint64) { t.touch(hashes, true) }

func (t *Table) touch(hashes []uint64, changing bool) {
	t.index.Touch(hashes)
	for _, hash := range hashes {
		probe := t.index.Probe(hash)
		switch ref := probe.Next(); {
		case ref == 0:
		case changing:
			prefetch.Write((*counterRecord)(t.pool.Bytes(ref, len(counterRecord{}))))
		default:
			prefetch.Read((*counterRecord)(t.pool.Bytes(ref, len(counterRecord{}))))
		}
	}
}

// Freeze ends the active memtable, none of whose versions is above version.
func (t *Table) Freeze(version wire.Version) *Memtable {
	g := t.active()
	t.memtables = append(t.memtables, newMemtable(t.pool, version))
	return g
}

// Sizes returns the bytes of the active memtable, of the frozen ones, and of the cache and index.
func (t *Table) Sizes() (active, frozen, cache int64) {
	for _, g := range t.memtables[:len(t.memtables)-1] {
		frozen += g.size()
	}
	return t.active().size(), frozen, t.cacheSize + t.filling.Size() + t.IndexSize()
}

// IndexSize returns the part of the cache that the index and the doorman take.
func (t *Table) IndexSize() int64 { return t.index.Size() + int64(len(t.doorman.seen)) }

// Free gives back all memory. The table must not be used again.
func (t *Table) Free() {
	for len(t.memtables) > 0 {
		t.enqueueOldest(false)
	}
	t.FreeCache()
}

// FreeCache gives back all but the memtables, which a flush may be reading. Only Sizes and Free may follow.
func (t *Table) FreeCache() {
	t.enqueueFilled(0)
	for t.queue.Len() > 0 {
		if c := t.queue.PopFront(); c.cuts == nil {
			eachRecord(t.pool, c.span, func(_ arena.Ref, r *record) { r.freeSpill(t.pool) })
			t.pool.Free(c.span.Start)
		}
	}
	t.index.Free()
	t.queue, t.spills, t.cacheSize, t.doorman = ring.Queue[cached]{}, nil, 0, doorman{}
}
