package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestASourceThatWentBackWithTheServiceStopsAtTheHaltAndKeepsItsWrites(t *testing.T) {
	testcluster.Long(t)
	// A failover in the lost history would leave the new nodes an epoch that the old folders lack, and the rebuild would wait for accept-loss.
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}, MemberFlags: testcluster.PatientService})
	s := &site{shell: newShell(t, c.Address()), Cluster: c}
	s.pay(1)
	copies, old, sources := t.TempDir(), s.All(), s.Nodes()
	s.KillAll()
	for _, p := range old {
		s.must(os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.Dir)))
	}
	s.must(s.StartAll())
	s.must(s.WaitWhole(s.ctx))
	for range 3 {
		node, err := s.AddNode()
		s.must(err)
		s.awaitStatus("the node has joined", func(status *admin.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return string(n.Name) == node.Name })
		})
	}
	s.ok("reshard", "2")
	owners := s.awaitShards(c, func(shard admin.Shard) bool { return len(shard.Ranges) > 0 }).Owners()
	partitions := testcluster.PartitionsByShard("moved", 8)
	moved := partitions[slices.IndexFunc(partitions, func(p string) bool { return owners.Locate(cluster.HashOf(p)) == 1 })]
	s.prints("100\n", "add", moved, "gold", "100")

	s.KillAll()
	s.wipe(old...)
	for _, p := range old {
		s.must(os.CopyFS(p.Dir, os.DirFS(filepath.Join(copies, p.Name))))
	}
	s.startEach(old...)
	for _, node := range sources {
		s.awaitRejoined(c, node)
	}
	// Nothing that runs can tell this from a power cut.
	s.prints("1\n", "add", moved, "gold", "1")

	s.must(s.StartAll())
	s.awaitReports(6)
	s.awaitStatus("the source takes no write", func(*admin.Status) bool {
		code, _, _ := s.run("add", moved, "gold", "1", "--timeout", "1s")
		return code != 0
	})
	s.awaitLogs(c, `serves no call until.* node=node1 `, `serves no call until.* node=node2 `, `serves no call until.* node=node3 `)
	s.fails(retryable, "", "get", moved, "gold", "--timeout", "1s")

	s.ok("rebuild-membership", "--nodes", "6")
	warns := func(status *admin.Status) bool {
		return strings.Contains(status.Shards[0].Problem, "had moved to shard 1")
	}
	s.awaitCurrent(c, "the loss is named", warns)
	s.must(s.WaitWhole(s.ctx))
	s.prints("100\n", "get", moved, "gold")
	s.ok("verify")

	s.KillAll()
	s.must(s.StartAll())
	s.must(s.WaitWhole(s.ctx))
	s.pay(2)
	s.awaitCurrent(c, "the warning outlasts a restart", warns)
	kept := s.awaitStatus("the rows are still kept", func(status *admin.Status) bool { return len(status.Shards) > 0 && status.Shards[0].RowsKeptBy != "" })
	s.fails(failure, "under an alarm", "reshard", "1")
	keeper := string(kept.Shards[0].RowsKeptBy)
	s.fails(failure, "keeps no copy", "discard", keeper)
	s.fails(failure, "keeps no copy", "discard", keeper, "--shard", "0")
	s.ok("discard", keeper, "--shard", "0", "--rows")
	s.awaitCurrent(c, "the warning has ended", func(status *admin.Status) bool { return status.Whole && !warns(status) })
	// The head hears of the discard a moment after the status has.
	s.awaitStatus("the range can move back", func(*admin.Status) bool {
		code, _, _ := s.run("reshard", "1")
		return code == 0
	})
	s.prints("100\n", "get", moved, "gold")
}
