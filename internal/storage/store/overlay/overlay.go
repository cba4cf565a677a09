// Package overlay indexes the changes that a head has executed and not yet applied, so that later calls see them.
package overlay

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// Overlay is what the head has executed and not yet applied. It points into
// those entries' payloads. Nothing is removed key by key: new entries go to the
// newer of two layers, and a layer is dropped once all its entries are applied.
// Until then an applied value in it is merely a duplicate of the table's.
type Overlay struct {
	// A layer is nil unless it has an entry that is not applied, or being made.
	older, newer *Layer
	// entries has all that are not applied, empty ones too.
	entries ring.Queue[executed]
	// Meta is as of the last record executed. begin sets it if there is no entry.
	Meta record.Meta
}

// executed is what Apply must find of an entry, and of the state after it.
type executed struct {
	at      cluster.Position
	size    int
	version wire.Version
	time    ids.Millis
}

// Layer is a small hash table with linear probing.
type Layer struct {
	// entries counts those that are not yet applied.
	entries int
	record.Decoded
	// A slot has the top half of a hash above one more than a place in changes.
	slots []uint64
	cuts  rows.Cuts
	// Buffers are those of the payloads that changes and cuts point into.
	Buffers buffer.Retained
}

const (
	slotHash = ^uint64(1<<32 - 1)
	minSlots = 64
	// changeSize is what a change takes in a layer, with its slots.
	changeSize = int(unsafe.Sizeof(record.Change{})) + 4*8
)

// layerPool leaves an idle shard with no layer, and gives a busy one a layer that the processor has cached.
var layerPool = sync.Pool{New: func() any { return new(Layer) }}

// Unapplied counts the entries, empty ones too.
func (o *Overlay) Unapplied() int { return o.entries.Len() }

// Size returns the bytes of the layers, without the payloads that they point into.
func (o *Overlay) Size() (bytes int) {
	for _, l := range [...]*Layer{o.older, o.newer} {
		if l != nil {
			bytes += len(l.Changes) * changeSize
		}
	}
	return bytes
}

// Oldest returns the layer of the oldest entry that has a payload, or nil. Later entries go to another.
func (o *Overlay) Oldest() *Layer {
	if o.older == nil {
		o.older, o.newer = o.newer, nil
	}
	return o.older
}

// Begin prepares for an entry, and returns the meta before it.
func (o *Overlay) Begin(applied *record.Meta) *record.Meta {
	o.Oldest()
	if o.entries.Len() == 0 {
		o.Meta = *applied
	}
	return &o.Meta
}

// Open counts the entry being made, once that has a payload, and returns the layer for its changes.
func (o *Overlay) Open() *Layer {
	if o.newer == nil {
		o.newer = layerPool.Get().(*Layer)
	}
	o.newer.entries++
	return o.newer
}

// Add ends the entry being made.
func (o *Overlay) Add(e cluster.Entry) {
	o.Meta.Position = e.Position
	o.entries.PushBack(executed{e.Position, len(e.Payload), o.Meta.Version, o.Meta.Time})
}

// MustExpect stops the node if e is about to be applied under later changes that rest on another entry.
func (o *Overlay) MustExpect(e cluster.Entry) {
	if o.entries.Len() == 0 {
		return
	}
	if own := o.entries.At(0); own.at != e.Position || own.size != len(e.Payload) {
		panic(fmt.Sprintf("store: entry %v of %d bytes is applied, but entry %v of %d bytes was executed", e.Position, len(e.Payload), own.at, own.size))
	}
}

// Retire notes that the oldest entry, if there is any, has been applied.
func (o *Overlay) Retire(applied *record.Meta) {
	if o.entries.Len() == 0 {
		return
	}
	own := o.entries.PopFront()
	if own.version != applied.Version || own.time != applied.Time {
		panic(fmt.Sprintf("store: entry %v ends at version %d and time %d, but was executed to %d and %d", own.at, applied.Version, applied.Time, own.version, own.time))
	}
	if own.size == 0 {
		return
	}
	if l := o.Oldest(); l != nil {
		if l.entries--; l.entries == 0 {
			o.older = nil
			l.Buffers.Release()
			if cap(l.Changes) <= max(record.KeptChanges, 8*len(l.Changes)) {
				l.reset()
				layerPool.Put(l)
			}
		}
	}
}

// reset leaves about as many slots as the layer needed, so that clearing them stays cheap.
func (l *Layer) reset() {
	for len(l.slots) > minSlots && len(l.Changes) < len(l.slots)/16 {
		l.slots = l.slots[:len(l.slots)/2]
	}
	clear(l.slots)
	clear(l.Changes)
	l.Changes, l.cuts = l.Changes[:0], rows.Cuts{}
}

// slot returns the key's slot, which is zero if the layer lacks it.
func (l *Layer) slot(k *rows.Key) *uint64 {
	mask := uint64(len(l.slots) - 1)
	for at := k.Hash; ; at++ {
		slot := &l.slots[at&mask]
		if *slot == 0 || (*slot&slotHash == k.Hash&slotHash && l.Changes[uint32(*slot)-1].Key.Equal(k)) {
			return slot
		}
	}
}

// Touch prefetches the slots of these hashes.
func (o *Overlay) Touch(hashes []uint64) {
	for _, l := range [...]*Layer{o.older, o.newer} {
		if l == nil || len(l.slots) == 0 {
			continue
		}
		for _, hash := range hashes {
			prefetch.Read(&l.slots[hash&uint64(len(l.slots)-1)])
		}
	}
}

// Index takes in the changes from first on.
func (l *Layer) Index(first int) {
	for i := first; i < len(l.Changes); i++ {
		if c := &l.Changes[i]; c.Value.Kind == record.DeletedPrefix {
			l.cuts.Add(c.Key.Partition, c.Key.Name, c.Value.Version)
		}
	}
	if size := max(len(l.slots), minSlots); size != len(l.slots) || 3*len(l.Changes) > size {
		for 3*len(l.Changes) > size {
			size *= 2
		}
		l.slots, first = slices.Grow(l.slots[:0], size)[:size], 0
		clear(l.slots)
	}
	for i := first; i < len(l.Changes); i++ {
		if c := &l.Changes[i]; c.Value.Kind != record.DeletedPrefix {
			*l.slot(&c.Key) = c.Key.Hash&slotHash | uint64(i+1)
		}
	}
}

func (l *Layer) get(k *rows.Key) *wire.Value {
	if l == nil || len(l.Changes) == 0 {
		return nil
	}
	if slot := *l.slot(k); slot != 0 {
		return &l.Changes[uint32(slot)-1].Value
	}
	return nil
}

// Get returns the newest value written to a key, or nil. Cuts are not considered.
func (o *Overlay) Get(k *rows.Key) *wire.Value {
	if v := o.newer.get(k); v != nil {
		return v
	}
	return o.older.get(k)
}

// Hiding returns a deleted prefix that hides a row of this version.
func (o *Overlay) Hiding(partition, name []byte, version wire.Version) ([]byte, bool) {
	for _, l := range [...]*Layer{o.older, o.newer} {
		if l != nil && !l.cuts.Empty() {
			if prefix, hidden := l.cuts.Hiding(partition, name, version); hidden {
				return prefix, true
			}
		}
	}
	return nil, false
}

// ChangesOf returns the writes and deleted prefixes in a partition's data, and how many changes it has searched.
func (o *Overlay) ChangesOf(partition []byte) (changes []*record.Change, searched int) {
	for _, l := range [...]*Layer{o.older, o.newer} {
		for i := 0; l != nil && i < len(l.Changes); i++ {
			if c := &l.Changes[i]; c.Key.Space == rows.Data && bytes.Equal(c.Key.Partition, partition) {
				changes = append(changes, c)
			}
			searched++
		}
	}
	return changes, searched
}

// TouchesRange reports whether one of a partition's changes falls into a range.
func TouchesRange(changes []*record.Change, start, end []byte) bool {
	return slices.ContainsFunc(changes, func(c *record.Change) bool {
		return wire.Before(c.Key.Name, end) &&
			(bytes.Compare(c.Key.Name, start) >= 0 || c.Value.Kind == record.DeletedPrefix && bytes.HasPrefix(start, c.Key.Name))
	})
}

// WrittenIn returns in order the names that a partition's changes write in a range.
func WrittenIn(changes []*record.Change, start, end []byte) (names [][]byte) {
	for _, c := range changes {
		if c.Value.Kind != record.DeletedPrefix && bytes.Compare(c.Key.Name, start) >= 0 && wire.Before(c.Key.Name, end) {
			names = append(names, c.Key.Name)
		}
	}
	slices.SortFunc(names, bytes.Compare)
	return slices.CompactFunc(names, bytes.Equal)
}

// FirstDeadline returns the earliest deadline of any change, or zero.
func (o *Overlay) FirstDeadline() (first wire.Deadline) {
	for _, l := range [...]*Layer{o.older, o.newer} {
		for i := 0; l != nil && i < len(l.Changes); i++ {
			first = first.Earlier(l.Changes[i].Value.Deadline)
		}
	}
	return first
}
