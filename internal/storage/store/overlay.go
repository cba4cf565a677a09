package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/prefetch"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// Overlay is what the head has executed and not yet applied. It points into
// those entries' payloads. Nothing is removed key by key: new entries go to the
// newer of two layers, and a layer is dropped once all its entries are applied.
// Until then an applied value in it is merely a duplicate of the table's.
type layers struct {
	// A layer is nil unless it has an entry that is not applied, or being made.
	older, newer *layer
	// entries has all that are not applied, empty ones too.
	entries ring.Queue[executed]
	// meta is as of the last record executed. begin sets it if there is no entry.
	meta meta
}

// headState is the overlay, and what else a head remembers between its entries. It ends with the head.
type headState struct {
	layers
	ticker ids.Ticker
	// feedDueAt is the monotonic time of the next look at the change feed.
	feedDueAt time.Duration
	// feedSetAt is an entry since which no command has changed the feed's settings, or zero.
	feedSetAt cluster.Seq
	// lastLoad is the last entry that loads rows. The layers lack those.
	lastLoad cluster.Seq
	oldHolds oldHolds
	// checked is a loss whose check this head has ended below level 3. checkWanted says that something has waited for one.
	checked     loss
	checkWanted bool
}

// executed is what Apply must find of an entry, and of the state after it.
type executed struct {
	at      cluster.Position
	size    int
	version wire.Version
	time    ids.Millis
}

// layer is a small hash table with linear probing.
type layer struct {
	// entries counts those that are not yet applied.
	entries int
	decoded
	// A slot has the top half of a hash above one more than a place in changes.
	slots []uint64
	cuts  rows.Cuts
	// buffers are those of the payloads that changes and cuts point into.
	buffers buffer.Retained
}

const (
	slotHash = ^uint64(1<<32 - 1)
	minSlots = 64
	// changeSize is what a change takes in a layer, with its slots.
	changeSize = int(unsafe.Sizeof(change{})) + 4*8
)

// layerPool leaves an idle shard with no layer, and gives a busy one a layer that the processor has cached.
var layerPool = sync.Pool{New: func() any { return new(layer) }}

// DropUncommitted forgets all that Execute did and Apply has not seen. It returns the calls that
// were waiting for holds or votes, which have had no effect. The caller must pass each to Forget.
func (s *Shard) DropUncommitted() (waiting []Call) {
	s.overlay, s.mover = headState{}, mover{stirred: true}
	s.endSweep()
	s.breakLatches(func(l *longCall) bool { return !l.read })
	return s.resign()
}

// OverlaySize returns the bytes that index the entries which are executed and
// not applied. With small values it is several times their payloads. The caller
// bounds it, by waiting for Apply.
func (s *Shard) OverlaySize() (bytes int) { return s.overlay.size() }

// unapplied counts the entries, empty ones too.
func (o *layers) unapplied() int { return o.entries.Len() }

// size returns the bytes of the layers, without the payloads that they point into.
func (o *layers) size() (bytes int) {
	for _, l := range [...]*layer{o.older, o.newer} {
		if l != nil {
			bytes += len(l.changes) * changeSize
		}
	}
	return bytes
}

// oldest returns the layer of the oldest entry that has a payload, or nil. Later entries go to another.
func (o *layers) oldest() *layer {
	if o.older == nil {
		o.older, o.newer = o.newer, nil
	}
	return o.older
}

// begin prepares for an entry, and returns the meta before it.
func (o *layers) begin(applied *meta) *meta {
	o.oldest()
	if o.entries.Len() == 0 {
		o.meta = *applied
	}
	return &o.meta
}

// open counts the entry being made, once that has a payload, and returns the layer for its changes.
func (o *layers) open() *layer {
	if o.newer == nil {
		o.newer = layerPool.Get().(*layer)
	}
	o.newer.entries++
	return o.newer
}

// add ends the entry being made.
func (o *layers) add(e cluster.Entry) {
	o.meta.position = e.Position
	o.entries.PushBack(executed{e.Position, len(e.Payload), o.meta.version, o.meta.time})
}

// mustExpect stops the node if e is about to be applied under later changes that rest on another entry.
func (o *layers) mustExpect(e cluster.Entry) {
	if o.entries.Len() == 0 {
		return
	}
	if own := o.entries.At(0); own.at != e.Position || own.size != len(e.Payload) {
		panic(fmt.Sprintf("store: entry %v of %d bytes is applied, but entry %v of %d bytes was executed", e.Position, len(e.Payload), own.at, own.size))
	}
}

// retire notes that the oldest entry, if there is any, has been applied.
func (o *layers) retire(applied *meta) {
	if o.entries.Len() == 0 {
		return
	}
	own := o.entries.PopFront()
	if own.version != applied.version || own.time != applied.time {
		panic(fmt.Sprintf("store: entry %v ends at version %d and time %d, but was executed to %d and %d", own.at, applied.version, applied.time, own.version, own.time))
	}
	if own.size == 0 {
		return
	}
	if l := o.oldest(); l != nil {
		if l.entries--; l.entries == 0 {
			o.older = nil
			l.buffers.Release()
			if cap(l.changes) <= max(keptChanges, 8*len(l.changes)) {
				l.reset()
				layerPool.Put(l)
			}
		}
	}
}

// reset leaves about as many slots as the layer needed, so that clearing them stays cheap.
func (l *layer) reset() {
	for len(l.slots) > minSlots && len(l.changes) < len(l.slots)/16 {
		l.slots = l.slots[:len(l.slots)/2]
	}
	clear(l.slots)
	clear(l.changes)
	l.changes, l.cuts = l.changes[:0], rows.Cuts{}
}

// slot returns the key's slot, which is zero if the layer lacks it.
func (l *layer) slot(k *rows.Key) *uint64 {
	mask := uint64(len(l.slots) - 1)
	for at := k.Hash; ; at++ {
		slot := &l.slots[at&mask]
		if *slot == 0 || (*slot&slotHash == k.Hash&slotHash && l.changes[uint32(*slot)-1].key.Equal(k)) {
			return slot
		}
	}
}

// touch prefetches the slots of these hashes.
func (o *layers) touch(hashes []uint64) {
	for _, l := range [...]*layer{o.older, o.newer} {
		if l == nil || len(l.slots) == 0 {
			continue
		}
		for _, hash := range hashes {
			prefetch.Read(&l.slots[hash&uint64(len(l.slots)-1)])
		}
	}
}

// index takes in the changes from first on.
func (l *layer) index(first int) {
	for i := first; i < len(l.changes); i++ {
		if c := &l.changes[i]; c.value.Kind == deletedPrefix {
			l.cuts.Add(c.key.Partition, c.key.Name, c.value.Version)
		}
	}
	if size := max(len(l.slots), minSlots); size != len(l.slots) || 3*len(l.changes) > size {
		for 3*len(l.changes) > size {
			size *= 2
		}
		l.slots, first = slices.Grow(l.slots[:0], size)[:size], 0
		clear(l.slots)
	}
	for i := first; i < len(l.changes); i++ {
		if c := &l.changes[i]; c.value.Kind != deletedPrefix {
			*l.slot(&c.key) = c.key.Hash&slotHash | uint64(i+1)
		}
	}
}

func (l *layer) get(k *rows.Key) *wire.Value {
	if l == nil || len(l.changes) == 0 {
		return nil
	}
	if slot := *l.slot(k); slot != 0 {
		return &l.changes[uint32(slot)-1].value
	}
	return nil
}

// get returns the newest value written to a key, or nil. Cuts are not considered.
func (o *layers) get(k *rows.Key) *wire.Value {
	if v := o.newer.get(k); v != nil {
		return v
	}
	return o.older.get(k)
}

// hiding returns a deleted prefix that hides a row of this version.
func (o *layers) hiding(partition, name []byte, version wire.Version) ([]byte, bool) {
	for _, l := range [...]*layer{o.older, o.newer} {
		if l != nil && !l.cuts.Empty() {
			if prefix, hidden := l.cuts.Hiding(partition, name, version); hidden {
				return prefix, true
			}
		}
	}
	return nil, false
}

// changesOf returns the writes and deleted prefixes in a partition's data, and how many changes it has searched.
func (o *layers) changesOf(partition []byte) (changes []*change, searched int) {
	for _, l := range [...]*layer{o.older, o.newer} {
		for i := 0; l != nil && i < len(l.changes); i++ {
			if c := &l.changes[i]; c.key.Space == rows.Data && bytes.Equal(c.key.Partition, partition) {
				changes = append(changes, c)
			}
			searched++
		}
	}
	return changes, searched
}

// touchesRange reports whether one of a partition's changes falls into a range.
func touchesRange(changes []*change, start, end []byte) bool {
	return slices.ContainsFunc(changes, func(c *change) bool {
		return wire.Before(c.key.Name, end) &&
			(bytes.Compare(c.key.Name, start) >= 0 || c.value.Kind == deletedPrefix && bytes.HasPrefix(start, c.key.Name))
	})
}

// writtenIn returns in order the names that a partition's changes write in a range.
func writtenIn(changes []*change, start, end []byte) (names [][]byte) {
	for _, c := range changes {
		if c.value.Kind != deletedPrefix && bytes.Compare(c.key.Name, start) >= 0 && wire.Before(c.key.Name, end) {
			names = append(names, c.key.Name)
		}
	}
	slices.SortFunc(names, bytes.Compare)
	return slices.CompactFunc(names, bytes.Equal)
}
