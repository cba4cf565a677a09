package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// copyRunning copies a node's folder to one that ends in ".old". It begins again if the node renames or removes a file meanwhile.
func copyRunning(p *testcluster.Process) (err error) {
	for range 10 {
		if err = errors.Join(os.RemoveAll(p.Dir+".old"), os.CopyFS(p.Dir+".old", os.DirFS(p.Dir))); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// restartWithOldCopies stores "old", copies the folders of node1 and node2 while they run, stores
// "new", kills everything, and starts all but node3 again, with the copies in place of those folders.
func restartWithOldCopies(t *testing.T) (*testcluster.Cluster, shell) {
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}, MemberFlags: testcluster.PatientService})
	s, copied := newShell(t, c.Address()), c.Nodes()[:2]
	s.ok("put", "realm", "key", "old")
	for _, p := range copied {
		s.must(copyRunning(p))
	}
	s.ok("put", "realm", "key", "new")
	c.KillAll()
	c.EndPatience()
	for _, p := range copied {
		s.must(os.RemoveAll(p.Dir))
		s.must(os.Rename(p.Dir+".old", p.Dir))
	}
	for _, p := range append(c.Members(), copied...) {
		s.must(p.Start())
	}
	return c, s
}

// watched is a cluster whose status can be waited for.
type watched interface {
	Wait(ctx context.Context, check func(*admin.Status) error) (*admin.Status, error)
}

// offer waits until the status offers the command with these arguments, and returns them.
func (s shell) offer(c watched, args string) []string {
	s.Helper()
	_, err := c.Wait(s.ctx, func(status *admin.Status) error {
		if !slices.ContainsFunc(status.Findings(), func(finding string) bool { return strings.HasSuffix(finding, ": catena "+args) }) {
			return fmt.Errorf("the status offers no %q: %s", args, status.Problem)
		}
		return nil
	})
	s.must(err)
	return strings.Fields(args)
}

func TestAShardWaitsForALateNodeWithTheNewestWrite(t *testing.T) {
	testcluster.Long(t)
	c, s := restartWithOldCopies(t)
	time.Sleep(40 * time.Second)
	s.fails(retryable, "nothing happened", "get", "realm", "key", "--timeout", "300ms")
	s.must(c.Process("node3").Start())
	s.must(c.WaitWhole(s.ctx))
	s.prints("new\n", "get", "realm", "key")
	s.ok("verify")
}

func TestALateNodeKeepsTheWriteThatARecoveryLeftOut(t *testing.T) {
	testcluster.Parallel(t)
	c, s := restartWithOldCopies(t)
	command := s.offer(c, "recover --without node3")
	s.fails(failure, "no node or rack", "recover", "--without", "node9")
	s.fails(failure, "is up", "recover", "--without", "node1")
	s.ok(command...)
	s.prints("old\n", "get", "realm", "key")
	s.fails(failure, "keeps no copy", "discard", "node3")

	late := c.Process("node3")
	s.must(late.Start())
	s.offer(c, "discard node3")
	c.KillAll()
	s.must(c.StartAll())
	s.must(c.WaitReady(s.ctx))
	s.ok("put", "realm", "other", "value")
	command = s.offer(c, "discard node3")
	status := s.status()
	if len(status.Shards[0].Members) != 2 {
		t.Errorf("the shard is %+v", status.Shards[0])
	}
	leader := status.Membership[slices.IndexFunc(status.Membership, func(m admin.ServiceMember) bool { return m.Leader })]
	if metrics := s.fetch("http://" + leader.Address + "/metrics"); !strings.Contains(metrics, `catena_cluster_kept_copies{node="node3"} 1`) {
		t.Errorf("the leader's metrics show no kept copy:\n%s", metrics)
	}

	s.fails(failure, "no copy of shard 7", "discard", "node3", "--shard", "7")
	s.ok(command...)
	s.must(c.WaitWhole(s.ctx))
	if problem := s.status().Shards[0].Problem; problem != "" {
		t.Errorf("the shard's problem is %q", problem)
	}
	s.ok("verify")
}

func TestAKeptCopyOutlastsARebuildOfTheMembershipService(t *testing.T) {
	testcluster.Parallel(t)
	c, shell := restartWithOldCopies(t)
	s := &site{shell: shell, Cluster: c}
	s.ok(s.offer(c, "recover --without node3")...)
	s.ok("put", "realm", "other", "value")
	s.startEach(c.Process("node3"))
	s.offer(c, "discard node3")

	s.wipe(c.Members()...)
	s.startEach(c.Members()...)
	s.ok("rebuild-membership", "--nodes", "3")
	s.prints("value\n", "get", "realm", "other")
	s.ok(s.offer(c, "discard node3")...)
	s.must(c.WaitWhole(s.ctx))
	s.ok("verify")
}

func (s shell) fetch(url string) string {
	s.Helper()
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, url, nil)
	s.must(err)
	response, err := http.DefaultClient.Do(request)
	s.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	s.must(err)
	return string(body)
}

func TestADarkRackIsLeftBehindAndRejoinsWithItsFolders(t *testing.T) {
	testcluster.Parallel(t)
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 6, Racks: 3, Shards: 8}, MemberFlags: testcluster.PatientService})
	s, partitions := newShell(t, c.Address()), testcluster.PartitionsByShard("realm-", 8)
	for _, partition := range partitions {
		s.ok("add", partition, "gold", "5")
	}
	before := s.status()
	dark := before.Racks()[0]
	c.KillAll()
	c.EndPatience()
	for _, p := range c.All() {
		if !slices.ContainsFunc(dark.Nodes, func(n *admin.Node) bool { return string(n.Name) == p.Name }) {
			s.must(p.Start())
		}
	}
	_, err := c.Wait(s.ctx, func(status *admin.Status) error {
		if !status.Current || slices.ContainsFunc(status.Shards, func(shard admin.Shard) bool { return len(shard.RecoversWithout) == 0 }) {
			return fmt.Errorf("the shards are %+v", status.Shards)
		}
		return nil
	})
	s.must(err)
	s.ok(s.offer(c, "recover --without "+dark.Name)...)
	for _, partition := range partitions {
		s.prints("6\n", "add", partition, "gold", "1")
	}
	s.must(c.StartAll())
	s.must(c.WaitWhole(s.ctx))
	if problem := s.status().Problem; strings.Contains(problem, "discard") || strings.Contains(problem, "recovered without") {
		t.Errorf("the problem is %q", problem)
	}
	s.ok("verify")
}
