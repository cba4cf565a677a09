package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

const rackShards = 4

// rackCluster has two nodes in each rack, a short grace period, and 5 gold in a partition of each shard.
func rackCluster(t *testing.T, racks int) (*testcluster.Cluster, shell, []string) {
	c := testcluster.New(t, testcluster.Options{
		Settings: launch.Settings{Nodes: 2 * racks, Racks: racks, Shards: rackShards}, MemberFlags: []string{"--stand-in-grace", "1s"},
	})
	s, partitions := newShell(t, c.Address()), testcluster.PartitionsByShard("realm-", rackShards)
	for _, partition := range partitions {
		s.ok("add", partition, "gold", "5")
	}
	return c, s, partitions
}

func nodesIn(c *testcluster.Cluster, racks ...string) []*testcluster.Process {
	return slices.DeleteFunc(c.Nodes(), func(p *testcluster.Process) bool { return !slices.Contains(racks, p.Rack) })
}

// awaitShards waits until the leader's status has every shard as wanted.
func (s shell) awaitShards(c watched, wanted func(admin.Shard) bool) *admin.Status {
	s.Helper()
	status, err := c.Wait(s.ctx, func(status *admin.Status) error {
		if !status.Current || slices.ContainsFunc(status.Shards, func(shard admin.Shard) bool { return !wanted(shard) }) {
			return fmt.Errorf("the shards are %+v", status.Shards)
		}
		return nil
	})
	s.must(err)
	return status
}

func TestOneRackOfThreeAcknowledgesNothing(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, s, partitions := rackCluster(t, 3)
	testcluster.Kill(nodesIn(c, "rack2", "rack3")...)
	for _, partition := range partitions {
		if code, _, _ := s.run("put", partition, "alone", "1", "--timeout", "2s"); code != retryable && code != unknown {
			t.Fatalf("with rack1 alone, a write to %s exited with %d", partition, code)
		}
	}
	s.awaitShards(c, func(shard admin.Shard) bool {
		return !shard.Available && strings.Contains(shard.Problem, "a chain needs two racks, and no node outside rack rack1 can join")
	})
	if text := s.ok("status"); !strings.Contains(text, "4 shards take no writes") {
		t.Errorf("the status says:\n%s", text)
	}

	// One node of a second rack is enough, and what is acknowledged then outlives rack1.
	s.must(nodesIn(c, "rack2")[0].Start())
	s.must(c.WaitWhole(s.ctx))
	for _, partition := range partitions {
		s.prints("6\n", "add", partition, "gold", "1")
	}
	// A chain that is giving node2 its share of the heads is listed as changing instead.
	const crowded = "4 shards span fewer racks than they should"
	testcluster.Await(s.ctx, t, "the status says that "+crowded, func() bool { return strings.Contains(s.ok("status"), crowded) })
	testcluster.Kill(nodesIn(c, "rack1")...)
	for _, p := range nodesIn(c, "rack2", "rack3") {
		s.must(p.Start())
	}
	s.must(c.WaitWhole(s.ctx))
	for _, partition := range partitions {
		s.prints("7\n", "add", partition, "gold", "1")
	}
}

func TestOneRackOfTwoCarriesOn(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, s, partitions := rackCluster(t, 2)
	testcluster.Kill(nodesIn(c, "rack2")...)
	for _, partition := range partitions {
		s.prints("6\n", "add", partition, "gold", "1")
	}
}

func TestARebuiltServiceKeepsTheRuleWithoutTwoOfThreeRacks(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, shell, partitions := rackCluster(t, 3)
	s := &site{shell: shell, Cluster: c}
	for _, p := range nodesIn(c, "rack1") {
		s.awaitStatus("the folder knows the racks", func(*admin.Status) bool {
			identity, _ := os.ReadFile(filepath.Join(p.Dir, "identity"))
			return strings.Contains(string(identity), `"racks":3`)
		})
	}
	s.KillAll()
	s.wipe(s.Members()...)
	s.startEach(slices.Concat(s.Members(), nodesIn(c, "rack1"))...)
	s.awaitReports(2)
	rebuild := []string{"rebuild-membership", "--nodes", "6", "--timeout", "1s"}
	for _, p := range nodesIn(c, "rack2", "rack3") {
		rebuild = append(rebuild, "--destroyed", p.Name)
	}
	s.ok(rebuild...)
	s.awaitShards(c, func(shard admin.Shard) bool { return !shard.Available && shard.NeedsRack })
	if code, _, _ := s.run("put", partitions[0], "alone", "1", "--timeout", "2s"); code != retryable && code != unknown {
		t.Fatalf("with rack1 alone, a write exited with %d", code)
	}
	for _, p := range nodesIn(c, "rack2", "rack3") {
		s.ok("remove", p.Name)
	}
	s.prints("6\n", "add", partitions[0], "gold", "1")
}
