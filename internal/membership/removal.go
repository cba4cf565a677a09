package membership

import (
	"context"
	"fmt"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// removalWait ends the wait for nodes that cannot store a removal. The call then fails, though the removal stands.
const removalWait = 3 * time.Second

// remove returns once as many nodes have stored the removal as store a write, since a rebuild learns of it only from them.
// A caller repeats the call if a server dies meanwhile, so a node that is removed already is no error.
func (s *service) remove(ctx context.Context, r admin.Request) error {
	var at cluster.MapVersion
	err := s.commit(ctx, func(p *plan.Planner) (*state.Change, error) {
		if at = s.state.RemovedAt(r.Node); at > 0 {
			return nil, p.Rebuilder.Halted()
		}
		at = s.state.Version() + 1
		return decideCall(p, admin.RemovePath, r)
	})
	if err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, removalWait)
	defer cancel()
	for {
		stored, wanted := s.storedSince(at), s.keepers()
		if stored >= wanted {
			return nil
		}
		if !sleep.For(waiting, leaderRetry) {
			return admin.Refuse(fmt.Errorf("node %q is removed, but only %d of %d nodes have stored that, so a rebuild of the membership service might count it: "+
				"repeat the command once the other nodes are up and can write", r.Node, stored, wanted))
		}
	}
}

// keepers returns how many nodes must store a removal: those that work, up to a chain's length, and one if any is left.
func (s *service) keepers() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.state.Placed() {
		return 0
	}
	nodes, working := s.state.Delta(0).Nodes, 0
	for _, n := range nodes {
		if n.State.Works() {
			working++
		}
	}
	return min(max(working, 1), len(nodes), s.state.Settings().Replicas)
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
