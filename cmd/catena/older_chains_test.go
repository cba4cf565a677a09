//go:build older

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
)

// Each round writes every kind of entry but a restore's to every shard, and compares the replicas.
func TestTwoProgramsShareChainsAndSnapshots(t *testing.T) {
	testcluster.Parallel(t)
	c, s := olderCluster(t, allOlder)
	partitions, newer := testcluster.PartitionsByShard("realm", c.Settings().Shards), testcluster.Binary(t)
	rounds, ledOther, thaw := 0, map[string]bool{}, func() { s.okWithOlder("thaw") }
	round := func() {
		t.Helper()
		s.must(c.WaitWhole(s.ctx))
		rounds++
		for shard, partition := range partitions {
			s.prints(fmt.Sprintln(rounds), "add", partition, "gold", "1")
			s.prints("7\n", "add", partition, "gems", "7", "--id", "once")
			s.ok("put", partition, fmt.Sprint("save", rounds), strings.Repeat("s", 100_000))
			chain, err := c.Chain(s.ctx, cluster.ShardID(shard))
			s.must(err)
			for _, follower := range chain {
				ledOther[chain[0].Args[0]] = ledOther[chain[0].Args[0]] || follower.Args[0] != chain[0].Args[0]
			}
		}
		s.ok("freeze")
		s.okWithOlder("verify")
		thaw()
		s.ok("verify")
	}
	copyTo := func(node *testcluster.Process) {
		s.must(node.Stop(time.Minute))
		for _, database := range s.glob(node.Dir, "shards/*/db-*") {
			s.must(os.WriteFile(filepath.Join(database, "damaged"), nil, 0o600))
		}
		s.must(os.Truncate(node.Log, 0))
		s.must(node.Start())
		s.must(c.WaitWhole(s.ctx))
		s.awaitLogged(node, "snapshot installed")
	}
	goBack := func(nodes ...*testcluster.Process) {
		for _, node := range nodes {
			// It then has entries to replay.
			for _, partition := range partitions {
				s.ok("add", partition, "logins", "1")
			}
			s.restartWith(*older, node)
			s.must(c.WaitWhole(s.ctx))
		}
	}
	odd, others := c.Nodes()[0], c.Nodes()[1:]
	for _, change := range []func(){
		func() {},
		func() { s.renew(c, odd) },
		func() { copyTo(odd) },
		func() { s.renew(c, others...) },
		func() { goBack(odd) },
		func() { copyTo(odd) },
		func() { goBack(others[0]) },
		func() { goBack(others[1:]...) },
		func() { s.renew(c, c.All()...) },
	} {
		change()
		round()
	}
	if !ledOther[*older] || !ledOther[newer] {
		t.Errorf("only these programs have led the other: %v", ledOther)
	}
	backup, later, backedUp := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "later"), rounds
	s.ok("backup", backup)
	s.prints(atHighestLevel, "upgrade")
	thaw = func() { s.olderIsRefused("thaw"); s.ok("thaw") }
	round()
	copyTo(odd)
	round()

	s.ok("backup", later)
	_, mixed := olderCluster(t, func(name string) bool { return name == "node1" || name == "node2" })
	mixed.fails(1, "needs level", "restore", later)
	mixed.ok("restore", backup)
	mixed.ok("verify")
	mixed.prints(fmt.Sprintln(backedUp), "get", partitions[0], "gold")
}

func (s shell) glob(dir, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	s.must(err)
	return paths
}
