package store

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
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
	left []engine.KeySpan
	page *engine.RangePage
}

// newScan finds all that the head has executed so far. Expiring IDs come first, since those that a flush adds meanwhile are sent twice.
func (x *moveExecution) newScan(ranges []cluster.HashRange, erasing bool) *rangeScan {
	c := &rangeScan{ranges: ranges, erasing: erasing, after: x.now.At.Seq - 1, left: []engine.KeySpan{engine.SpanOf(rows.Data, rows.Data), engine.SpanOf(record.SpaceNamed, record.SpaceNamed)}}
	if x.payload != nil {
		c.after++
	}
	if !erasing {
		c.left = slices.Insert(c.left, 0, engine.SpanOf(record.SpaceStray, record.SpaceTimely))
	}
	return c
}

func (c *rangeScan) finished() bool { return len(c.left) == 0 }

// scanIsDue reports whether takePage has something to do.
func (v *mover) scanIsDue(c *rangeScan) bool {
	switch {
	case c.page != nil:
		return c.page.Done.Load() && (v.shard.latches.deferred == 0 || !v.shard.latches.draining)
	case v.shard.durable.Seq < c.after:
		return c.after <= v.shard.applied.Position.Seq && !c.flushAsked
	}
	return !c.finished()
}

// takePage returns the changes of a page, or else has one read. Memory then has all that the disk has lacked at the read.
func (v *mover) takePage(c *rangeScan) (changes []byte) {
	switch p := c.page; {
	case !v.scanIsDue(c):
	case v.shard.durable.Seq < c.after:
		c.flushAsked = true
		v.shard.Flush()
	case p == nil || p.Base < v.shard.released:
		c.page = &engine.RangePage{Base: v.shard.flushed, Void: v.shard.applied.VoidIDs(), Left: slices.Clone(c.left)}
		v.shard.Database().ReadRangePage(c.page, c.ranges, c.erasing, v.shard.env.movePage())
	case v.shard.latches.mayFreeze():
		c.left, c.page = p.Left, nil
		return p.Changes
	}
	return nil
}

// isOutdated reports whether the head has changed a row since a page has read it. No changes may be deferred.
func (v *mover) isOutdated(c *record.MovedChange) bool {
	if c.Space == record.SpaceTimely {
		return false
	}
	k, newest := c.Key(), c.Value
	if executed := v.shard.overlay.Get(&k); executed != nil {
		newest = *executed
	} else if !v.shard.rows.Get(&k, c.Space == record.SpaceNamed, &newest) && v.shard.rows.Hides(&k, c.Value.Version) {
		return true
	}
	if c.Space == record.SpaceNamed {
		// A refusal has no version, and its ID may have been forgotten and used again.
		return newest.Kind == wire.Missing || newest.Version != c.Value.Version || newest.Deadline != c.Value.Deadline || !bytes.Equal(newest.Bytes, c.Value.Bytes)
	}
	_, hidden := v.shard.overlay.Hiding(c.Partition, c.Name, c.Value.Version)
	return newest.Kind == wire.Missing || newest.Version != c.Value.Version || hidden
}
