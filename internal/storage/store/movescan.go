package store

import (
	"bytes"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

const (
	// passedInMovePage is how many times as much it may look at, where each pair counts for pairWork more than its size.
	passedInMovePage, pairWork = 8, 32
	// Rows lie by name, so a scan meets all partitions. After so many rows of one that it does not want, it seeks past the rest.
	rowsWorthASeek = 8
)

// usualMovePage is the bytes of changes after which a page ends. A target applies so many small rows in about a millisecond.
const usualMovePage = 128 << 10

// movePage is smaller where the slices of calls are.
func (e *Env) movePage() int { return max(usualMovePage*e.slice/sliceWork, 2) }

// rangeScan reads the stored rows of some ranges from the live database, a page at a time. It keeps no checkpoint.
type rangeScan struct {
	ranges []cluster.HashRange
	// erasing asks for changes that delete the rows, and not for the rows.
	erasing bool
	// after is an entry that must be on disk before the first page.
	after      cluster.Seq
	flushAsked bool
	// left has the keys that no page has covered yet.
	left []keySpan
	page *rangePage
}

type keySpan struct{ start, end []byte }

func spanOf(first, last rows.Space) keySpan {
	return keySpan{[]byte{byte(first)}, []byte{byte(last) + 1}}
}

// rangePage belongs to a worker until it is done.
type rangePage struct {
	// base is the last flush that it surely has.
	base    flushCount
	void    voidIDs
	changes []byte
	left    []keySpan
	done    atomic.Bool
}

// newScan finds all that the head has executed so far. Expiring IDs come first, since those that a flush adds meanwhile are sent twice.
func (x *execution) newScan(ranges []cluster.HashRange, erasing bool) *rangeScan {
	c := &rangeScan{ranges: ranges, erasing: erasing, after: x.now.At.Seq - 1, left: []keySpan{spanOf(rows.Data, rows.Data), spanOf(spaceNamed, spaceNamed)}}
	if x.payload != nil {
		c.after++
	}
	if !erasing {
		c.left = slices.Insert(c.left, 0, spanOf(spaceStray, spaceTimely))
	}
	return c
}

func (c *rangeScan) finished() bool { return len(c.left) == 0 }

// scanIsDue reports whether takePage has something to do.
func (s *Shard) scanIsDue(c *rangeScan) bool {
	switch {
	case c.page != nil:
		return c.page.done.Load() && (s.latches.deferred == 0 || !s.latches.draining)
	case s.durable.Seq < c.after:
		return c.after <= s.applied.position.Seq && !c.flushAsked
	}
	return !c.finished()
}

// takePage returns the changes of a page, or else has one read. Memory then has all that the disk has lacked at the read.
func (s *Shard) takePage(c *rangeScan) (changes []byte) {
	switch p := c.page; {
	case !s.scanIsDue(c):
	case s.durable.Seq < c.after:
		c.flushAsked = true
		s.Flush()
	case p == nil || p.base < s.released:
		c.page = &rangePage{base: s.flushed, void: s.applied.voidIDs(), left: slices.Clone(c.left)}
		s.database().readRangePage(c.page, c.ranges, c.erasing, s.env.movePage())
	case s.mayFreeze():
		c.left, c.page = p.left, nil
		return p.changes
	}
	return nil
}

// isOutdated reports whether the head has changed a row since a page has read it. No changes may be deferred.
func (s *Shard) isOutdated(c *movedChange) bool {
	if c.space == spaceTimely {
		return false
	}
	k, newest := c.key(), c.value
	if executed := s.overlay.get(&k); executed != nil {
		newest = *executed
	} else if !s.rows.Get(&k, c.space == spaceNamed, &newest) && s.rows.Hides(&k, c.value.Version) {
		return true
	}
	if c.space == spaceNamed {
		// A refusal has no version, and its ID may have been forgotten and used again.
		return newest.Kind == wire.Missing || newest.Version != c.value.Version || newest.Deadline != c.value.Deadline || !bytes.Equal(newest.Bytes, c.value.Bytes)
	}
	_, hidden := s.overlay.hiding(c.partition, c.name, c.value.Version)
	return newest.Kind == wire.Missing || newest.Version != c.value.Version || hidden
}

func (d *database) readRangePage(p *rangePage, ranges []cluster.HashRange, erasing bool, size int) {
	d.workForOwner(Upkeep, &p.done, func() error {
		reading := pageReader{rangePage: p, db: d, ranges: ranges, erasing: erasing, size: size}
		if err := d.backing.read(reading.read); err != nil {
			return err
		}
		return d.backing.movePace(d.ctx)(reading.work)
	})
}

type pageReader struct {
	*rangePage
	db      *database
	ranges  []cluster.HashRange
	erasing bool
	// size is the bytes of changes after which the page ends.
	size, work int
	// unwanted is the partition of the last rows, if the page passed over them, and passed counts those.
	unwanted []byte
	passed   int
}

func (p *pageReader) full() bool {
	return len(p.changes) >= p.size || p.work >= passedInMovePage*p.size
}

func (p *pageReader) wants(partition []byte) bool {
	h := cluster.HashOfBytes(partition)
	return slices.ContainsFunc(p.ranges, func(r cluster.HashRange) bool { return r.Has(h) })
}

func (p *pageReader) read(r reader) error {
	for len(p.left) > 0 && !p.full() {
		var next []byte
		err := r.Scan(p.left[0].start, p.left[0].end, func(key, stored []byte) (_ bool, err error) {
			if p.full() {
				next = bytes.Clone(key)
			} else if p.work += len(key) + len(stored) + pairWork; rows.Space(key[0]) >= spaceStray {
				err = p.takeIDs(key, stored)
			} else {
				next, err = p.takeRow(key, stored)
			}
			return next == nil, err
		})
		if err != nil {
			return err
		}
		if p.left[0].start = next; next == nil {
			p.left = p.left[1:]
		}
	}
	return nil
}

func (p *pageReader) takeIDs(key, stored []byte) error {
	_, err := eachExpiringID(key, stored, 0, func(id *ids.Record) (bool, error) {
		if p.wants(id.Partition) && !p.void.has(key, id.Partition) {
			p.changes = (&movedChange{spaceTimely, id.Partition, id.ID, wire.Value{Kind: wire.Bytes, Bytes: id.Verdict}}).append(p.changes)
		}
		return true, nil
	})
	return err
}

// takeRow returns the key at which to go on, or nil for the next.
func (p *pageReader) takeRow(key, stored []byte) (next []byte, err error) {
	c := movedChange{space: rows.Space(key[0])}
	var ok bool
	if c.partition, c.name, ok = rows.SplitStored(key); !ok {
		return nil, corrupt("a stored row")
	}
	switch {
	case bytes.Equal(c.partition, p.unwanted):
		if p.passed++; p.passed < rowsWorthASeek {
			return nil, nil
		}
	case !p.wants(c.partition):
		p.unwanted, p.passed = append(p.unwanted[:0], c.partition...), 1
		return nil, nil
	case !p.erasing:
		// A large value that has been collected has been replaced.
		return nil, readRow(p.db.disk, key, stored, true, func(v wire.Value, replaced bool) {
			if c.value = v; !replaced {
				p.changes, p.work = c.append(p.changes), p.work+len(v.Bytes)
			}
		})
	case c.space == spaceNamed:
		p.changes = c.append(p.changes)
		return nil, nil
	default:
		p.changes = (&movedChange{space: spacePrefixes, partition: c.partition}).append(p.changes)
	}
	p.work += rowsWorthASeek * rowsWorthASeek * pairWork
	return wire.PrefixEnd(key[:len(key)-len(c.name)]), nil
}
