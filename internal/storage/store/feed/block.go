package feed

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/squeeze"
	"example.com/catena/internal/storage/store/disk"
)

// Space starts the key of every block. See internal/storage/store/FORMAT.md.
const Space = disk.Apart + 1

// End is past all blocks.
var End = []byte{Space + 1}

const (
	// A block ends once it has fullBlock bytes of records, and a table once its blocks have had fullTable.
	fullBlock = 16 << 10
	fullTable = 16 << 20
	// maxBlock is far above the largest record, whose large values lie elsewhere.
	maxBlock = 64 << 20

	keySize = 1 + 8 + 8 + 8
)

var errMalformed = fmt.Errorf("a block of the change feed is malformed: %w", disk.ErrCorrupt)

// After returns where the blocks with later versions begin.
func After(version wire.Version) []byte {
	return binary.BigEndian.AppendUint64([]byte{Space}, uint64(version)+1)
}

// key returns that of a block with this last record, in a table that has so many bytes of large values up to there.
// So the bounds of the tables give their milestones, and a start reads none of them.
func (m Milestone) key() []byte {
	b := append(make([]byte, 0, keySize), Space)
	for _, n := range [...]uint64{uint64(m.Version), uint64(m.Time), uint64(m.ValueBytes)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

// MilestoneOf returns the milestone of a table with this last key and size.
func MilestoneOf(key []byte, size int64) (Milestone, error) {
	if len(key) != keySize {
		return Milestone{}, errMalformed
	}
	number := binary.BigEndian.Uint64
	return Milestone{Version: wire.Version(number(key[1:])), Time: int64(number(key[9:])), Bytes: size, ValueBytes: int64(number(key[17:]))}, nil
}

// block is some records in a row.
type block struct {
	// after is the version before the first.
	after wire.Version
	// records is a changes.Run that begins there.
	records []byte
}

// The forms in which a block's records are stored.
const (
	asTheyAre = iota
	inS2
)

// packer encodes the blocks of a flush. Trades are mostly IDs, fingerprints and numbers, of which
// S2 saves a fifth for more CPU than all else that the feed does. So it tries only now and then while that is so.
type packer struct{ trials squeeze.Trials }

// A block is worth compressing if that saves this part of it.
const savedOneIn = 3

func (p *packer) append(to []byte, b block) []byte {
	to = binary.AppendUvarint(to, uint64(b.after))
	if !p.trials.Due() {
		return append(append(to, asTheyAre), b.records...)
	}
	to = append(to, inS2)
	to = slices.Grow(to, s2.MaxEncodedLen(len(b.records)))
	size := len(s2.Encode(to[len(to):cap(to)], b.records))
	p.trials.Note(len(b.records)-size >= len(b.records)/savedOneIn)
	return to[:len(to)+size]
}

// decompress reuses the space of b.records.
func (b *block) decompress(stored []byte) (err error) {
	d := wire.NewDecoder(stored)
	b.after = wire.Version(d.Uvarint())
	form := d.Byte()
	if form == asTheyAre {
		b.records = append(b.records[:0], d.Rest()...)
		return nil
	}
	if size, err := s2.DecodedLen(d.Unread()); err != nil || size > maxBlock || form != inS2 {
		return errMalformed
	}
	if b.records, err = s2.Decode(b.records[:cap(b.records)], d.Rest()); err != nil {
		return errMalformed
	}
	return nil
}

// each visits the records until visit returns false. before is the version of the one before.
func (b block) each(visit func(before wire.Version, at changes.Run, body []byte) bool) (more bool, _ error) {
	run := changes.Run{Version: b.after}
	for d := wire.NewDecoder(b.records); d.More(); {
		before := run.Version
		body := run.Next(&d)
		if d.Err() != nil || run.Version <= before {
			return false, errMalformed
		}
		if !visit(before, run, body) {
			return false, nil
		}
	}
	return true, nil
}

// Scan visits a database's pairs from start up to end, until visit returns false or an error.
type Scan = func(start, end []byte, visit func(key, value []byte) (more bool, err error)) error

// Digest passes add each stored record above a floor, in a form that does not depend on its block.
func Digest(scan Scan, floor wire.Version, add func([]byte)) error {
	var (
		b    block
		item []byte
	)
	return scan(After(floor), End, func(_, stored []byte) (bool, error) {
		if err := b.decompress(stored); err != nil {
			return false, err
		}
		return b.each(func(_ wire.Version, at changes.Run, body []byte) bool {
			if at.Version > floor {
				item = new(changes.Run).Append(append(item[:0], 0, Space), at.Version, at.Time, body)
				add(item)
			}
			return true
		})
	})
}

// Join passes set the blocks of adjacent tables, as those of one.
func Join(scan Scan, tables []disk.Table, set func(key, value []byte) error) error {
	var earlier int64
	for _, t := range tables {
		var m Milestone
		err := scan(t.First, wire.After(t.Last), func(key, stored []byte) (_ bool, err error) {
			if m, err = MilestoneOf(key, 0); err != nil {
				return false, err
			}
			m.ValueBytes += earlier
			return true, set(m.key(), stored)
		})
		if earlier = m.ValueBytes; err != nil {
			return err
		}
	}
	return nil
}
