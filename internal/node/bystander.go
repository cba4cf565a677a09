package node

import (
	"math/rand/v2"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// bystander is replica.Options.Bystander. It leaves out the nodes that this one seems not to reach.
func (n *node) bystander(except []cluster.Member) (_ cluster.Peer, found bool) {
	m := n.newestMap()
	if m == nil {
		return cluster.Peer{}, false
	}
	var peers []cluster.Peer
	for name, other := range m.Nodes {
		peer, named := cluster.Peer{Node: name, Run: other.Run}, func(m cluster.Member) bool { return m.Node == name }
		if other.State == cluster.NodeUp && !slices.ContainsFunc(except, named) && !n.mesh.Doubts(peer) {
			peers = append(peers, peer)
		}
	}
	if len(peers) == 0 {
		return cluster.Peer{}, false
	}
	return peers[rand.IntN(len(peers))], true
}
