package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/wal"
)

// A read that fails leaves no verdict on the disk, so a start has everything that can be read by then. A running node
// does without it, and is rebuilt from its chains. It must start again only for a shard that has no chain left, or to look
// for writes that a forced recovery has left out.

// ErrStartAgain says that the node has stopped cleanly, and that the caller must start it in a new process.
var ErrStartAgain = errors.New("the node must start again, since its disk can be read again")

const rereadEvery = time.Second

// watchUnread asks for a new start once a shard waits for what this node could not read, and now can.
func (n *node) watchUnread(ctx context.Context) {
	for waited := false; ; {
		select {
		case <-time.After(rereadEvery):
		case <-ctx.Done():
			return
		}
		m := n.newestMap()
		if m == nil {
			continue
		}
		through, unread := n.log.Unread()
		if unread && doesWithout(m, n.self) {
			if err := n.giveUpUnread(through); err != nil {
				n.fatal(err)
			}
			continue
		}
		// A recovery that needs nothing of this node is over by the second look.
		waits := n.isAwaited(m, unread)
		awaited, unjudged := waited && waits, unread && slices.ContainsFunc(m.Shards, wasForced)
		if (awaited || unjudged) && n.logFS.ReadsAgain(wal.Uncached{}) || awaited && n.storeFS.ReadsAgain(wal.Uncached{}) {
			n.logger.Warn("reads that had failed work again, and a shard may lack what they hold; starting again")
			n.startAgain.Raise()
			return
		}
		waited = waits
	}
}

// isAwaited reports whether a sealed shard asks for a copy that the node may have more of than it has reported.
func (n *node) isAwaited(m *cluster.Map, unread bool) bool {
	waits := func(c *cluster.Config) bool {
		return c.Recovery != nil && c.Recovery.Assembly == nil && c.Asks(n.self.Node)
	}
	if unread {
		return slices.ContainsFunc(m.Shards, waits)
	}
	return slices.ContainsFunc(n.agent.Reports(), func(r cluster.Report) bool {
		return r.Damaged && int(r.Shard) < len(m.Shards) && waits(m.Shards[r.Shard])
	})
}

// doesWithout reports whether every chain is whole without the node's earlier runs, and so has all that
// those acknowledged. A forced recovery proves no such thing, and nothing says which runs it has left out.
func doesWithout(m *cluster.Map, self cluster.Peer) bool {
	earlier := func(p cluster.Member) bool { return p.Node == self.Node && p.Peer != self }
	return m.Nodes[self.Node].Run == self.Run && len(m.Shards) > 0 && !slices.ContainsFunc(m.Shards, func(c *cluster.Config) bool {
		return !c.Whole(m.Settings.Replicas) || wasForced(c) || c.Asks(self.Node) || slices.ContainsFunc(c.Members, earlier)
	})
}

func wasForced(c *cluster.Config) bool { return c.LostIn > 0 }

func (n *node) giveUpUnread(through cluster.RunID) error {
	if err := n.folder.ForgetRuns(through); err != nil {
		return err
	}
	n.logger.Warn("every chain is whole, so the files of the log that could not be read are given up")
	return n.log.GiveUpUnread()
}
