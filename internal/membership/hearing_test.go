package membership

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/group"
)

func TestALeaderThatNoNodeReachesHandsOver(t *testing.T) {
	r := startRig(t)
	leader := r.leader()
	leader.deafToNodes.Store(true)
	r.killAndRepair()
}

func TestALeaderThatMissesAShardsOnlySurvivorHandsOver(t *testing.T) {
	// Among so many, one node is too few for a leader to count as deaf. One shard is never moved, which could lead to a seal that these nodes do not answer.
	r := startRigOf(t, 7, 1)
	r.admin = admin.NewClient(network, []string{r.members[0].Listen})
	t.Cleanup(r.admin.Close)
	status := r.await("the chain is whole", func(s *admin.Status) bool { return s.Whole })
	var chain []*node
	for _, m := range status.Shards[0].Members {
		chain = append(chain, r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return n.name == m.Node })])
	}
	survivor, dead := chain[0], []cluster.Peer{chain[1].peer, chain[2].peer}
	r.leader().deafTo.Store(&survivor.name)
	// The rig knows a stream by the name in it, and the service ignores a node's cut from itself.
	survivor.cut.Store(&[]cluster.Peer{survivor.peer, dead[0], dead[1]})
	survivor.Nudge()
	for _, n := range r.nodes {
		if n != survivor {
			n.cut.Store(&dead)
		}
	}
	chain[1].stop()
	chain[2].stop()
	r.await("the shard serves without the dead", func(s *admin.Status) bool {
		isDead := func(m admin.Member) bool { return m.Node == dead[0].Node || m.Node == dead[1].Node }
		return s.Current && s.Shards[0].Available && !slices.ContainsFunc(s.Shards[0].Members, isDead)
	})
}

func TestTheWaitForNodesAfterALongOutageEndsOnceTheyWouldHaveDialledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newService(new(Options), nil)
		outage := group.Outage{Start: time.Now().Add(-time.Hour), End: time.Now()}
		s.sessions["dead"] = &stream{heardAt: outage.Start.Add(time.Second)}
		if time.Sleep(3 * time.Second); !s.awaitsNodesLocked(outage) {
			t.Error("the leader does not wait for a node that has yet to give up its stream")
		}
		if time.Sleep(3 * time.Second); s.awaitsNodesLocked(outage) {
			t.Error("the leader still repairs nothing")
		}
	})
}

func TestALeaderThatIsCutOffWithItsRackDeclaresNobodyDown(t *testing.T) {
	r := startRig(t)
	leader := r.leader()
	// The first node shares the leader's rack, and loses all others when the leader does.
	var others []cluster.Peer
	for _, n := range r.nodes[1:] {
		others = append(others, n.peer)
	}
	cut := func(on bool) {
		for _, m := range r.others(leader) {
			m.slow.Store(on)
		}
		for _, n := range r.nodes[1:] {
			n.hung.Store(on)
		}
	}
	r.nodes[0].sawDown.Store(false)
	cut(true)
	r.nodes[0].cut.Store(&others)
	time.Sleep(350 * time.Millisecond)
	r.nodes[0].cut.Store(new([]cluster.Peer))
	r.nodes[0].Nudge()
	cut(false)
	time.Sleep(time.Second)
	r.await("the cluster is whole", func(s *admin.Status) bool { return s.Whole })
	if r.nodes[0].sawDown.Load() {
		t.Error("a map has shown a node as down")
	}
}

func TestAwaitRestoreCountsOnlyAtTheFirstStart(t *testing.T) {
	r := startRig(t)
	for _, m := range r.members {
		m.stop()
		m.AwaitRestore = true
	}
	for _, m := range r.members {
		m.start(t)
	}
	if s := r.await("the service is back", func(s *admin.Status) bool { return s.Current }); s.Settings.AwaitRestore {
		t.Fatal("the cluster awaits a restore")
	}
	r.killAndRepair()
}
