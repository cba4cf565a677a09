package membership

import (
	"context"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/membership/plan"
)

// removalWait ends the wait for nodes that cannot store a removal. It stands all the same.
const removalWait = 3 * time.Second

// remove returns once as many nodes have stored the removal as store a write, since a rebuild learns of it only from them.
// A caller repeats the call if a server dies meanwhile, so a node that is removed already is no error.
func (s *service) remove(ctx context.Context, r admin.Request) error {
	var at cluster.MapVersion
	err := s.commit(ctx, func(p *plan.Planner) (*plan.Change, error) {
		if at = s.state.RemovedAt(r.Node); at > 0 {
			return nil, p.Halted()
		}
		at = s.state.Version() + 1
		return decideCall(p, admin.RemovePath, r)
	})
	if err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, removalWait)
	defer cancel()
	for wanted := s.keepers(); s.storedSince(at) < wanted; {
		if !sleep.For(waiting, leaderRetry) {
			s.logger.Warn("too few nodes have stored a removal so far", "node", r.Node)
			break
		}
	}
	return nil
}

// keepers returns how many nodes can be expected to store a removal, up to a chain's length.
func (s *service) keepers() (nodes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.state.Placed() {
		return 0
	}
	for _, n := range s.state.Delta(0).Nodes {
		if n.State.Works() {
			nodes++
		}
	}
	return min(nodes, s.state.Settings().Replicas)
}

// storedSince counts the nodes that have stored the removals of the map v, or of a later one.
func (s *service) storedSince(v cluster.MapVersion) (nodes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.sessions {
		if c.removals >= v {
			nodes++
		}
	}
	return nodes
}
