package membership

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got the error %v, want one with %q", err, text)
	}
}

func TestStatusAndMapFromAnyProcess(t *testing.T) {
	r := startRig(t)
	for _, address := range []string{r.nodes[1].address, r.members[0].Listen, r.members[1].Listen, r.members[2].Listen} {
		r.admin = admin.NewClient(network, []string{address})
		s := r.await("all is well", func(s *admin.Status) bool { return s.Whole && s.Problem == "" })
		r.admin.Close()
		if n := s.Nodes[2]; n.Name != "n2" || n.PID != 3 || n.Dir != "data" || n.Address != r.nodes[2].address {
			t.Errorf("node: %+v", n)
		}
		if len(s.Shards) != 8 || len(s.Shards[0].Members) != 3 || len(s.Membership) != 3 || s.Membership[0].PID != os.Getpid() {
			t.Errorf("status: %+v", s)
		}
	}
	eventually(t, "a node has the map", func() bool { m := r.nodes[1].Map(); return m != nil && m.Shards[7].Open })
	resp := must(http.Get(network.URL(r.nodes[1].address, cluster.MapPath)))(t) //nolint:bodyclose // closed on the next line
	defer resp.Body.Close()
	var delta cluster.Delta
	check(t, json.NewDecoder(resp.Body).Decode(&delta))
	if len(delta.Shards) != 8 || len(delta.Nodes) != 4 {
		t.Errorf("the whole map: %+v", delta)
	}
}

func TestNodeLearnsTheTimeAndKeepsItWithoutTheService(t *testing.T) {
	r := startRig(t)
	trusted := func() bool { return r.nodes[0].ClockDoubt(time.Now()) < time.Minute }
	eventually(t, "the members confirm the node's clock", trusted)
	for _, m := range r.members {
		m.stop()
	}
	eventually(t, "the node has lost the service", func() bool { return !r.nodes[0].InContact() })
	if !trusted() {
		t.Error("the node no longer knows the time")
	}
}

func TestRepairAfterLeaderDies(t *testing.T) {
	r := startRig(t)
	r.leader().stop()
	r.killAndRepair()
}

func TestRepairAfterLeaderGoesSilent(t *testing.T) {
	r := startRig(t)
	r.leader().silent.Store(true)
	r.killAndRepair()
}

func TestLostQuorum(t *testing.T) {
	r := startRig(t)
	leader := r.leader()
	for _, m := range r.others(leader) {
		m.stop()
	}
	before := r.await("the status is not current", func(s *admin.Status) bool { return !s.Current })
	leader.stop()
	s := r.await("the node answers alone", func(s *admin.Status) bool { return s.Nodes[0].PID == 0 })
	if s.Ready || s.Problem != admin.Unreachable || len(s.Shards) != 8 || len(s.Membership) != 3 || s.Version > before.Version {
		t.Errorf("status without the service: %+v", s)
	}
	wantError(t, r.admin.Drain(t.Context(), "n3"), "unreachable")

	for _, m := range r.members {
		m.start(t)
	}
	if after := r.await("the service is back", func(s *admin.Status) bool { return s.Whole }); after.Cluster != s.Cluster {
		t.Errorf("cluster %q became %q", s.Cluster, after.Cluster)
	}
	r.killAndRepair()
}

func TestCallWaitsForANodeToFindTheServiceAgain(t *testing.T) {
	r := startRig(t)
	for _, m := range r.members {
		m.stop()
	}
	eventually(t, "the node has lost the service", func() bool {
		err := r.admin.Drain(t.Context(), "n3")
		return err != nil && strings.Contains(err.Error(), "unreachable from this node")
	})
	for _, m := range r.members {
		m.start(t)
	}
	check(t, r.admin.Drain(t.Context(), "n3"))
}

// A node's streams outlast the members for a moment, so it takes them for reachable.
func TestCallSaysThatTheServiceIsUnreachableBeforeTheStreamsEnd(t *testing.T) {
	r := startRig(t)
	for _, m := range r.members {
		m.listener.Store(nil)
	}
	wantError(t, r.admin.Drain(t.Context(), "n3"), "unreachable from this node")
}

func TestNothingIsPublishedWithoutQuorum(t *testing.T) {
	r := startRig(t)
	leader := r.leader()
	for _, m := range r.others(leader) {
		m.stop()
	}
	// The leader has yet to notice, and plans to add this node.
	late := startNode(t, 9, "", []string{leader.Listen})
	r.await("the leader steps down", func(s *admin.Status) bool { return !s.Current })
	for _, n := range append(r.nodes, late) {
		if m := n.Map(); m != nil && m.Nodes[late.name].Name != "" {
			t.Errorf("%s was told of a change that cannot have committed", n.name)
		}
	}
}

func TestMembersReturnWithOldAndEmptyDisks(t *testing.T) {
	r := startRig(t)
	before := r.await("there is a leader", func(s *admin.Status) bool { return s.Current })
	old, wiped := r.members[0], r.members[1]
	old.stop()
	backup := t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(old.Dir)))
	old.start(t)
	check(t, r.admin.Drain(t.Context(), "n3"))
	r.await("all members are up", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Membership, func(m admin.ServiceMember) bool { return m.State != admin.ServiceUp })
	})

	for _, m := range []*member{old, wiped} {
		for _, m := range r.members {
			m.stop()
		}
		check(t, os.RemoveAll(m.Dir))
		if m == old {
			check(t, os.CopyFS(m.Dir, os.DirFS(backup)))
		}
		for _, m := range r.members {
			m.start(t)
		}
		s := r.await("the service is back", func(s *admin.Status) bool { return s.Current })
		if s.Cluster != before.Cluster || !s.Nodes[3].Draining {
			t.Fatalf("after %s lost its disk: %+v", m.Name, s)
		}
		// One disk may fail at a time, so this one must be level again first.
		own := admin.NewClient(network, []string{m.Listen})
		r.others(m)[0].stop()
		check(t, own.Drain(t.Context(), "n3"))
		own.Close()
	}
}

func TestReplaceMember(t *testing.T) {
	r := startRig(t)
	gone, kept := r.members[0], r.members[1:]
	fresh := newMember(t, "m3")
	fresh.Peers = []string{kept[0].Listen, kept[1].Listen, fresh.Listen}
	wantError(t, r.admin.ReplaceMember(t.Context(), gone.Listen, fresh.Listen), "still running")
	wantError(t, r.admin.ReplaceMember(t.Context(), fresh.Listen, gone.Listen), "the old address comes first")
	gone.stop()
	wantError(t, r.admin.ReplaceMember(t.Context(), gone.Listen, fresh.Listen), "start the new member")
	fresh.start(t)
	r.members = append(r.members, fresh)
	wantError(t, r.admin.ReplaceMember(t.Context(), fresh.Listen, gone.Listen), "the old address comes first")
	check(t, r.admin.ReplaceMember(t.Context(), gone.Listen, fresh.Listen))
	check(t, r.admin.ReplaceMember(t.Context(), gone.Listen, fresh.Listen))
	r.await("the new member is up", func(s *admin.Status) bool {
		return s.Current && s.Membership[2].Name == "m3" && s.Membership[2].State == admin.ServiceUp
	})

	gone.start(t)
	wantError(t, <-gone.ended, "was replaced")

	// The new member can lead nodes that were never given its address.
	for leader := r.leader(); leader != fresh; leader = r.leader() {
		leader.stop()
		r.leader()
		leader.start(t)
		r.await("it is back", func(s *admin.Status) bool { return s.Current && !strings.Contains(s.Problem, "membership member") })
	}
	r.killAndRepair()
}

func TestReplaceMemberAfterAllRestart(t *testing.T) {
	r := startRig(t)
	for _, m := range r.members {
		m.stop()
	}
	gone, fresh := r.members[0], newMember(t, "m3")
	fresh.Peers = []string{r.members[1].Listen, r.members[2].Listen, fresh.Listen}
	r.members[0] = fresh
	for _, m := range r.members {
		m.start(t)
	}
	r.await("the status says whom the members wait for", func(s *admin.Status) bool {
		return !s.Current && slices.ContainsFunc(s.Membership, func(m admin.ServiceMember) bool { return strings.Contains(m.Problem, gone.Listen) })
	})
	check(t, r.admin.ReplaceMember(t.Context(), gone.Listen, fresh.Listen))
	r.killAndRepair()
}

func TestOperatorCalls(t *testing.T) {
	r := startRig(t)
	ctx := t.Context()
	wantError(t, r.admin.Drain(ctx, "nobody"), `no node named "nobody"`)
	wantError(t, r.admin.AcceptLoss(ctx, 99, ""), "no shard 99")
	wantError(t, r.admin.Call(ctx, admin.AcceptLossPath, admin.Request{}), `needs a "shard"`)
	wantError(t, r.admin.Remove(ctx, "n3"), "drain it")
	check(t, r.admin.Drain(ctx, "n2"))
	check(t, r.admin.Undrain(ctx, "n2"))
	check(t, r.admin.Drain(ctx, "n3"))
	r.await("the node is drained", func(s *admin.Status) bool { return s.Whole && s.Nodes[3].Replicas == 0 && !s.Nodes[2].Draining })
	r.nodes[3].stop()
	r.await("the node is down", func(s *admin.Status) bool { return s.Nodes[3].State == cluster.NodeDown })
	check(t, r.admin.DeclareDestroyed(ctx, "n3"))
	check(t, r.admin.Remove(ctx, "n3"))
	// A call whose answer was lost is repeated.
	check(t, r.admin.Remove(ctx, "n3"))
	eventually(t, "the nodes forget it", func() bool { return len(r.nodes[1].Map().Nodes) == 3 })
}

func TestNodeOfAnotherCluster(t *testing.T) {
	r := startRig(t)
	stranger := startNode(t, 9, "other", r.members[0].Peers)
	eventually(t, "the node says why it stays out", func() bool { return strings.Contains(stranger.Refusal(), `belongs to cluster "other"`) })
	if s := r.await("there is a leader", func(s *admin.Status) bool { return s.Current }); len(s.Nodes) != 4 || stranger.Map() != nil {
		t.Errorf("the stranger got in: %+v", s.Nodes)
	}
	if len(stranger.ended) > 0 {
		t.Errorf("the node has ended: %v", <-stranger.ended)
	}
}

func TestRefusedStarts(t *testing.T) {
	r := startRig(t)
	m := r.members[0]
	twin := newMember(t, "twin")
	twin.Dir, twin.Peers = m.Dir, []string{twin.Listen}
	twin.start(t)
	wantError(t, <-twin.ended, "lock the folder")

	m.stop()
	m.IDWindow = time.Minute
	m.start(t)
	wantError(t, <-m.ended, "--id-window is 1m0s here, but the cluster was started with 1h0m0s")
}

func TestBadOptions(t *testing.T) {
	for text, spoil := range map[string]func(*Options){
		"own address":  func(o *Options) { o.Advertise = "127.0.0.1:9" },
		"twice":        func(o *Options) { o.Peers = append(o.Peers, "a:1", "a:1") },
		"use 3 or 5":   func(o *Options) { o.Peers = append(o.Peers, "a:1") },
		"missing port": func(o *Options) { o.Peers = append(o.Peers, "a") },
		"min-copies":   func(o *Options) { o.MinCopies = 4 },
		"--shards":     func(o *Options) { o.Shards = 1 << 20 },
	} {
		o := Options{Dir: "d", Listen: "127.0.0.1:1", Peers: []string{"127.0.0.1:1"}, Shards: 1, Replicas: 3, MinCopies: 2, IDWindow: time.Hour}
		spoil(&o)
		wantError(t, o.complete(), text)
	}
}
