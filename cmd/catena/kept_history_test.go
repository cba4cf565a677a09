package main

import (
	"os"
	"strings"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
)

func TestAKeptHistoryDoesNotYieldToNodesThatReturn(t *testing.T) {
	testcluster.Long(t)
	c, s := restartWithOldCopies(t)
	s.ok(s.offer(c, "recover --without node3")...)
	s.ok("put", "realm", "key", "other")
	s.must(c.Process("node3").Start())
	s.offer(c, "discard node3")

	c.Process("node2").Kill()
	testcluster.Kill(c.Members()...)
	for _, m := range c.Members() {
		s.must(os.RemoveAll(m.Dir))
		s.must(m.Start())
	}
	s.awaitCurrent(c, "two nodes ask for a rebuild", func(status *admin.Status) bool {
		return status.Rebuild != nil && len(status.Rebuild.Reported) == 2
	})
	// The command then waits for the shard, which stays closed.
	s.awaitCurrent(c, "the service is rebuilt", func(status *admin.Status) bool {
		if status.Rebuild != nil {
			s.run("rebuild-membership", "--nodes", "3", "--stopped", "node2", "--timeout", "3s")
		}
		return status.Rebuild == nil && len(status.Shards) > 0
	})
	c.Process("node1").Kill()
	testcluster.Await(s.ctx, t, "the history of node3 is chosen", func() bool {
		_, _, notes := s.run("accept-loss", "0", "--keep", "node3", "--timeout", "3s")
		return strings.Contains(notes, "was taken")
	})

	s.must(c.StartAll())
	status := c.AwaitStatus(s.ctx, t, "the shard opens or asks again", func(status *admin.Status) bool {
		return status.Ready || strings.Contains(status.Shards[0].Problem, "two histories")
	})
	if !status.Ready {
		testcluster.Kill(c.Process("node1"), c.Process("node2"))
		testcluster.Await(s.ctx, t, "the history of node3 is chosen again", func() bool {
			_, _, notes := s.run("accept-loss", "0", "--keep", "node3", "--timeout", "3s")
			return strings.Contains(notes, "was taken")
		})
		_, err := c.AddNode()
		s.must(err)
		c.AwaitStatus(s.ctx, t, "the shard opens", func(status *admin.Status) bool { return status.Ready })
	}
	s.prints("new\n", "get", "realm", "key")
}
