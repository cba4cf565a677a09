// Package packs keeps large values out of a database's rows, so that merging
// rows never rewrites them. A row holds a Pointer instead, and the value lies
// in the same database under a name that follows the order of commits.
//
// A pack is one table of such values, which ends with a list of them. Each
// flush appends packs, made of the log's drafts where it can, and the Collector
// replaces those that are mostly dead.
//
// Invariants:
//
//   - Packs never overlap each other or any other table, so Pebble never merges them.
//   - A value is stored in the same batch as the row that points to it.
//   - A name's content never changes, and collection changes no pointer.
//   - A value is dead once its row on disk points elsewhere, and stays dead.
package packs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
)

const (
	// Space starts every key of a pack. It must sort after all other spaces, or their tables would span it.
	Space = disk.Apart
	// Least is the size from which a value goes to a pack. It is that of a block, so a read of one costs no other.
	Least = 4 << 10
	// FullPack is the size at which a pack ends.
	FullPack = 16 << 20
)

// shelf is the part of a name that orders values. It is the version of the
// value's commit, with no serial, unless later versions were stored before it,
// as in a restore. The value then goes just behind those.
type shelf struct {
	version wire.Version
	serial  uint32
}

func (s shelf) compare(o shelf) int {
	return cmp.Or(cmp.Compare(s.version, o.version), cmp.Compare(s.serial, o.serial))
}

// shelfSize is the length of a name before its row's key.
const shelfSize = 1 + 8 + 4

// appendName appends the key under which the value of a row is stored. No name
// is the start of another, so a name and one more byte is free for a list.
func (s shelf) appendName(b, row []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, Space), uint64(s.version))
	b = binary.BigEndian.AppendUint32(b, s.serial)
	return append(binary.BigEndian.AppendUint16(b, uint16(len(row))), row...)
}

// splitName is the inverse of appendName. rest is what follows the name.
func splitName(key []byte) (s shelf, row, rest []byte, err error) {
	if len(key) < shelfSize+2 || key[0] != Space {
		return s, nil, nil, malformed("the name of a large value")
	}
	s = shelf{wire.Version(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint32(key[9:])}
	length, rest := int(binary.BigEndian.Uint16(key[shelfSize:])), key[shelfSize+2:]
	if length > len(rest) {
		return s, nil, nil, malformed("the name of a large value")
	}
	return s, rest[:length], rest[length:], nil
}

// pointerKind follows the kinds of wire.Value, as the first byte of a stored row.
const pointerKind = wire.Counter + 1

// Pointer is what a row holds in place of a large value.
type Pointer struct {
	Version  wire.Version
	Size     int
	Deadline wire.Deadline
	shelf    shelf
}

// IsPointer reports whether a stored row holds a Pointer rather than a wire.Value.
func IsPointer(stored []byte) bool {
	return len(stored) > 0 && wire.ValueKind(stored[0])&^wire.HasDeadline == pointerKind
}

// Append encodes p as a stored row.
func (p *Pointer) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(wire.AppendKind(b, pointerKind, p.Deadline), uint64(p.Version)), uint64(p.Size))
	if p.shelf == (shelf{version: p.Version}) {
		return b
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.shelf.version)), uint64(p.shelf.serial))
}

// Decode reads a stored row for which IsPointer holds.
func (p *Pointer) Decode(stored []byte) error {
	d := wire.NewDecoder(stored)
	_, deadline := d.Kind()
	version, size := wire.Version(d.Uvarint()), d.Uvarint()
	*p = Pointer{version, int(size), deadline, shelf{version: version}}
	if d.More() {
		p.shelf = shelf{wire.Version(d.Uvarint()), uint32(d.Uvarint())}
	}
	if d.Err() != nil || d.More() || size > wire.MaxValue {
		return malformed("the pointer to a large value")
	}
	return nil
}

func malformed(what string) error { return fmt.Errorf("%s is malformed: %w", what, disk.ErrCorrupt) }

// item is one value in a pack's list.
type item struct {
	name []byte
	size int
}

// readList returns the values of the pack with these bounds.
func readList(db *disk.DB, first, last []byte) (items []item, err error) {
	err = db.Read(func(r *disk.Reader) error {
		list, err := r.Get(last)
		if err != nil {
			return err
		}
		d := wire.NewDecoder(bytes.Clone(list))
		// Names are much alike, and each comes with its length and a size.
		items = make([]item, 0, len(list)/(len(first)+3)+1)
		for d.More() {
			items = append(items, item{d.Bytes(), int(d.Uvarint())})
		}
		// A collection would drop whatever the list left out.
		if d.Err() != nil || len(items) == 0 || !bytes.Equal(items[0].name, first) {
			return malformed("the list of a pack")
		}
		return nil
	})
	return items, err
}

func listPacks(db *disk.DB) ([]disk.Table, error) { return db.Tables([]byte{Space}, []byte{Space + 1}) }
