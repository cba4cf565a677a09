package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/membership/state"
)

// A grace period must outlast the leader that began it, and the members' clocks need not agree. So it
// runs on the service's own clock, which adds up the time of all leaderships, their pauses included. Every Change carries
// that clock, and while a grace period runs there is one in each Options.Patience.

// noteAbsences follows the other decisions about s, so that it adds no Change to a failover.
func (j *placer) noteAbsences(s *shard) {
	members := s.record.Config.Members
	if len(members) == 0 {
		return
	}
	var away []state.Absence
	for _, n := range s.home {
		a, known := s.record.AbsenceOf(n.Node)
		if !known {
			a = state.Absence{Node: n.Node, Since: j.clock}
		}
		if !isFull(members, n.Node) || known && j.detector.Chronic(n.health) {
			away = append(away, a)
		}
	}
	if !slices.Equal(away, s.record.Away) {
		j.edit(s, func(r *state.ShardRecord) { r.Away = away })
	}
}

// graceLeft returns how much longer s waits for its home node n, which is not a full member.
func (j *placer) graceLeft(s *shard, n *node) time.Duration {
	if a, known := s.record.AbsenceOf(n.Node); known {
		return max(a.Since+j.options.StandInGrace-j.clock, 0)
	}
	return j.options.StandInGrace
}

// waitOut reports whether the grace period of n is still running, and if so keeps the service's clock going.
func (j *placer) waitOut(s *shard, n *node) bool {
	left, step := j.graceLeft(s, n), j.options.Patience
	if left == 0 {
		return false
	}
	j.clockDue = j.clockDue || j.clock-j.state.Clock() >= step/2
	j.retry(s, min(left, step-j.now%step))
	return true
}

// overdue reports whether the grace period of the home node n is over, and it cannot be in the chain now.
func (j *placer) overdue(s *shard, n *node) bool {
	if len(s.members) == 0 || isFull(s.record.Config.Members, n.Node) || j.waitOut(s, n) || slices.Contains(s.members, n) {
		return false
	}
	return !n.welcome() || n.partedFromChain(s)
}

// partedFromChain reports whether a cut or a slow link keeps n out of s at present.
func (n *node) partedFromChain(s *shard) bool {
	return n.unreachable(s.members) || n.farFrom(s.members)
}

// hiccupPatience is how many times Options.Patience a node's trouble must last to be more than a hiccup.
const hiccupPatience = 5

// givesWay reports whether heir takes the place of the overdue n. That costs a whole copy, while n may lack only
// seconds of its own, or be in the middle of one. And where all disks stall in turn, each heir would soon be overdue too.
// So a node that has only had hiccups gives way to none but a steady one, and only if the copy can begin at once.
func (j *placer) givesWay(s *shard, n, heir *node) bool {
	grace, steady := j.options.StandInGrace, j.detector.Steady(heir.health)
	lasting := grace
	if steady {
		lasting = min(grace, hiccupPatience*j.options.Patience)
	}
	switch {
	case n.partedFromChain(s), n.unfit.hasLasted(j.clock, lasting), n.unwelcome.hasLasted(j.clock, max(grace, j.options.MaxBackoff)):
		return true
	case !steady || !j.detector.Chronic(n.health):
		return false
	}
	return j.hasRoom(s, heir) && len(s.fullNodes()) >= j.settings.Replicas-1
}

// spell is a node's present stretch of some trouble, on the service's clock. A new leader takes the trouble that it finds to be old.
type spell struct {
	over, timed bool
	since       time.Duration
}

func (s *spell) note(now time.Duration, troubled bool) {
	if !troubled || s.over {
		*s = spell{over: !troubled, timed: true, since: now}
	}
}

func (s *spell) hasLasted(now, d time.Duration) bool {
	return !s.over && (!s.timed || now-s.since >= d)
}
