package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestANodeIsDrainedAndRemovedUnderLoad(t *testing.T) {
	testcluster.Parallel(t)
	// A drained node would rightly stand in for one that has had no core.
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 4}, MemberFlags: testcluster.PatientService})
	s := newShell(t, c.Address())
	load := startLoad(s)
	s.fails(failure, "node9", "drain", "node9")
	s.fails(failure, "node4", "remove", "node4")

	s.ok("drain", "node3", "--no-wait")
	if !s.status().Nodes[2].Draining {
		t.Error("node3 is not draining")
	}
	s.ok("undrain", "node3")

	s.ok("drain", "node4")
	if n := s.status().Nodes[3]; n.Replicas != 0 {
		t.Errorf("drain returned with %+v", n)
	}
	s.must(c.WaitWhole(s.ctx))
	s.must(c.Process("node4").Stop(time.Minute))
	s.ok("remove", "node4")
	if nodes := s.status().Nodes; len(nodes) != 3 {
		t.Errorf("the nodes are %+v", nodes)
	}
	load.awaitTrades()
	load.audit()

	s.fails(usage, "0 to 3", "verify", "--shard", "4")
	verdicts := decode[[]struct {
		Shard     int
		Equal     bool
		Checksums map[string]string
	}](s, s.ok("verify", "--shard", "2", "--json"))
	if len(verdicts) != 1 || verdicts[0].Shard != 2 || !verdicts[0].Equal || len(verdicts[0].Checksums) != 3 {
		t.Errorf("verify printed %+v", verdicts)
	}
}

// With one member dead and only one back with its disk, a shard waits for an operator.
func TestAnOperatorEndsTheWaitForALostNode(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	for _, command := range [][]string{{"destroyed", "node3"}, {"accept-loss", "0"}} {
		t.Run(command[0], func(t *testing.T) {
			testcluster.Parallel(t)
			c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
			s, nodes := newShell(t, c.Address()), c.Nodes()
			s.ok("add", "realm", "gold", "5")
			c.KillAll()
			s.must(os.RemoveAll(nodes[1].Dir))
			for _, p := range append(c.Members(), nodes[:2]...) {
				s.must(p.Start())
			}
			_, err := c.Wait(s.ctx, func(status *admin.Status) error {
				if !status.Current || !slices.Equal(status.Shards[0].WaitsFor, []cluster.NodeName{"node3"}) || status.Nodes[2].State != cluster.NodeDown {
					return fmt.Errorf("the shards are %+v", status.Shards)
				}
				return nil
			})
			s.must(err)
			if text := s.ok("status"); !strings.Contains(text, "0 take writes") || !strings.Contains(text, "(sealed)") {
				t.Errorf("status printed:\n%s", text)
			}
			s.fails(retryable, "nothing happened", "get", "realm", "gold", "--timeout", "300ms")
			s.fails(failure, "could not be compared", "verify")
			s.ok(command...)
			s.must(c.WaitReady(s.ctx))
			s.prints("6\n", "add", "realm", "gold", "1")
		})
	}
}

func TestALostMemberIsReplaced(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, s := smallCluster(t, 3)
	members, address := c.Members(), launch.Loopback(freePorts(t, 1))
	members[2].Kill()
	settings := c.Settings()
	s.start(s.command("membership", "--dir", filepath.Join(t.TempDir(), "new"), "--listen", address, "--shards", strconv.Itoa(settings.Shards),
		"--peers", strings.Join([]string{members[0].Address, members[1].Address, address}, ",")))
	_, err := launch.Await(s.ctx, s.network(), []string{address}, func(*admin.Status) error { return nil })
	s.must(err)
	s.ok("replace-member", members[2].Address, address)
	_, err = c.Wait(s.ctx, func(status *admin.Status) error {
		if len(status.Membership) != 3 || slices.ContainsFunc(status.Membership, func(m admin.ServiceMember) bool { return m.State != admin.ServiceUp }) {
			return fmt.Errorf("the members are %+v", status.Membership)
		}
		return nil
	})
	s.must(err)
}
