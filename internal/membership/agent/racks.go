package agent

import (
	"context"
	"maps"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/sleep"
)

// RackMemory keeps the number of the cluster's racks through a loss of the service's state.
type RackMemory interface {
	// Racks does not block.
	Racks() int
	StoreRacks(int) error
}

const countRacksEvery = 500 * time.Millisecond

// rememberRacks has its own goroutine, so that no map waits for the disk. A write that fails is tried again.
func (a *Agent) rememberRacks(ctx context.Context, memory RackMemory) {
	var counted *cluster.Map
	for sleep.For(ctx, countRacksEvery) {
		m := a.Map()
		if m == counted {
			continue
		}
		if racks := cluster.CountRacks(maps.Values(m.Nodes), memory.Racks()); racks != memory.Racks() {
			if err := memory.StoreRacks(racks); err != nil {
				a.options.Logger.Warn("the number of racks is not stored yet", "error", err)
				continue
			}
		}
		counted = m
	}
}
