package membership

import (
	"context"
	"time"

	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
)

// The leader judges the nodes by what it hears of them, so it must allow for faults in its own network.
const (
	// heardFor is how long a stream counts as alive. A node speaks to each member at least every feed.PingEvery.
	heardFor = 2 * feed.PingEvery
	// A leader hands over once another member has heard a third more nodes in so many surveys in a row.
	deafSurveys = 3
	surveyEvery = 500 * time.Millisecond
)

// awaitsNodesLocked reports whether the leader has just been cut off, and has not yet heard all nodes again that it
// heard before. TCP tries each stream again only after about as long as the cut lasted, so Raft's may be the first.
// However long it lasted, a node that lives replaces a silent stream.
func (s *service) awaitsNodesLocked(outage group.Outage) bool {
	if time.Since(outage.End) > min(2*outage.End.Sub(outage.Start), feed.SilenceLimit+feed.DialTimeout) {
		return false
	}
	before := outage.Start.Add(-3 * s.heartbeatLocked())
	for _, c := range s.sessions {
		if c.heardAt.After(before) && c.heardAt.Before(outage.End) {
			return true
		}
	}
	return false
}

// hears counts the nodes that reach this member.
func (s *service) hears() (nodes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.streams {
		if time.Since(c.heardAt) < heardFor+s.heartbeatLocked() {
			nodes++
		}
	}
	return nodes
}

// handOverIfDeaf gives the lead to a member that far more nodes reach, until ctx ends.
// Each change goes to a member that hears more, so a lasting cut brings few of them.
func (s *service) handOverIfDeaf(ctx context.Context) error {
	for deaf := 0; sleep.For(ctx, surveyEvery); {
		better, theirs := s.bestListener(ctx)
		if ours := s.hears(); theirs <= ours || 3*theirs < 4*ours {
			deaf = 0
		} else if deaf++; deaf == deafSurveys {
			s.logger.Warn("handing the lead to a member that more nodes reach", "to", better, "its_nodes", theirs, "own_nodes", ours)
			s.group.HandOver(better)
			deaf = 0
		}
	}
	return ctx.Err()
}

// bestListener returns the other member that hears most nodes, if this one leads.
func (s *service) bestListener(ctx context.Context) (address string, nodes int) {
	if !s.group.Leads() {
		return "", 0
	}
	for _, m := range s.group.Survey(ctx) {
		if m.Reached && m.Waiting == "" && m.Address != s.options.Advertise && m.Hears > nodes {
			address, nodes = m.Address, m.Hears
		}
	}
	return address, nodes
}
