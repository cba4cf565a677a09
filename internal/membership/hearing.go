package membership

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
)

// The leader judges the nodes by what it hears of them, so it must allow for faults in its own network.
const (
	// heardFor is how long a stream counts as alive. A node speaks to each member at least every feed.PingEvery.
	heardFor = 2 * feed.PingEvery
	// A leader hands over once another member has heard better in so many surveys in a row.
	deafSurveys = 3
	surveyEvery = 500 * time.Millisecond
	// A survey asks about at most so many nodes.
	mostAsked = 64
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

// hears says which nodes reach this member.
func (s *service) hears(asked []cluster.NodeName) (h group.Hearing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.Misses = s.missedMembers
	for c := range s.streams {
		if time.Since(c.heardAt) >= heardFor+s.heartbeatLocked() {
			continue
		}
		if h.Hears++; slices.Contains(asked, c.node) {
			h.Heard = append(h.Heard, c.node)
		}
	}
	return h
}

// surveyMembers notes which of them answer, until ctx ends. While this one leads, it also reads their clocks,
// and gives the lead to a member that hears far more nodes, or one that a stopped shard needs.
// Members that each miss another such node would pass the lead around for good, so a node is a reason only once in group.LeastReign.
func (s *service) surveyMembers(ctx context.Context) error {
	spent := map[cluster.NodeName]time.Time{}
	for deaf := 0; sleep.For(ctx, surveyEvery); {
		maps.DeleteFunc(spent, func(_ cluster.NodeName, at time.Time) bool { return time.Since(at) >= group.LeastReign })
		leads, missed := s.group.Leads(), s.missedNodes(spent)
		members := s.group.Survey(ctx, missed...)
		if s.noteMissed(members); !leads {
			deaf = 0
			continue
		}
		s.noteClocks(members)
		if better := s.betterListener(members, missed); better == nil {
			deaf = 0
		} else if deaf++; deaf == deafSurveys {
			s.logger.Warn("handing the lead to a member that more nodes reach", "to", better.Address, "its_nodes", better.Hears,
				"own_nodes", s.hears(nil).Hears, "needed_nodes", better.Heard)
			if deaf = 0; !s.group.Yield(ctx, better.Address) {
				continue
			}
			for _, name := range better.Heard {
				spent[name] = time.Now()
			}
		}
	}
	return ctx.Err()
}

// noteMissed is for a follower too. Raft uses no link between two followers until the leader stops.
func (s *service) noteMissed(members []group.Sighting) {
	var missed []string
	for _, m := range members {
		if !m.Reached && m.Address != s.options.Advertise {
			missed = append(missed, m.Address)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.missedMembers = missed
}

// missedNodes returns a sample of the nodes that a stopped shard may need, and that this member does not hear although it leads.
func (s *service) missedNodes(except map[cluster.NodeName]time.Time) []cluster.NodeName {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.planner == nil {
		return nil
	}
	names := slices.DeleteFunc(s.planner.Status.Missed(), func(name cluster.NodeName) bool { return !except[name].IsZero() })
	rand.Shuffle(len(names), reflect.Swapper(names))
	return names[:min(len(names), mostAsked)]
}

// betterListener returns the member to hand over to, if there is any. Its Heard has only what this one lacks.
func (s *service) betterListener(members []group.Sighting, missed []cluster.NodeName) (best *group.Sighting) {
	ours := s.hears(missed)
	for _, m := range members {
		m.Heard = slices.DeleteFunc(slices.Clone(m.Heard), func(name cluster.NodeName) bool { return slices.Contains(ours.Heard, name) })
		farMore := m.Hears > ours.Hears && 3*m.Hears >= 4*ours.Hears
		if !m.Reached || m.Waiting != "" || m.Address == s.options.Advertise || !farMore && len(m.Heard) == 0 {
			continue
		}
		if best == nil || cmp.Or(len(m.Heard)-len(best.Heard), m.Hears-best.Hears) > 0 {
			best = &m
		}
	}
	return best
}
