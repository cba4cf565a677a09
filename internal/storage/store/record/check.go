package record

import (
	"bytes"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/ids"
)

// Check is the job that follows a Loss: what it needs to know of its shard, and what it has found so far.
type Check struct {
	// Due says that there is a job. Open says that it may run, since the shard takes its calls and knows its ranges.
	Due, Open bool
	// Refillable says that the shard is empty, and no call has needed it yet. It would take no backup once it has a trace.
	Refillable bool

	Shard  cluster.ShardID
	Owners cluster.Owners
	Lost   Loss
	// Time is the shard's.
	Time ids.Millis

	// edge is past every expiring ID that the job has skipped.
	edge ids.Millis
}

// Since returns the time from which the job must read the parts.
func (c *Check) Since() ids.Millis { return max(c.Lost.Since, WholeHistory) }

// Homes returns the partitions whose commits the job must learn of.
func (c *Check) Homes() *changes.Homes {
	return &changes.Homes{Ranges: c.Owners.RangesOf(c.Shard, cluster.AllHashes), Before: int64(c.Lost.Before + ids.MostAhead)}
}

// IsOfLevel2 reports whether that level has noted the loss. The shard then stays unsure, whatever the job finds.
func (c *Check) IsOfLevel2() bool { return c.Lost.Since == 0 }

// PartIn returns the part in a record of the feed, if that may be of a commit which the shard has lost. It points into the record.
func (c *Check) PartIn(r *changes.Record) (GuestPart, bool) {
	if len(r.Joint.Partitions) == 0 || len(r.Changes) == 0 {
		return GuestPart{}, false
	}
	p := GuestPart{Home: r.Joint.Partitions[0], Guest: r.Partition, ID: r.ID, Named: r.Named, Arrived: ids.Millis(r.Time - r.Joint.Waited), Applied: ids.Millis(r.Time)}
	// A loss from level 2 may be long past, and its check must not take up all the commits since.
	later := c.IsOfLevel2() && p.Arrived > c.Lost.Before+ids.RemnantLife
	return p, !bytes.Equal(p.Home, p.Guest) && p.Applied >= c.Since() && !later && c.Owners.Locate(cluster.HashOfBytes(p.Home)) == c.Shard
}

// Skip reports whether a part needs no adoption, since its ID has long expired by the shard's time and by a clock.
// The End then takes the shard's edge past the ID, so the call never runs again even if both are wrong.
func (c *Check) Skip(p *GuestPart, clock time.Time, window time.Duration) bool {
	if p.Named || tombstoneEnd(ids.TimeOf(p.ID), window) > min(c.Time, ClockAt(clock)) {
		return false
	}
	c.edge = max(c.edge, ids.TimeOf(p.ID)+1)
	return true
}

// End returns the record for a job that has adopted or skipped every part. gap says that some shard has lacked parts.
func (c *Check) End(gap bool) *EndOfCheck {
	return &EndOfCheck{Lost: c.Lost, Gap: gap || c.IsOfLevel2(), Edge: c.edge}
}

// EndOfCheck is never logged itself. A head refuses it if the shard has had another loss meanwhile.
type EndOfCheck struct {
	RaiseEarliest
	Lost Loss
	Gap  bool
	Edge ids.Millis
}
