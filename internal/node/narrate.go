package node

import (
	"context"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	narrateEvery = 250 * time.Millisecond
	// Overload and silent neighbours come and go many times a second, and are logged this often at most.
	repeatEvery = 30 * time.Second
)

// narrate logs each change in the node's condition. It has a goroutine of its
// own, so that a log on the stalled disk cannot hold up the report of that stall.
func (n *node) narrate(ctx context.Context) {
	ticker := time.NewTicker(narrateEvery)
	defer ticker.Stop()
	var was struct {
		inContact    bool
		stall        time.Duration
		disk         cluster.DiskState
		cutAt        time.Time
		overloaded   uint64
		overloadedAt time.Time
	}
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		health, inContact := n.currentHealth(), n.agent.InContact()
		if inContact && !was.inContact {
			n.logger.Info("in contact with the membership leader")
		} else if !inContact && was.inContact {
			n.logger.Warn("lost contact with the membership leader")
		}
		if stalled := health.DiskWait >= cluster.Stall; stalled && was.stall < cluster.Stall {
			n.logger.Warn("the disk has stalled")
		} else if !stalled && was.stall >= cluster.Stall {
			n.logger.Info("the disk answers again", "after", was.stall.String())
		}
		was.inContact, was.stall = inContact, health.DiskWait
		if d := n.space.Disk(); d.State != was.disk {
			was.disk = d.State
			n.logDisk(d)
		}
		if len(health.Cut) > 0 && time.Since(was.cutAt) >= repeatEvery {
			n.logger.Warn("cannot hear chain neighbours", "neighbours", admin.Some(names(health.Cut)))
			was.cutAt = time.Now()
		}
		if calls := n.replicas.Front.TurnedAway.Overloaded.Load(); calls > was.overloaded && time.Since(was.overloadedAt) >= repeatEvery {
			n.logger.Warn("turning calls away for overload", "calls", calls-was.overloaded)
			was.overloaded, was.overloadedAt = calls, time.Now()
		}
	}
}

// logPlace logs a change of the node's place in a chain. The old configuration may be nil.
func (n *node) logPlace(old, c *cluster.Config) {
	if was, now := place(old, n.self), place(c, n.self); was != now {
		n.logger.Info("role changed", "shard", c.Shard, "epoch", c.Epoch, "from", was, "to", now)
	}
}
