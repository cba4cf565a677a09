package membership

import (
	"math"
	"testing"
	"time"

	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
)

func TestANodeThatReachesOnlyTheLeaderCanTellTheTime(t *testing.T) {
	r := startRig(t)
	leader := r.leader()
	for _, m := range r.others(leader) {
		m.deafToNewNodes.Store(true)
	}
	n := startNode(t, 4, "", []string{leader.Listen})
	eventually(t, "the node has the members' clocks", func() bool {
		// The lead may pass on a crowded machine.
		r.leader().deafToNewNodes.Store(false)
		return n.ClockDoubt(time.Now()) < math.MaxInt64 && n.ClockLag(time.Now()) >= 0
	})
	if doubt, lag := n.ClockDoubt(time.Now()), n.ClockLag(time.Now()); max(doubt, lag) > time.Minute {
		t.Errorf("on one clock, the doubt is %v and the lag %v", doubt, lag)
	}
}

func TestOneWrongClockIsNotPassedOn(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	read := func(offsets ...time.Duration) clocks {
		s, members := service{planner: new(plan.Planner)}, make([]group.Sighting, 3)
		for i, offset := range offsets {
			members[i] = group.Sighting{Reached: true, Answer: group.Answer{Clock: now.Add(offset).UnixMicro(), AskedAt: now, AnsweredAt: now}}
		}
		s.noteClocks(members)
		return s.clocks
	}
	if c := read(day); c.floor != nil {
		t.Errorf("one member alone gives %v", c.floor)
	}
	for _, offsets := range [][]time.Duration{{day, 0}, {day, 0, 0}, {-day, 0, 0}} {
		if c := read(offsets...); c.floor.At(now).After(now) || c.ceiling.At(now).Before(now) || c.ceiling.At(now).Sub(c.floor.At(now)) > time.Second {
			t.Errorf("the clocks %v give %v to %v at %v", offsets, c.floor, c.ceiling, now)
		}
	}
}
