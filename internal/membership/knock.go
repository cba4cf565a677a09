package membership

import (
	"context"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/mesh"
)

const (
	// quickKnock is what a machine that is off, or a firewall, adds to the start of a node's next run.
	quickKnock = 250 * time.Millisecond
	// longKnock outlasts a proxy that takes a connection before it has found its target dead.
	longKnock = 15 * time.Second
)

// knock tells the planner whether the run whose name r asks for is still at its address.
func (s *service) knock(ctx context.Context, r *cluster.Registration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	planner := s.planner
	if planner == nil {
		return
	}
	holder, address, contested := planner.Registrar.Predecessor(r)
	if !contested {
		return
	}
	limit := longKnock
	if address == r.Address {
		limit = quickKnock
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	s.mu.Unlock()
	presence := mesh.Knock(ctx, &s.options.Network, address, holder.Run, quickKnock)
	s.mu.Lock()
	planner.Registrar.Knocked(holder, presence)
}
