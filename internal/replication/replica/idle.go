package replica

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// longestUnflushed bounds how long an applied entry stays out of the database.
// Until then the log must keep it, and what it deleted keeps its room on disk.
// On a full disk, writes are waiting for that room.
const (
	longestUnflushed       = 40 * time.Second
	longestUnflushedIfFull = 2 * time.Second
)

// tendStore does at each tick what a busy shard's writes would bring about.
func (r *replica) tendStore(now time.Duration) {
	if r.store == nil {
		return
	}
	r.makeWayOutside()
	longest := longestUnflushed
	if r.set.Space.Disk().State >= cluster.DiskFull {
		longest = longestUnflushedIfFull
	}
	if r.store.Applied() == r.absorbed {
		r.unflushedSince = now
	} else if now-r.unflushedSince >= longest {
		r.unflushedSince = now
		r.store.Flush()
	}
	stage := r.store.Origin().Stage
	inUse := stage == record.Used || stage == record.Restored || stage == record.Empty && (r.awaitsOtherHeads() || r.store.HasFeed())
	// Repeated letters would otherwise add entries to a slow chain faster than it commits them.
	r.writes.ticked = inUse && len(r.writes.proposed) < eagerEntries
}

// AllWhole reports whether every shard of which the node has a copy has a whole chain.
func (s *Set) AllWhole() bool {
	for _, r := range s.all() {
		if r.hasCopy.Load() && !r.whole.Load() {
			return false
		}
	}
	return true
}
