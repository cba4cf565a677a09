package agent

import (
	"maps"

	"example.com/catena/internal/base/protocol/cluster"
)

// callsReport has the newest rates of the node's replicas.
type callsReport struct {
	newest map[cluster.ShardID]cluster.Calls
	unsent bool
}

// ReportCalls replaces those rates, which go with the next heartbeat. calls must not be nil.
func (a *Agent) ReportCalls(calls map[cluster.ShardID]cluster.Calls) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.calls = callsReport{calls, a.calls.unsent || !maps.Equal(calls, a.calls.newest)}
}

func (r *callsReport) take(newSession bool) map[cluster.ShardID]cluster.Calls {
	if !r.unsent && !newSession {
		return nil
	}
	r.unsent = false
	return r.newest
}
