package main

import (
	"slices"
	"syscall"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAWaitGoesOnWhileTwoFollowersCannotReachEachOther(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}, Binary: testcluster.Binary(t, "faults"), Prepare: func(c *launch.Command) {
		c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
		if err := (&fault.Switches{Self: c.Address}).Write(c.Dir + ".faults"); err != nil {
			t.Error(err)
		}
	}})
	s := &site{shell: newShell(t, c.Address()), Cluster: c}
	s.ok("wait")
	status := s.awaitStatus("a member leads", func(status *admin.Status) bool { return status.Current })
	followers := slices.DeleteFunc(status.Membership, func(m admin.ServiceMember) bool { return m.Leader })
	cut := func(peers ...string) {
		p := c.Process(followers[0].Name)
		s.must((&fault.Switches{Self: p.Address, CutIn: peers, CutOut: peers}).Write(p.Dir + ".faults"))
		s.must(syscall.Kill(p.PID(), fault.Signal))
	}
	cut(followers[1].Address)
	s.awaitStatus("the cut shows", func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Membership, func(m admin.ServiceMember) bool { return slices.Contains(m.Misses, followers[1].Address) })
	})
	s.fails(failure, "", "wait", "--for", "6s")
	cut()
	s.ok("wait")
}
