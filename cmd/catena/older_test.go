//go:build older

package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// scripts/upgrade.sh runs these tests.
var older = flag.String("older", "", "a catena program of release 0.8.0 or later that does not know this build's highest level")

// olderCluster starts a cluster in which the chosen processes run the older program.
func olderCluster(t *testing.T, chosen func(name string) bool) (*testcluster.Cluster, shell) {
	version, err := exec.Command(*older, "version").Output()
	if err != nil {
		t.Fatalf("-older: %v", err)
	}
	if strings.HasSuffix(string(version), fmt.Sprintf("levels up to %d\n", release.Highest)) {
		t.Skip("both programs know the same levels")
	}
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 4}, Prepare: func(command *launch.Command) {
		if chosen(command.Name) {
			command.Args[0] = *older
		}
	}})
	return c, newShell(t, c.Address())
}

func allOlder(string) bool { return true }

func (s shell) runOlder(args ...string) (out, messages string, err error) {
	cmd := s.command(args...)
	var stderr strings.Builder
	cmd.Path, cmd.Stderr = *older, &stderr
	stdout, err := cmd.Output()
	return string(stdout), stderr.String(), err
}

func (s shell) okWithOlder(args ...string) string {
	s.Helper()
	out, messages, err := s.runOlder(args...)
	if err != nil {
		s.Fatalf("the older %q: %v: %s", args, err, messages)
	}
	return out
}

// olderIsRefused is for an operator's command in a cluster whose level the older program does not know.
func (s shell) olderIsRefused(args ...string) {
	s.Helper()
	if _, messages, err := s.runOlder(args...); err == nil || !strings.Contains(messages, "too old for the cluster") {
		s.Fatalf("the older %q was not refused: %v: %s", args, err, messages)
	}
}

func (s shell) restartWith(program string, p *testcluster.Process) {
	p.Kill()
	p.Args[0] = program
	s.must(p.Start())
}

func (s shell) renew(c *testcluster.Cluster, processes ...*testcluster.Process) {
	for _, p := range processes {
		s.restartWith(testcluster.Binary(s.T), p)
		s.must(c.WaitWhole(s.ctx))
	}
}

func (s shell) awaitLogged(p *testcluster.Process, text string) {
	s.Helper()
	testcluster.Await(s.ctx, s.T, p.Name+" has logged "+text, func() bool { return strings.Contains(p.LogTail(50), text) })
}

func TestTwoProgramsOlderOnesHoldAnUpgradeUpAndAreRefusedAfterIt(t *testing.T) {
	testcluster.Parallel(t)
	c, s := olderCluster(t, allOlder)
	s.okWithOlder("add", "realm", "gold", "5", "--id", "first")
	s.fails(refused, "the new program", "upgrade")
	s.renew(c, slices.Concat(c.Members(), c.Nodes()[1:])...)
	away, node, member := c.Nodes()[0], c.Nodes()[1], c.Members()[0]
	newShell(t, away.Address).fails(refused, "the new program on node1. Nothing has changed", "upgrade")

	away.Pause()
	s.awaitCurrent(c, "node1 is replaced", func(status *admin.Status) bool {
		return status.Nodes[0].State == "down" && status.Nodes[0].Replicas == 0
	})
	s.prints(atHighestLevel, "upgrade")
	const advice = "start it with the cluster's release"
	away.Resume()
	s.awaitLogged(away, advice)
	s.must(os.Truncate(away.Log, 0))
	s.restartWith(*older, away)
	s.awaitLogged(away, advice)
	s.shows(advice)
	s.renew(c, away)

	s.restartWith(*older, node)
	s.awaitLogged(node, "format version")
	s.restartWith(*older, member)
	s.awaitLogged(member, "disk format")
	member.Kill()
	s.must(os.RemoveAll(member.Dir))
	s.must(member.Start())
	s.awaitLogged(member, "this version reads formats")
	s.renew(c, node, member)
	s.prints(atHighestLevel, "upgrade")

	s.olderIsRefused("freeze")
	if got := s.okWithOlder("add", "realm", "gold", "5", "--id", "first") + s.okWithOlder("add", "realm", "gold", "1"); got != "5\n6\n" {
		t.Errorf("the older command printed %q", got)
	}
	for _, command := range []string{"status", "wait", "verify"} {
		s.okWithOlder(command)
	}
}

func TestTwoProgramsRefuseARollingUpgradeBelowLevel2(t *testing.T) {
	testcluster.Parallel(t)
	c := testcluster.New(t, testcluster.Options{
		Binary: *older, Settings: launch.Settings{Nodes: 4, Shards: 4}, MemberFlags: []string{"--first-level", "1"},
	})
	s := newShell(t, c.Address())
	if !strings.Contains(s.okWithOlder("status"), "Level: 1") {
		t.Skip("the older program runs no cluster below level 2")
	}
	for i, p := range []*testcluster.Process{c.Nodes()[1], c.Members()[0]} {
		s.restartWith(testcluster.Binary(t), p)
		s.awaitLogged(p, "first run release 0.7.0 on every node and member, and then `catena upgrade`")
		s.restartWith(*older, p)
		s.must(c.WaitWhole(s.ctx))
		s.prints(fmt.Sprintln(i+1), "add", "realm", "gold", "1")
	}
	s.okWithOlder("upgrade")
	s.renew(c, c.All()...)
	s.prints(atHighestLevel, "upgrade")
	s.prints("2\n", "get", "realm", "gold")
}

func TestTwoProgramsFoundAClusterAtTheLowerLevel(t *testing.T) {
	t.Parallel()
	for _, one := range []string{"membership1", "membership3", "node2"} {
		t.Run(one, func(t *testing.T) {
			testcluster.Parallel(t)
			c, s := olderCluster(t, func(name string) bool { return name == one })
			s.ok("add", "realm", "gold", "5")
			s.fails(refused, one, "upgrade")
			s.renew(c, c.Process(one))
			s.prints(atHighestLevel, "upgrade")
			s.prints("5\n", "get", "realm", "gold")
		})
	}
}

func TestTwoProgramsUpgradedNodesFollowNoOlderService(t *testing.T) {
	testcluster.Parallel(t)
	c, s := olderCluster(t, func(string) bool { return false })
	s.ok("add", "realm", "gold", "5")
	for _, m := range c.Members() {
		m.Args[0] = *older
	}
	s.emptyMembers(c)
	s.awaitLogged(c.Nodes()[0], "start the members with the cluster's release")
	for _, m := range c.Members() {
		m.Args[0] = testcluster.Binary(t)
	}
	s.rebuildService(c)
	s.shows(fmt.Sprintf("Level: %d\n", release.Highest))
	s.prints("5\n", "get", "realm", "gold")
}

func TestTwoProgramsRestoreEachOthersBackups(t *testing.T) {
	t.Parallel()
	run := map[bool]func(shell, ...string) string{true: shell.okWithOlder, false: shell.ok}
	for _, fromOlder := range []bool{true, false} {
		for _, byOlder := range []bool{true, false} {
			t.Run(fmt.Sprintf("from older %v, by older %v", fromOlder, byOlder), func(t *testing.T) {
				testcluster.Parallel(t)
				c, source := olderCluster(t, allOlder)
				if !fromOlder {
					// It stays at the older level, since no cluster takes a backup of a higher one.
					source.renew(c, c.All()...)
				}
				_, target := olderCluster(t, func(string) bool { return !fromOlder })
				source.ok("add", "realm", "gold", "5", "--id", "first")
				source.ok("put", "realm", "save", strings.Repeat("s", 50_000))
				dir := filepath.Join(t.TempDir(), "backup")
				run[byOlder](source, "backup", dir)
				if fromOlder && byOlder {
					target.olderIsRefused("restore", dir)
				}
				run[byOlder && !fromOlder](target, "restore", dir)
				target.prints("5\n", "add", "realm", "gold", "5", "--id", "first")
				if got, want := target.export(), source.export(); got != want {
					t.Errorf("the restored keys are %.200q, want %.200q", got, want)
				}
			})
		}
	}
}
