package restore_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/replication/reshard"
)

func TestABackupFollowsAReshard(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Shards: 2})
	const realms = 30
	for i := range realms {
		must(s.client.Commit(t.Context(), catena.NewTxn(fmt.Sprint("realm-", i)).Add("gold", int64(i+1))))
	}
	operator := s.Admin()
	defer operator.Close()
	waiting := &reshard.Command{Operator: operator, Patience: patience}
	ended := make(chan error, 1)
	go func() { _, err := waiting.Run(t.Context(), reshard.Spread(5)); ended <- err }()

	restored := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 3})
	eventually(t, "a range has moved", func() bool { return waiting.Progress().Moved > 0 })
	restored.run("restore", s.backup())
	check(t, <-ended)
	for i := range realms {
		if realm := fmt.Sprint("realm-", i); s.gold(realm) != int64(i+1) || restored.gold(realm) != int64(i+1) {
			t.Errorf("%s has %d gold, and %d in the backup", realm, s.gold(realm), restored.gold(realm))
		}
	}
}

func TestAFreezeFindsTheShardsThatWereAddedAfterItBegan(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	heads := s.heads()
	s.run("reshard", "3")
	check(t, heads.Freeze(t.Context()))
	for i := range 30 {
		if _, err := s.client.Commit(t.Context(), catena.NewTxn(fmt.Sprint("realm-", i)).Add("gold", 1)); !errors.Is(err, catena.ErrRetryable) {
			t.Fatalf("after the freeze, a write to realm-%d gives %v", i, err)
		}
	}
}

func TestARestoreSaysThatItsClusterHasBeenResharded(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	dir := s.backup()
	s.run("reshard", "2")
	s.refuses("has been resharded", "restore", dir)
}

func TestAReshardLeavesAloneWhatWasIsolatedAfterItsPlan(t *testing.T) {
	testcluster.Parallel(t)
	// The second lies in the range that is to move.
	for _, partition := range testcluster.PartitionsByShard("realm-", 2) {
		s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
		operator := s.Admin()
		t.Cleanup(operator.Close)
		isolate := sync.OnceFunc(func() { s.run("isolate", partition) })
		layout, err := (&reshard.Command{Operator: operator, Patience: patience}).Run(t.Context(), func(l reshard.Layout) []reshard.Move {
			isolate()
			return reshard.Spread(2)(l)
		})
		if err != nil || layout.Isolated() != 1 || len(layout) != 3 {
			t.Errorf("beside the isolation of %s, a reshard gives %v and %v", partition, layout, err)
		}
	}
}

func TestAReshardAddsNoShardsThatTheMemoryCannotHold(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	operator := s.Admin()
	defer operator.Close()
	_, err := (&reshard.Command{Operator: operator, Patience: patience}).Run(t.Context(), reshard.Spread(2000))
	if shards := len(must(s.Status(t.Context())).Shards); !strings.Contains(fmt.Sprint(err), "--memory") || shards != 1 {
		t.Errorf("it gives %v, and leaves %d shards", err, shards)
	}
}
