package group

import (
	"slices"
	"time"
)

// A leader that is cut off hears nobody, and Raft deposes it only after a second or more. All that it
// measures meanwhile says nothing about others. So it keeps a clock that runs only while a quorum takes its batches.
// A member takes one without its disk, so a slow disk does not stop that clock.
const (
	// pulseEvery is how long a leader lets a link rest before it sends an empty batch.
	pulseEvery = 20 * time.Millisecond
	// contactLasts is how long the clock runs on after a quorum's answer. It is less than any node needs to look silent.
	contactLasts = 2 * pulseEvery
	// leastOutage is a stop of the clock that a busy machine seldom explains, and a lost packet does.
	leastOutage = 150 * time.Millisecond
)

// Outage is a time in which the leader had no contact with a quorum.
type Outage struct{ Start, End time.Time }

// contact is never changed.
type contact struct {
	// The clock shows the time since zero, and stops at until, unless alone is set.
	zero, until time.Time
	alone       bool
	outage      Outage
}

// Clock is the time for which this member has been in contact with a quorum. It never blocks.
func (g *Group) Clock() time.Duration {
	c, now := g.contact.Load(), time.Now()
	if !c.alone && now.After(c.until) {
		now = c.until
	}
	return now.Sub(c.zero)
}

// LastOutage returns the latest that has ended.
func (g *Group) LastOutage() Outage { return g.contact.Load().outage }

// wantsPulseLocked leaves a member that is down to Raft's own heartbeats.
func (g *Group) wantsPulseLocked(id uint64) bool {
	return g.leading != 0 && !g.outboxes[id].failing && g.roster.id(g.outboxes[id].address) == id
}

func (g *Group) noteContactLocked() {
	var answers []time.Time
	for _, seat := range g.roster.Seats {
		if box := g.outboxes[seat.ID]; box != nil {
			answers = append(answers, box.answeredAt)
		}
	}
	slices.SortFunc(answers, time.Time.Compare)
	c, needed := *g.contact.Load(), len(g.roster.Seats)/2
	if c.alone = needed == 0; !c.alone && len(answers) >= needed {
		c.extend(answers[len(answers)-needed])
	}
	g.contact.Store(&c)
}

func (c *contact) extend(heard time.Time) {
	stop := heard.Sub(c.until)
	if stop >= leastOutage {
		c.outage = Outage{c.until, heard}
	}
	c.zero = c.zero.Add(max(stop, 0))
	if until := heard.Add(contactLasts); until.After(c.until) {
		c.until = until
	}
}
