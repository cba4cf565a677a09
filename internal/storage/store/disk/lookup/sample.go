package lookup

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/zeebo/xxh3"
)

// Sample is the key that one byte of a table belongs to.
type Sample struct {
	Key []byte
	// Dead says that a full compaction would drop the byte: it is part of a
	// tombstone, or of a row that a newer layer has deleted or replaced.
	Dead bool
}

// Sample looks at one byte in every step of the tables before end, and returns what it
// found in the order of the keys. It passes over what only Pebble can read, and calls pause before each look.
func (ts *Tables) Sample(db *pebble.DB, end []byte, step int64, pause func()) []Sample {
	v := ts.current(db)
	sizes := map[pebble.TableNum]int64{}
	for _, info := range slices.Concat(v.levels...) {
		if bytes.Compare(info.Smallest.UserKey, end) < 0 {
			sizes[info.FileNum] = int64(info.Size)
		}
	}
	var samples []Sample
	b, head := Buffer{passing: true}, make([]byte, 4<<10)
	at := rand.Int64N(step)
	for depth, layer := range v.layers {
		for _, t := range layer {
			size := sizes[t.number]
			for ; at < size; at += step {
				pause()
				if s := t.sample(float64(at)/float64(size), &b, head); s.Key != nil {
					s.Dead = s.Dead || shadowed(v.layers[:depth], s.Key, &b)
					samples = append(samples, s)
				}
			}
			at -= size
		}
	}
	slices.SortFunc(samples, func(a, b Sample) int { return bytes.Compare(a.Key, b.Key) })
	return samples
}

// shadowed reports whether any of the layers has a row or a tombstone for the key.
func shadowed(layers [][]*table, key []byte, b *Buffer) bool {
	signed := sign(xxh3.Hash(key))
	for _, layer := range layers {
		c := candidateIn(layer, key, b)
		if c.file == nil {
			continue
		}
		if c.file.deletes(key) {
			return true
		}
		if signed.lacking(c.filter) == 0 {
			if _, result := c.table.get(c.file, key, b); result == Found || result == Absent {
				return true
			}
		}
	}
	return false
}

// sample takes a place from 0 to 1 in the table's rows and deleted ranges. A block's first row stands for all of it.
func (t *table) sample(place float64, b *Buffer, head []byte) Sample {
	f := t.file()
	if f == nil {
		return Sample{}
	}
	offset := uint64(place * float64(f.rowsSize+f.deletedSize))
	if offset < f.rowsSize {
		return f.firstRow(f.blockAt(offset, b), head)
	}
	if len(f.deleted) == 0 {
		return Sample{}
	}
	return Sample{f.deleted[(offset-f.rowsSize)*uint64(len(f.deleted))/f.deletedSize].Start, true}
}

// blockAt returns the last block of rows that starts at or before offset, or the zero handle.
func (f *file) blockAt(offset uint64, b *Buffer) (found block.Handle) {
	sort.Search(len(f.indexes)+len(f.unlisted), func(i int) bool {
		if !b.start(f.read(f.nthIndex(i), &b.bytes), false) {
			return true
		}
		past := true
		for entry := b.rows.First(); entry != nil; entry = b.rows.Next() {
			handle, _ := block.DecodeHandle(entry.InPlaceValue())
			if handle.Offset > offset {
				break
			}
			found, past = handle, false
		}
		return past
	})
	return found
}

// firstRow reads only as much of a block as head takes, since it may be a large value. It
// checks no checksum, since a wrong sample costs at most a needless compaction.
func (f *file) firstRow(h block.Handle, head []byte) Sample {
	const trailerSize = 8
	head = head[:min(h.Length, uint64(len(head)))]
	if !f.readAt(head, h.Offset) {
		return Sample{}
	}
	// A row starts with the sizes of its key's shared part, of the rest, and of its value.
	var sizes [3]uint64
	for i := range sizes {
		size, n := binary.Uvarint(head)
		if n <= 0 {
			return Sample{}
		}
		sizes[i], head = size, head[n:]
	}
	if sizes[1] < trailerSize || sizes[1] > uint64(len(head)) {
		return Sample{}
	}
	// Of all rows, only tombstones are stored without a value.
	return Sample{bytes.Clone(head[:sizes[1]-trailerSize]), sizes[2] == 0}
}
