package group

import (
	"context"
	"time"

	"example.com/catena/internal/base/sleep"
)

// Raft keeps a leader that reaches a quorum now and then, as one does behind a switch that flaps or drops packets.
// To that leader the sound nodes are late, and each of its changes takes long. So it adds up the time in which it ran
// and no quorum answered, and hands over when that is too much. It cannot tell whether another member will do better, so it tries.
const (
	// LeastReign is how long a leader stays in spite of a trouble for which it has handed over in vain.
	LeastReign = time.Minute
	// lostWeight is the time in contact that makes up for a time without. So a leader may be without for a quarter of its time.
	lostWeight = 3
	// provenAfter is how long a leader must be in good contact for a further trouble to be a new one.
	provenAfter = 2 * time.Second
)

// reign is a member's account of its contact while it leads.
type reign struct {
	// debt is the time in contact that is owed, and clear for how long none has been.
	debt, clear time.Duration
	// yieldedAt is when it last handed over, unless it has led well since.
	yieldedAt time.Time
}

// note takes the time since the last look, and reports whether the leader should hand over.
// Without a break, that takes as long as the least in which Raft would depose it.
func (r *reign) note(passed time.Duration, inContact bool, timeout time.Duration) bool {
	switch {
	case passed > contactLasts:
		// A leader that was starved has learnt nothing about its network.
		r.debt = 0
	case !inContact:
		r.debt, r.clear = r.debt+lostWeight*passed, 0
	case r.debt > 0:
		r.debt -= passed
	default:
		if r.clear += passed; r.clear >= provenAfter {
			r.yieldedAt = time.Time{}
		}
	}
	r.debt = min(r.debt, lostWeight*timeout)
	return r.debt == lostWeight*timeout && time.Since(r.yieldedAt) >= LeastReign
}

// YieldIfCutOff gives the lead away whenever this member keeps losing its quorum, until ctx ends.
func (g *Group) YieldIfCutOff(ctx context.Context) error {
	var r reign
	for last := time.Now(); sleep.For(ctx, pulseEvery); last = time.Now() {
		heir, inContact := g.lookAtContact()
		if heir == "" {
			r = reign{yieldedAt: r.yieldedAt}
		} else if r.note(time.Since(last), inContact, ElectionTimeout(electionTicks*time.Duration(g.leastTick.Load()))) {
			g.options.Logger.Warn("handing the lead over, since this member keeps losing contact with the others", "to", heir)
			if r.debt = 0; g.Yield(ctx, heir) {
				r.yieldedAt = time.Now()
			}
		}
	}
	return ctx.Err()
}

// lookAtContact returns the member that has answered last, if this one leads. Distance is no fault, so a member has its quickest time to answer.
func (g *Group) lookAtContact() (latest string, quorum bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var latestAt time.Time
	prompt := 0
	for _, seat := range g.roster.Seats {
		box := g.outboxes[seat.ID]
		if box == nil || g.leading == 0 {
			continue
		}
		if time.Since(box.answeredAt) < contactLasts+box.quickest {
			prompt++
		}
		if box.answeredAt.After(latestAt) {
			latest, latestAt = box.address, box.answeredAt
		}
	}
	return latest, prompt >= len(g.roster.Seats)/2
}

// Yield is HandOver, but waits until Raft has done that or given up. It reports whether this member has ceased to lead.
func (g *Group) Yield(ctx context.Context, address string) bool {
	g.HandOver(address)
	for sleep.For(ctx, pulseEvery) {
		g.mu.Lock()
		leads := g.leadsLocked()
		underWay := leads && g.node.BasicStatus().LeadTransferee != 0
		g.mu.Unlock()
		if !underWay {
			return !leads
		}
	}
	return false
}
