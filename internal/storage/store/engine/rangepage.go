package engine

import (
	"bytes"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

const (
	// passedInMovePage is how many times as much it may look at, where each pair counts for pairWork more than its size.
	passedInMovePage, pairWork = 8, 32
	// Rows lie by name, so a scan meets all partitions. After so many rows of one that it does not want, it seeks past the rest.
	rowsWorthASeek = 8
)

// KeySpan is the stored keys from start up to end.
type KeySpan struct{ start, end []byte }

// SpanOf returns all the keys of these spaces and of those between them.
func SpanOf(first, last rows.Space) KeySpan {
	return KeySpan{[]byte{byte(first)}, []byte{byte(last) + 1}}
}

// RangePage belongs to a worker until it is done.
type RangePage struct {
	// Base is the last flush that it surely has.
	Base    FlushCount
	Void    record.VoidIDs
	Changes []byte
	Left    []KeySpan
	Done    atomic.Bool
}

// ReadRangePage has a worker fill the page with about size bytes of the ranges' rows, or of the changes that erase them.
func (d *Database) ReadRangePage(p *RangePage, ranges []cluster.HashRange, erasing bool, size int) {
	d.workForOwner(Upkeep, &p.Done, func() error {
		reading := pageReader{RangePage: p, db: d, ranges: ranges, erasing: erasing, size: size}
		if err := d.backing.read(reading.read); err != nil {
			return err
		}
		return d.backing.movePace(d.ctx)(reading.work)
	})
}

type pageReader struct {
	*RangePage
	db      *Database
	ranges  []cluster.HashRange
	erasing bool
	// size is the bytes of changes after which the page ends.
	size, work int
	// unwanted is the partition of the last rows, if the page passed over them, and passed counts those.
	unwanted []byte
	passed   int
}

func (p *pageReader) full() bool {
	return len(p.Changes) >= p.size || p.work >= passedInMovePage*p.size
}

func (p *pageReader) wants(partition []byte) bool {
	h := cluster.HashOfBytes(partition)
	return slices.ContainsFunc(p.ranges, func(r cluster.HashRange) bool { return r.Has(h) })
}

func (p *pageReader) read(r Reader) error {
	for len(p.Left) > 0 && !p.full() {
		var next []byte
		err := r.Scan(p.Left[0].start, p.Left[0].end, func(key, stored []byte) (_ bool, err error) {
			if p.full() {
				next = bytes.Clone(key)
			} else if p.work += len(key) + len(stored) + pairWork; rows.Space(key[0]) >= record.SpaceStray {
				err = p.takeIDs(key, stored)
			} else {
				next, err = p.takeRow(key, stored)
			}
			return next == nil, err
		})
		if err != nil {
			return err
		}
		if p.Left[0].start = next; next == nil {
			p.Left = p.Left[1:]
		}
	}
	return nil
}

func (p *pageReader) takeIDs(key, stored []byte) error {
	_, err := record.EachExpiringID(key, stored, 0, func(id *ids.Record) (bool, error) {
		if p.wants(id.Partition) && !p.Void.Has(key, id.Partition) {
			p.Changes = (&record.MovedChange{Space: record.SpaceTimely, Partition: id.Partition, Name: id.ID, Value: wire.Value{Kind: wire.Bytes, Bytes: id.Verdict}}).Append(p.Changes)
		}
		return true, nil
	})
	return err
}

// takeRow returns the key at which to go on, or nil for the next.
func (p *pageReader) takeRow(key, stored []byte) (next []byte, err error) {
	c := record.MovedChange{Space: rows.Space(key[0])}
	var ok bool
	if c.Partition, c.Name, ok = rows.SplitStored(key); !ok {
		return nil, record.Corrupt("a stored row")
	}
	switch {
	case bytes.Equal(c.Partition, p.unwanted):
		if p.passed++; p.passed < rowsWorthASeek {
			return nil, nil
		}
	case !p.wants(c.Partition):
		p.unwanted, p.passed = append(p.unwanted[:0], c.Partition...), 1
		return nil, nil
	case !p.erasing:
		// A large value that has been collected has been replaced.
		return nil, ReadRow(p.db.Disk, key, stored, true, func(v wire.Value, replaced bool) {
			if c.Value = v; !replaced {
				p.Changes, p.work = c.Append(p.Changes), p.work+len(v.Bytes)
			}
		})
	case c.Space == record.SpaceNamed:
		p.Changes = c.Append(p.Changes)
		return nil, nil
	default:
		p.Changes = (&record.MovedChange{Space: record.SpacePrefixes, Partition: c.Partition}).Append(p.Changes)
	}
	p.work += rowsWorthASeek * rowsWorthASeek * pairWork
	return wire.PrefixEnd(key[:len(key)-len(c.Name)]), nil
}
