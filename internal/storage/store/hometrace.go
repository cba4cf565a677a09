package store

import (
	"bytes"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// A home that has lost a commit adopts the trace that a guest has of it. That is a row like any other
// trace, so moves, backups, standbys, copies and exports carry it. An expiring ID gets a marker.

// MayBeLost is the message for a call whose outcome went in a forced recovery.
const MayBeLost = "a forced recovery may have lost this ID's outcome, and this call will not run; `catena half-applied` names the parts that were kept"

// Unsure is that for a call which may be from before a loss whose check had a gap.
const Unsure = "a forced recovery may have lost this ID's outcome, and too few parts were kept to tell; this call will not run from now on"

// HasMarker is MayBeLost for an expiring ID.
const HasMarker = "this ID had an outcome, or had expired, before its partition was recovered, copied or imported, and never runs again"

func (x *callExecution) traceAt(name []byte) (ids.Trace, error) {
	row, err := x.view.namedRow(name)
	return record.TraceIn(&row), err
}

// readTrace answers a wire.KindReadTrace.
func (x *callExecution) readTrace(r *request) error {
	trace, err := x.traceAt(r.Name)
	x.reply = (&wire.Outcome{Status: wire.Applied, Counters: []int64{int64(trace.Began), int64(trace.End)}}).Append(x.reply[:0])
	return err
}

// PartIn returns the part in a record of the feed, if that may be of a commit which the shard has lost. It points into the record.
func (c *Check) PartIn(r *changes.Record) (record.GuestPart, bool) {
	if len(r.Joint.Partitions) == 0 || len(r.Changes) == 0 {
		return record.GuestPart{}, false
	}
	p := record.GuestPart{Home: r.Joint.Partitions[0], Guest: r.Partition, ID: r.ID, Named: r.Named, Arrived: ids.Millis(r.Time - r.Joint.Waited), Applied: ids.Millis(r.Time)}
	// A loss from level 2 may be long past, and its check must not take up all the commits since.
	later := c.lost.Since == 0 && p.Arrived > c.lost.Before+ids.RemnantLife
	return p, !bytes.Equal(p.Home, p.Guest) && p.Applied >= c.Since() && !later && c.owners.Locate(cluster.HashOfBytes(p.Home)) == c.shard
}
