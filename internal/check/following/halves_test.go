package following

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAnOperatorFindsTheCommitsThatALossHasSplit(t *testing.T) { findSplitCommits(t, true) }

func TestSplitCommitsAreFoundWithNoFeed(t *testing.T) { findSplitCommits(t, false) }

func findSplitCommits(t *testing.T, withFeed bool) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 2, Replicas: 1, MinCopies: 1}})
	// A feed drops what was kept before it, so the command cannot vouch for that time.
	allWhole := 0
	if withFeed {
		// With a feed, a write waits until its shard knows the time.
		s.run("feed", "--keep", "1h")
		s.run("put", "realm", "clock", "started")
		s.run("feed", "--off")
		s.run("feed", "--keep", "1h")
		allWhole = 9
	}
	realms := testcluster.PartitionsByShard("realm-", 2)
	kept, lost := realms[0], realms[1]
	s.pay("whole", kept, lost)
	if code, out := s.try("half-applied", "--since", "1h"); code != allWhole || strings.Contains(out, `"whole"`) {
		t.Fatalf("with no loss the command ends with %d: %s", code, out)
	}

	node, old := must(s.Chain(s.ctx, cluster.ShardID(1)))[0], filepath.Join(t.TempDir(), "old")
	node.Kill()
	if err := errors.Join(os.CopyFS(old, os.DirFS(node.Dir)), node.Start()); err != nil {
		t.Fatal(err)
	}
	s.pay("no-guest", kept, lost)
	s.pay("no-home", lost, kept)
	s.pay("twice", lost, kept)
	node.Kill()
	if err := errors.Join(os.RemoveAll(node.Dir), os.CopyFS(node.Dir, os.DirFS(old)), node.Start()); err != nil {
		t.Fatal(err)
	}
	// Without the old copy, the shard would start again empty, and lose the first commit's part too.
	s.eventually("the node is back", func() bool {
		status, err := s.Status(s.ctx)
		return err == nil && slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return n.PID == node.PID() })
	})
	s.eventually("the loss is accepted", func() bool { code, _ := s.try("accept-loss", "1"); return code == 0 })
	if _, err := s.client.Commit(s.ctx, payment("twice", lost, kept)); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("the retry of a commit whose home was lost gave %v", err)
	}
	s.pay("later", kept, lost)

	code, out := s.try("half-applied", "--since", "1h")
	if !strings.Contains(out, `"added":"-1"`) || !strings.Contains(out, `"added":"1"`) {
		t.Errorf("the amounts are missing: %s", out)
	}
	for id, parts := range map[string]int{"whole": 0, "no-guest": 1, "no-home": 1, "twice": 1, "later": 0} {
		if code != 10 || strings.Count(out, fmt.Sprintf("%q", id)) != parts {
			t.Errorf("the command ends with %d, and should print %d parts of %s: %s", code, parts, id, out)
		}
	}
}

func TestTheFeedVouchesForTheCommitsSinceItBegan(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Shards: 2, Replicas: 1, MinCopies: 1}})
	realms := testcluster.PartitionsByShard("realm-", 2)
	s.run("feed", "--keep", "1h")
	// After this, both shards know the time, so the beginning of their feeds stands still.
	s.pay("before", realms[0], realms[1])
	var since string
	s.eventually("the feed reaches back far enough", func() bool {
		since = time.Now().Format(time.RFC3339Nano)
		code, out := s.try("half-applied", "--since", since)
		if code != 0 && code != 9 {
			t.Fatalf("with no loss the command ends with %d: %s", code, out)
		}
		return code == 0
	})
	s.pay("whole", realms[1], realms[0])
	if out := s.run("changes"); strings.Count(out, `"whole"`) != 2 {
		t.Fatalf("the feed should have both parts: %s", out)
	}
	if out := s.run("half-applied", "--since", since); !strings.HasPrefix(out, "every commit since") {
		t.Errorf("the command should only confirm: %s", out)
	}
}

func payment(id, home, guest string) *catena.Txn {
	return catena.NewTxn(home).WithID(catena.NamedID(id)).Add("gold", -1).In(guest).Add("gold", 1)
}

func (s *site) pay(id, home, guest string) {
	s.commit(payment(id, home, guest))
	// A read waits until the guest has applied its part.
	must(s.client.Get(s.ctx, guest, "gold"))
}

func TestAMoveSplitsNoCommit(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Shards: 2, Replicas: 1, MinCopies: 1}})
	realms := testcluster.PartitionsByShard("realm-", 2)
	for _, move := range [][]string{{"isolate", realms[1]}, {"isolate", "--undo", realms[1]}, {"reshard", "1"}} {
		s.commit(catena.NewTxn(realms[0]).Add("gold", -1).In(realms[1]).Add("gold", 1))
		must(s.client.Get(s.ctx, realms[1], "gold"))
		s.run(move...)
		s.run("half-applied", "--since", "1h")
	}
}
