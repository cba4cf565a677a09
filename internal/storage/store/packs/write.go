package packs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"example.com/catena/internal/base/memory/recycle"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/disk/blocks"
)

// Content gives a value's bytes when they are wanted. It may put them in buffer, which it may grow.
type Content func(buffer *[]byte) []byte

// Writer adds the large values of one batch after another to a database. A copy from before a failed batch may try it again.
type Writer struct {
	// last is the highest shelf of the batches before this one.
	last    shelf
	pending []pending
	latest  *Latest
	// added and gone are the batch's changes to latest. Its rows before the position passed are below the last that was given to Drop.
	added  []shelved
	gone   []int
	passed int
}

// pending is a value that a batch is to store.
type pending struct {
	item
	read func(buffer *[]byte) ([]byte, error)
	// drafted is where the draft that is being considered has it, or zero.
	drafted blocks.Place
}

// space is about what the value takes in a pack, whose block, index and list each have its name.
func (p *pending) space() int64 { return int64(p.size + 3*len(p.name)) }

// NewWriter continues behind the packs that db has.
func NewWriter(db *disk.DB, latest *Latest) (Writer, error) {
	w := Writer{latest: latest}
	tables, err := listPacks(db)
	if err == nil && len(tables) > 0 {
		w.last, _, _, err = splitName(tables[len(tables)-1].Last)
	}
	return w, err
}

// Add takes the value of the row with this stored key, and returns what the row must hold. Write must follow, in the same batch.
func (w *Writer) Add(row []byte, version wire.Version, size int, content Content) Pointer {
	p := Pointer{Version: version, Size: size, shelf: shelf{version: version}}
	if version <= w.last.version {
		p.shelf = shelf{w.last.version, w.last.serial + 1}
	}
	read := func(buffer *[]byte) ([]byte, error) { return content(buffer), nil }
	name := p.shelf.appendName(nil, row)
	w.pending = append(w.pending, pending{item: item{name, size}, read: read})
	w.added = append(w.added, shelved{name[len(name)-len(row):], p.shelf})
	return p
}

// Keep takes a value that is to be stored whether or not its row still has it, under the key that Name gives.
func (w *Writer) Keep(name []byte, size int, content func(buffer *[]byte) []byte) {
	if s, _, _, err := splitName(name); err == nil && s.version > w.last.version {
		w.pending = append(w.pending, pending{item: item{name, size}, read: func(buffer *[]byte) ([]byte, error) { return content(buffer), nil }})
	}
}

// Drop says that the batch deletes a row, or gives it a small value. Rows come in rising order.
func (w *Writer) Drop(row []byte) {
	for rows := w.latest.rows.Load(); w.passed < len(rows.ends); w.passed++ {
		switch bytes.Compare(rows.row(w.passed), row) {
		case 0:
			w.gone = append(w.gone, w.passed)
		case 1:
			return
		}
	}
}

// DropPrefixes says that the batch deletes the rows that earlier batches wrote under these.
func (w *Writer) DropPrefixes(prefixes [][]byte) {
	rows := w.latest.rows.Load()
	for _, prefix := range prefixes {
		for i, _ := rows.find(prefix); i < len(rows.ends) && bytes.HasPrefix(rows.row(i), prefix); i++ {
			w.gone = append(w.gone, i)
		}
	}
}

// Stored says that the batch is durable, and that every reader sees it.
func (w *Writer) Stored() {
	w.latest.enter(w.added, w.gone)
	w.added, w.gone, w.passed = nil, nil, 0
}

// Write stores the values that were added, and returns their number and size. drafts are oldest first.
func (w *Writer) Write(batch *disk.Batch, drafts []Draft) (count int, size int64, err error) {
	values := w.pending
	if w.pending = nil; len(values) == 0 {
		return 0, 0, nil
	}
	slices.SortFunc(values, func(a, b pending) int { return bytes.Compare(a.name, b.name) })
	values = slices.CompactFunc(values, func(a, b pending) bool { return bytes.Equal(a.name, b.name) })
	if w.last, _, _, err = splitName(values[len(values)-1].name); err != nil {
		return 0, 0, err
	}
	rest := values
	for i := range drafts {
		n := drafts[i].locate(rest)
		if err := drafts[i].finish(batch, rest[:n]); err != nil {
			return 0, 0, err
		}
		rest = rest[n:]
	}
	all, _ := sizes(values)
	return len(values), all, writePacks(batch, rest)
}

// locate notes where the draft has each of the values, and returns how many there are up to the last of those.
func (d *Draft) locate(values []pending) (n int) {
	for _, v := range d.Values {
		i, found := slices.BinarySearchFunc(values, v.Name, func(p pending, name []byte) int { return bytes.Compare(p.name, name) })
		if found {
			values[i].drafted, n = v.Place, max(n, i+1)
		}
	}
	return n
}

// finish makes the draft a pack of the values, by adding those that it lacks.
// If it would then be mostly other bytes than those that it saves, they all go to new packs.
func (d *Draft) finish(batch *disk.Batch, values []pending) error {
	if all, drafted := sizes(values); 2*drafted >= int64(d.Size)+all-drafted {
		err := batch.ContinueApart(d.Path, d.Size, func(f *disk.ApartFile) error { return fill(f, values) })
		if !errors.Is(err, disk.ErrNoLink) {
			return err
		}
	}
	for i := range values {
		values[i].drafted = blocks.Place{}
	}
	return writePacks(batch, values)
}

func sizes(values []pending) (all, drafted int64) {
	for _, v := range values {
		if all += int64(v.size); v.drafted.Size > 0 {
			drafted += int64(v.size)
		}
	}
	return all, drafted
}

// writePacks writes values, which are in the order of their names, as a series of new packs.
func writePacks(batch *disk.Batch, values []pending) error {
	for len(values) > 0 {
		n, size, room := 1, values[0].size, batch.FileRoom()-values[0].space()
		for ; n < len(values) && size+values[n].size <= FullPack && values[n].space() <= room; n++ {
			size, room = size+values[n].size, room-values[n].space()
		}
		if err := batch.WriteApart(int64(size), func(f *disk.ApartFile) error { return fill(f, values[:n]) }); err != nil {
			return err
		}
		values = values[n:]
	}
	return nil
}

var valueRooms recycle.Lists[byte]

// fill gives a pack its values, and then their list. That has the last key, where a reader of the table's bounds finds it.
func fill(f *disk.ApartFile, values []pending) error {
	var list []byte
	buffer := valueRooms.Take()
	defer func() { valueRooms.Give(buffer) }()
	for _, v := range values {
		list = binary.AppendUvarint(wire.AppendBytes(list, v.name), uint64(v.size))
		if v.drafted.Size > 0 {
			f.Keep(v.name, v.drafted)
			continue
		}
		content, err := v.read(&buffer)
		if err != nil {
			return err
		}
		if err := f.Set(v.name, content); err != nil {
			return err
		}
	}
	return f.Set(listKey(values[len(values)-1].name), list)
}

func listKey(lastName []byte) []byte { return append(slices.Clone(lastName), 0) }
