package membership

import (
	"errors"
	"net/http"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// noteLocked follows a change that has just been applied, if it halts or rebuilds the service.
func (s *service) noteLocked(c *state.Change) {
	if c.Behind != "" {
		s.logger.Error("the service is older than the nodes' folders, and orders nothing until it is rebuilt", "reason", c.Behind)
	}
	if c.Rebuild == nil {
		return
	}
	s.logger.Warn("the service is rebuilt from the nodes' folders", "cluster", c.Rebuild.Cluster, "generation", c.Rebuild.Generation)
	clear(s.updates)
	if s.planner != nil {
		s.startPlannerLocked()
	}
	for _, session := range s.sessions {
		s.endSessionLocked(session, errors.New("the service has been rebuilt"))
	}
}

// clusterID is empty until the member knows of placed shards. The ID that the
// group was founded with will not do: a rebuild gives the service the nodes' instead.
func (s *service) clusterID() cluster.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clusterIDLocked()
}

func (s *service) clusterIDLocked() cluster.ID {
	if s.state == nil || !s.state.Placed() {
		return ""
	}
	return s.state.Cluster()
}

// guard keeps another cluster's requests from next. A member that knows of no cluster yet takes
// all, since it may be waiting for a rebuild or a replacement that the nodes pass on.
func (s *service) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id := s.clusterID(); id == "" || transport.SameCluster(w, r, id) {
			next.ServeHTTP(w, r)
		}
	})
}
