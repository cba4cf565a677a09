package group

import (
	"errors"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
)

// Raft's time-out is long for the sake of a leader that is only starved. One whose port is closed is not, so a follower
// that misses its leader sends it empty batches, and hurries if they are refused. A mistake costs a pre-vote, which the others ignore.

const (
	missedAfterTicks = 2
	// haste is how many times quicker the ticks are until the member has campaigned once.
	haste = 4
)

func (g *Group) followsLocked(id uint64) bool {
	return id != raft.None && g.node.BasicStatus().Lead == id
}

func (g *Group) missesLocked(id uint64) bool {
	return g.followsLocked(id) && g.ended != id && time.Since(g.gaps.heardAt) > missedAfterTicks*g.nextTickLocked()
}

// noteDeliveryLocked takes the outcome of a batch to a member.
func (g *Group) noteDeliveryLocked(id uint64, err error) {
	if errors.Is(err, syscall.ECONNREFUSED) && g.missesLocked(id) {
		g.ended = id
	}
}

// vacantTickLocked is the tick while g.ended is set.
func (g *Group) vacantTickLocked() time.Duration {
	if g.followsLocked(g.ended) {
		return g.tick / haste
	}
	return g.tick
}
