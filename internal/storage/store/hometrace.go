package store

import (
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

// readTrace answers a wire.KindReadTrace.
func (x *callExecution) readTrace(r *request) error {
	row, err := x.view.namedRow(r.Name)
	x.reply = record.TraceAnswer(&row, x.shardTime()).Append(x.reply[:0])
	return err
}
