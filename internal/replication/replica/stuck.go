package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
)

// A replica can hold its chain up while its node looks well. The node finds that out by itself, since
// the other members cannot tell who is to blame. It counts ticks, so a pause of the process is no such case.

// A replica that has committed entries and applies none is stuck, whatever the cause. It is reported after
// stuckAfter ticks, or after stuckAfterIfStarved if the tables are full: under a heavy load a flush may wait for a merge.
const (
	stuckAfter          = 20
	stuckAfterIfStarved = 300
)

// progress tells whether a replica is getting on.
type progress struct {
	// idleTicks is raised by the node's ticks, and reset by the replica's.
	idleTicks atomic.Int64
	// starved says that the node's tables were full, or its replays took turns, at one of those ticks.
	starved atomic.Bool
	// applied is as of the replica's last tick.
	applied cluster.Seq
}

func (r *replica) noteProgress() {
	var p chain.Progress
	if r.serving() {
		p = r.chain.Progress()
	}
	if p.Applied == p.Commit || p.Applied != r.progress.applied {
		r.progress.idleTicks.Store(0)
		r.progress.starved.Store(false)
	} else if r.set.Stores.Starved() || r.chain.Replaying() && r.set.shelves.members.awaited() {
		r.progress.starved.Store(true)
	}
	r.progress.applied = p.Applied
}

// Stuck lists the replicas that have made no progress for a while. It waits for none of them.
func (s *Set) Stuck() (stuck []cluster.StuckReplica) {
	for _, r := range s.all() {
		limit := int64(stuckAfter)
		if r.progress.starved.Load() {
			limit = stuckAfterIfStarved
		}
		if ticks := r.progress.idleTicks.Load(); ticks >= limit && r.hasCopy.Load() {
			stuck = append(stuck, cluster.StuckReplica{Shard: r.shard, For: time.Duration(ticks) * cluster.Tick})
		}
	}
	slices.SortFunc(stuck, func(a, b cluster.StuckReplica) int { return cmp.Compare(a.Shard, b.Shard) })
	return stuck
}
