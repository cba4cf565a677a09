package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func clusterOnSmallDisks(t *testing.T) (*testcluster.Cluster, shell) {
	c := testcluster.New(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), Settings: launch.Settings{Nodes: 3, Shards: 8}, Prepare: giveDisk(t, 0),
	})
	s := newShell(t, c.Address())
	s.prints("1\n", "add", "realm", "gold", "1")
	return c, s
}

// takeSpace has other programs take so much of the process's small disk.
func (s shell) takeSpace(p *testcluster.Process, taken int64) {
	switches := fault.Switches{Self: p.Address, DiskSize: smallDisk, DiskTaken: taken}
	s.must(switches.Write(p.Dir + ".faults"))
	if pid := p.PID(); pid != 0 {
		s.must(syscall.Kill(pid, fault.Signal))
	}
}

// failOver restarts the head of a chain after a write without it, which must bring the gold to want.
func (s shell) failOver(c *testcluster.Cluster, want int) {
	s.Helper()
	chain, err := c.Chain(s.ctx, 0)
	s.must(err)
	chain[0].Kill()
	s.prints(fmt.Sprintln(want), "add", "realm", "gold", "1", "--timeout", "1m")
	s.must(chain[0].Start())
	s.must(c.WaitWhole(s.ctx))
}

func TestMembersOnFullDisksFailOverAndStart(t *testing.T) {
	testcluster.Parallel(t)
	c, s := clusterOnSmallDisks(t)
	fill := func() {
		for _, m := range c.Members() {
			s.takeSpace(m, smallDisk-diskuse.Allocated(m.Dir))
		}
	}
	fill()
	s.failOver(c, 2)
	c.KillAll()
	fill()
	s.must(c.StartAll())
	s.must(c.WaitWhole(s.ctx))
	s.failOver(c, 3)
	s.must(c.Crashed())
}

func TestALeaderWithoutAReserveSaysSoAndCarriesOnWhenThereIsSpace(t *testing.T) {
	testcluster.Parallel(t)
	c, s := clusterOnSmallDisks(t)
	members := s.status().Membership
	at := slices.IndexFunc(members, func(m admin.ServiceMember) bool { return m.Leader })
	leader := c.Process(members[at].Name)
	// The other program takes whatever the member frees.
	s.takeSpace(leader, smallDisk)
	gold := 2
	// The log's last block may have room for a failover.
	for ; s.status().Membership[at].State != admin.ServiceWaiting; gold++ {
		s.failOver(c, gold)
	}
	s.failOver(c, gold)
	log, err := os.ReadFile(leader.Log)
	s.must(err)
	if status := s.ok("status"); !strings.Contains(status, "is waiting: its disk is full") || !strings.Contains(string(log), "waiting for space") {
		t.Errorf("the status is:\n%s\nThe log is:\n%s", status, log)
	}

	s.takeSpace(leader, 0)
	_, err = c.Wait(s.ctx, func(status *admin.Status) error {
		if held := diskuse.Allocated(filepath.Join(leader.Dir, "reserve")); status.Problem != "" || held < smallDisk/16 {
			return fmt.Errorf("the reserve has %d bytes, and the status says %q", held, status.Problem)
		}
		return nil
	})
	s.must(err)
	// The quorum now needs the member that waited.
	c.Process(members[(at+1)%len(members)].Name).Kill()
	s.failOver(c, gold+1)
	s.must(c.Crashed())
}

func TestANewMemberWithoutSpaceWaitsAndCanBeStopped(t *testing.T) {
	testcluster.Parallel(t)
	s, address := newShell(t, ""), launch.Loopback(freePorts(t, 1))
	member := launch.Command{Dir: filepath.Join(t.TempDir(), "member"), Address: address}
	giveDisk(t, smallDisk)(&member)
	cmd := s.command("membership", "--dir", member.Dir, "--listen", address, "--peers", address)
	cmd.Path, cmd.Env = testcluster.Binary(t, "faults"), append(cmd.Env, member.Env...)
	running := s.start(cmd)
	for line := ""; !strings.Contains(line, "waiting for space"); {
		line = running.await("time=")
	}
	running.signal(syscall.SIGTERM)
	running.exits(0)
}
