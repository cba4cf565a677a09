package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// Each delta changes a chain or an address. Every lane must then be where the whole map says.
func TestLanesFollowSmallDeltasAndUnusedLinksEnd(t *testing.T) {
	const nodes, shards = 6, 5
	random := rand.New(rand.NewPCG(1, 0))
	d := newUnconnected(t, true)
	name := func(i int) cluster.NodeName { return cluster.NodeName(fmt.Sprint("n", i)) }
	seen := map[*link]bool{}
	for version := range cluster.MapVersion(2000) {
		delta := &cluster.Delta{Cluster: "c", Version: version + 1, Settings: cluster.Settings{Shards: shards, Replicas: 3}}
		switch node := name(random.IntN(nodes)); random.IntN(8) {
		case 0:
			delta.Removed = []cluster.NodeName{node}
		case 1, 2:
			delta.Nodes = []cluster.Node{{Name: node, Address: fmt.Sprint(node, ":", random.IntN(3))}}
		default:
			delta.Shards = []*cluster.Config{{Shard: cluster.ShardID(random.IntN(shards))}}
			for _, i := range random.Perm(nodes)[:random.IntN(4)] {
				delta.Shards[0].Members = append(delta.Shards[0].Members, cluster.Member{Peer: cluster.Peer{Node: name(i), Run: 1}, Role: cluster.Full})
			}
		}
		if err := d.learn(delta); err != nil {
			t.Fatal(err)
		}
		r, used := d.routes.Load(), map[*link]bool{}
		for i, l := range r.lanes {
			if want, ok := r.endpointOf(i); ok != (l.link != nil) || ok && l.link.endpoint != want {
				t.Fatalf("version %d: lane %d has the link %v, and should send to %v", delta.Version, i, l.link, want)
			} else if ok {
				used[l.link], seen[l.link] = true, true
			}
		}
		for n := range seen {
			if lives := n.life.Err() == nil; lives != used[n] || lives != (d.links[n.endpoint] == n) {
				t.Fatalf("version %d: the link to %v lives: %v; is used: %v", delta.Version, n.endpoint, lives, used[n])
			}
		}
	}
}
