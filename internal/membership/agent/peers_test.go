package agent

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/membership/feed"
)

// peer is an agent whose service never answers.
type peer struct {
	*Agent
	node   cluster.Node
	epochs chan cluster.Epoch
}

func newPeer(t *testing.T, name cluster.NodeName, b cluster.Binding) *peer {
	network, mux := new(transport.Network), http.NewServeMux()
	service, address := testport.Serve(t, http.NotFoundHandler()), testport.Serve(t, mux)
	p := &peer{node: cluster.Node{Name: name, Address: address, State: cluster.NodeDown}, epochs: make(chan cluster.Epoch, 16)}
	p.Agent = New(Options{
		Network: network, Addresses: []string{service}, Registration: cluster.Registration{Peer: cluster.Peer{Node: name}},
		Binding: b, Bind: func(cluster.Binding) error { return nil },
		Health: func() cluster.Health { return cluster.Health{} },
		OnMap: func(_ *View, changed []*cluster.Config) {
			for _, c := range changed {
				p.epochs <- c.Epoch
			}
		},
	})
	p.Routes(mux)
	return p
}

func (p *peer) have(t *testing.T, epoch cluster.Epoch, nodes ...cluster.Node) {
	b := p.binding.Load()
	d := &cluster.Delta{Cluster: b.Cluster, Version: cluster.MapVersion(epoch), Settings: b.Settings, Nodes: nodes, Shards: []*cluster.Config{{Epoch: epoch}}}
	if err := p.mirror.apply(0, d); err != nil {
		t.Fatal(err)
	}
}

func (p *peer) run(t *testing.T) {
	var running sync.WaitGroup
	running.Go(func() { _ = p.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestANodeWithoutALeaderTakesANewerEpochFromAPeer(t *testing.T) {
	first := cluster.Binding{Cluster: "c", Settings: cluster.Settings{Shards: 1}}
	rebuilt := first
	rebuilt.Generation, rebuilt.Rebuild = 1, 7
	for name, c := range map[string]struct {
		binding cluster.Binding
		known   bool
	}{"that it knows": {first, true}, "of a rebuilt service": {rebuilt, true}, "that joined later": {first, false}} {
		t.Run(name, func(t *testing.T) {
			old, informed, epoch := newPeer(t, "old", first), newPeer(t, "informed", c.binding), c.binding.FirstEpoch()+5
			informed.have(t, epoch, old.node, informed.node)
			if c.known {
				old.have(t, 1, old.node, informed.node)
			} else {
				old.have(t, 1, old.node)
				informed.leader = &link{}
				informed.workers.Go(func() { informed.exchangeMaps(t.Context()) })
				t.Cleanup(informed.workers.Wait)
			}
			old.run(t)
			for heard, limit := cluster.Epoch(0), time.After(time.Minute); heard != epoch; {
				select {
				case heard = <-old.epochs:
				case <-limit:
					t.Fatalf("the node stays in epoch %d", heard)
				}
			}
		})
	}
}

func TestANodeThatMissedTheReplacementOfAllMembersLearnsOfThemFromAPeer(t *testing.T) {
	dialled := make(chan struct{})
	notify := sync.OnceFunc(func() { close(dialled) })
	member := testport.Serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { notify() }))
	b := cluster.Binding{Cluster: "c", Settings: cluster.Settings{Shards: 1}}
	away, informed := newPeer(t, "away", b), newPeer(t, "informed", b)
	informed.rosters.own = feed.Roster{Version: 4, Members: []string{member}}
	for _, p := range []*peer{away, informed} {
		p.have(t, 1, away.node, informed.node)
	}
	away.run(t)
	select {
	case <-dialled:
	case <-time.After(time.Minute):
		t.Fatal("the node never dials the new member")
	}
}

func TestAPeersMapOfAnotherClusterOrRebuildIsRefused(t *testing.T) {
	ours := cluster.Binding{Cluster: "c", Settings: cluster.Settings{Shards: 1}, Generation: 1, Rebuild: 7}
	stranger, rival := ours, ours
	stranger.Cluster, rival.Rebuild = "other", 8
	for _, theirs := range []cluster.Binding{stranger, rival} {
		p, other := newPeer(t, "a", ours), newPeer(t, "b", theirs)
		p.have(t, ours.FirstEpoch())
		other.have(t, ours.FirstEpoch()+5)
		other.rosters.own.Generation = theirs.Generation
		if err := p.exchange(t.Context(), p.options.Network.HTTPClient(), other.node.Address, false); err == nil || p.Map().Shards[0].Epoch != ours.FirstEpoch() {
			t.Errorf("the map of %+v is taken (%v)", theirs, err)
		}
		if !slices.Equal(p.rosters.own.Members, p.options.Addresses) {
			t.Errorf("the members of %+v are taken", theirs)
		}
	}
}

func TestANodeWithAPeersMapRegistersWithWhatALeaderGaveIt(t *testing.T) {
	b := cluster.Binding{Cluster: "c", Settings: cluster.Settings{Shards: 1}}
	p, other := newPeer(t, "a", b), newPeer(t, "b", b)
	p.options.Memos = func() []cluster.Memo { return nil }
	own := cluster.Delta{Cluster: b.Cluster, Version: 3, Settings: b.Settings, Shards: []*cluster.Config{{Epoch: 3, Open: true}}}
	if err := p.updated(&feed.Update{Delta: own}); err != nil {
		t.Fatal(err)
	}
	other.have(t, 9)
	if err := p.exchange(t.Context(), p.options.Network.HTTPClient(), other.node.Address, false); err != nil {
		t.Fatal(err)
	}
	p.leader = &link{}
	if r := p.registration(); r.Since != 9 || r.Firsthand.Of(0) != 3 {
		t.Errorf("the node registers with version %d and %+v", r.Since, r.Firsthand)
	}
}
