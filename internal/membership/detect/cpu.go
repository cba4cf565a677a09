package detect

import "example.com/catena/internal/base/protocol/cluster"

// A node that does much work and has to wait for a core will also pause, for a collection or behind its own
// threads. The margin is applied twice to those waits, and once more if it has far more work than its peers.
// Full cores excuse nothing by themselves: under an ordinary load such a node turns calls away (journal/full-cores.md).

// easyCPU is a share of a node's cores.
const easyCPU = 0.15

func (d *Detector) noteCPU(n *Node, p *cluster.Pace) {
	if pause := margin * margin * seconds(p.Of[cluster.Lag].Most); p.CPULoad > easyCPU && margin*pause > d.options.leastStall {
		if n.ownPause.noteOverload(d.now, pause); d.hot(n) {
			n.hotPause.noteOverload(d.now, margin*pause)
		}
	}
}

// hot reports whether n uses several times the CPU of most of its peers.
func (d *Detector) hot(n *Node) bool {
	return d.mostPeersOf(n, func(peer *Node) bool { return (margin-1)*peer.health.Pace.CPULoad < n.health.Pace.CPULoad })
}

// starved reports whether n's cores are several times as full as most of its peers' have lately been.
func (d *Detector) starved(n *Node) bool {
	return n.health.Pace != nil && d.mostPeersOf(n, func(peer *Node) bool {
		busy := peer.busyCores.left(d.now)
		return busy > 0 && (margin-1)*busy < float64(n.health.Pace.BusyCores)
	})
}

func (d *Detector) mostPeersOf(n *Node, are func(*Node) bool) bool {
	peers, alike := 0, 0
	for peer := range d.sample(n) {
		if !peer.reading(cluster.Lag).Known {
			continue
		}
		if are(peer) {
			alike++
		}
		if peers++; peers == mostPeers {
			break
		}
	}
	return 2*alike > peers
}
