package agent

import (
	"context"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// Memory keeps facts about the cluster through a loss of the service's state. Only the methods that store may block.
type Memory interface {
	Facts() cluster.Facts
	StoreFacts(cluster.Facts) error
	Layout() cluster.Layout
	StoreLayout(cluster.Layout) error
	Origins() cluster.Origins
	Joined() cluster.Generation
}

const rememberEvery = 500 * time.Millisecond

// remember has its own goroutine, so that no map waits for the disk. A write that fails is tried again.
func (a *Agent) remember(ctx context.Context) {
	var stored *cluster.Map
	for sleep.For(ctx, rememberEvery) {
		m := a.Map()
		if m == stored {
			continue
		}
		if err := store(a.options.Memory, m); err != nil {
			a.options.Logger.Warn("the cluster's racks, shards, addresses and removed nodes are not stored yet", "error", err)
			continue
		}
		stored = m
	}
}

// rememberLayout does not wait for the next round of remember, since a whole move can take less.
func (a *Agent) rememberLayout(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.layoutDue:
		}
		layout, trusted := a.Map().LayoutFor(a.options.Registration.Peer)
		if !trusted || layout == a.options.Memory.Layout() {
			continue
		}
		if err := a.options.Memory.StoreLayout(layout); err != nil {
			a.options.Logger.Warn("the places of the cluster's ranges are not stored yet", "error", err)
			sleep.For(ctx, rememberEvery)
			a.layoutDue.Raise()
		}
	}
}

func store(memory Memory, m *cluster.Map) error {
	if facts, changed := memory.Facts().After(m); changed {
		return memory.StoreFacts(facts)
	}
	return nil
}
