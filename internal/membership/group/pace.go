package group

import (
	"time"

	"go.etcd.io/raft/v3"
)

// An election costs more than waiting for a leader that is only starved: all nodes greet the
// new one at once, and it knows nothing of their delays. So Raft's time-out follows the gaps
// between the messages that a member gets, as the detector's do. Only a gap that
// ends under the same leader counts, so a failure slows no later election down.
const (
	// gapMargin is how many times the longest gap a member waits.
	gapMargin = 4
	// gapMemory is the time in which a gap fades to nothing.
	gapMemory = time.Minute
)

// gaps is guarded by the group's mutex.
type gaps struct {
	// term is that in which a message last came while there was a leader.
	term    uint64
	heardAt time.Time

	longest   time.Duration
	longestAt time.Time
}

func (g *gaps) hear(now time.Time, term uint64) {
	if gap := min(now.Sub(g.heardAt), electionTicks*slowestTick); term == g.term && gap > g.left(now) {
		g.longest, g.longestAt = gap, now
	}
	g.term, g.heardAt = term, now
}

func (g *gaps) left(now time.Time) time.Duration {
	return time.Duration(float64(g.longest) * max(1-float64(now.Sub(g.longestAt))/float64(gapMemory), 0))
}

// nextTickLocked returns the time until Raft's next tick.
func (g *Group) nextTickLocked() time.Duration {
	if g.ended != 0 {
		return g.vacantTickLocked()
	}
	return max(g.tick, time.Duration(g.leastTick.Load()), ElectionTimeout(gapMargin*g.gaps.left(time.Now()))/electionTicks)
}

// untilTickLocked is nextTickLocked until the leader has been silent for the whole time-out. Further ticks only keep the
// candidates apart and space their attempts out, so they begin short. They grow again, since an election may need as long.
func (g *Group) untilTickLocked() time.Duration {
	next := g.nextTickLocked()
	if g.node.BasicStatus().RaftState == raft.StateLeader {
		return next
	}
	left := electionTicks*next - time.Since(g.gaps.heardAt)
	return min(next, max(g.tick, left, -left/electionTicks))
}
