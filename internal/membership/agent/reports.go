package agent

import (
	"maps"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Reports returns the last report of each shard.
func (a *Agent) Reports() []cluster.Report {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Values(a.reports))
}
