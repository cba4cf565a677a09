package packs

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/disk"
)

// Content gives a value's bytes when they are wanted. It may put them in buffer, which it may grow.
type Content func(buffer *[]byte) []byte

// Writer adds the large values of one batch after another to a database. A copy from before a failed batch may try it again.
type Writer struct {
	// last is the highest shelf of the batches before this one.
	last    shelf
	pending []pending
}

type pending struct {
	name    []byte
	content Content
}

// NewWriter continues behind the packs that db has.
func NewWriter(db *disk.DB) (Writer, error) {
	var w Writer
	tables, err := listPacks(db)
	if err == nil && len(tables) > 0 {
		w.last, _, _, err = splitName(tables[len(tables)-1].Last)
	}
	return w, err
}

// Add takes the value of the row with this stored key, and returns what the row must hold. Write must follow, in the same batch.
func (w *Writer) Add(row []byte, version wire.Version, size int, content Content) Pointer {
	p := Pointer{version, size, shelf{version: version}}
	if version <= w.last.version {
		p.shelf = shelf{w.last.version, w.last.serial + 1}
	}
	w.pending = append(w.pending, pending{p.shelf.appendName(nil, row), content})
	return p
}

// Write ends the batch's file, and writes the values that were added. It returns their number and size.
func (w *Writer) Write(batch *disk.Batch) (count int, size int64, err error) {
	values := w.pending
	if w.pending = nil; len(values) == 0 {
		return 0, 0, nil
	}
	slices.SortFunc(values, func(a, b pending) int { return bytes.Compare(a.name, b.name) })
	if w.last, _, _, err = splitName(values[len(values)-1].name); err != nil {
		return 0, 0, err
	}
	if err := batch.EndFile(); err != nil {
		return 0, 0, err
	}
	var buffer []byte
	b := builder{batch: batch}
	for _, v := range values {
		value := v.content(&buffer)
		size += int64(len(value))
		if err := b.add(v.name, value); err != nil {
			return 0, 0, err
		}
	}
	return len(values), size, b.endPack()
}
