package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

var atHighestLevel = fmt.Sprintf("The cluster is at level %d.\n", release.Highest)

func (s shell) shows(want string) {
	s.Helper()
	if text := s.ok("status"); !strings.Contains(text, want) {
		s.Errorf("the status lacks %q:\n%s", want, text)
	}
}

// awaitCurrent waits for a current status for which holds is true.
func (s shell) awaitCurrent(c *testcluster.Cluster, what string, holds func(*admin.Status) bool) {
	s.Helper()
	c.AwaitStatus(s.ctx, s.T, what, func(status *admin.Status) bool { return status.Current && holds(status) })
}

// haveFormatsOf reads the first lines by which older programs refuse a folder.
func (s shell) haveFormatsOf(level release.Level, processes ...*testcluster.Process) {
	s.Helper()
	for _, p := range processes {
		file, want := "identity", fmt.Sprint("catena node folder, format ", 3+level)
		if p.Rack == "" {
			file, want = "raft.log", fmt.Sprint("catena membership log ", 1+level)
		}
		data, err := os.ReadFile(filepath.Join(p.Dir, file))
		s.must(err)
		if line, _, _ := strings.Cut(string(data), "\n"); line != want {
			s.Errorf("the folder of %s has %q, want %q", p.Name, line, want)
		}
	}
}

// emptyMembers starts all members again with empty folders.
func (s shell) emptyMembers(c *testcluster.Cluster) {
	s.Helper()
	testcluster.Kill(c.Members()...)
	for _, m := range c.Members() {
		s.must(os.RemoveAll(m.Dir))
	}
	s.must(c.StartAll())
}

func (s shell) rebuildService(c *testcluster.Cluster) {
	s.Helper()
	s.emptyMembers(c)
	s.awaitCurrent(c, "all nodes ask for a rebuild", func(status *admin.Status) bool {
		return status.Rebuild != nil && len(status.Rebuild.Reported) == len(c.Nodes())
	})
	s.ok("rebuild-membership", "--nodes", fmt.Sprint(len(c.Nodes())))
	s.must(c.WaitWhole(s.ctx))
}

func (s shell) killAndAwaitDown(c *testcluster.Cluster, node *testcluster.Process) {
	s.Helper()
	node.Kill()
	s.awaitCurrent(c, node.Name+" is replaced", func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return string(n.Name) == node.Name && n.State == "down" && n.Replicas == 0 })
	})
}

func TestOnlyAnUpgradeRaisesTheLevelAndTheFoldersFormats(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 4}, MemberFlags: []string{"--first-level", "2"}})
	s := newShell(t, c.Address())
	s.ok("add", "realm", "gold", "5", "--id", "first")
	// Members that would found a cluster at the highest level must not give that to the one that they rebuild.
	for _, m := range c.Members() {
		m.Args = m.Args[:len(m.Args)-2]
	}
	s.rebuildService(c)
	s.shows(fmt.Sprintf("Level: 2; the upgrade to level %d waits for `catena upgrade`", release.Highest))

	member, away := c.Members()[0], c.Nodes()[3]
	member.Kill()
	s.awaitCurrent(c, "there is a leader", func(*admin.Status) bool { return true })
	s.fails(refused, "an answer from member "+member.Name, "upgrade", "--for", "3s")
	s.must(member.Start())
	s.haveFormatsOf(release.Lowest, c.All()...)

	s.killAndAwaitDown(c, away)
	if _, note := s.fails(0, "are down", "upgrade", "--for", patience.String()); !strings.Contains(note, away.Name) {
		t.Errorf("the command says %q", note)
	}
	s.prints(atHighestLevel, "upgrade")
	s.haveFormatsOf(release.Lowest, away)
	s.must(away.Start())
	s.must(c.WaitWhole(s.ctx))
	s.haveFormatsOf(release.Highest, c.All()...)

	s.rebuildService(c)
	s.shows(fmt.Sprintf("Level: %d\n", release.Highest))
	s.prints("5\n", "add", "realm", "gold", "5", "--id", "first")
}
