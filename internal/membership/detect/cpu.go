package detect

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
)

// A node that does much work and has to wait for a core will also pause, for a collection or behind its own
// threads. So the margin is applied twice to those waits. It is applied once more if the node is hot, which is
// when its work explains why it waits for longer than its peers. All its gauges then rise, and those waits excuse them.
//
// Work explains that if the node has far more of it than they. It also does if the work fills the node's cores and not theirs: a machine that is
// a little weaker then has far longer queues. So what counts there is speed. Nodes that still get one part in margin of their cores
// are within the margin of any peer. If they get less, or the cores are not full, something else holds them back (journal/full-cores.md).
const (
	// These are shares of a node's cores.
	easyCPU, fullCPU = 0.15, 0.75
)

// noteCPU takes n's new pace, which has lasted for elapsed.
func (d *Detector) noteCPU(n *Node, p *cluster.Pace, elapsed time.Duration) {
	pause := margin * margin * seconds(p.Of[cluster.Lag].Most)
	waits := margin*pause > d.options.leastStall
	if waits && p.CPULoad > easyCPU {
		n.ownPause.noteOverload(d.now, pause)
	}
	if waits && d.hot(n, p) {
		n.hotPause.noteOverload(d.now, margin*pause)
		n.heat = min(n.heat+elapsed, overloadMemory)
	} else {
		n.heat = max(n.heat-elapsed, 0)
	}
}

// queueForCPU returns the longest wait that n's work explains. A node that something else begins to
// starve is hot for a moment on its way, so the excuse outlasts the heat only by as long as that has lasted.
func (d *Detector) queueForCPU(n *Node) time.Duration {
	if n.heat == 0 {
		return 0
	}
	return min(time.Duration(n.hotPause.left(d.now)), maxBusy*d.options.Stall)
}

// hot reports whether most of n's peers have a far easier time of their work.
func (d *Detector) hot(n *Node, p *cluster.Pace) bool {
	works, fills := p.CPULoad > easyCPU, p.Cores.Busy > fullCPU && margin*d.workOnCores(n) >= 1
	if !works && !fills {
		return false
	}
	peers, cool := 0, 0
	for peer := range d.sample(n) {
		if !peer.reading(cluster.Lag).Known {
			continue
		}
		theirs := peer.health.Pace
		if works && (margin-1)*theirs.CPULoad < p.CPULoad || fills && spare(theirs) > 2*spare(p) {
			cool++
		}
		if peers++; peers == mostPeers {
			break
		}
	}
	return 2*cool > peers
}

// spare returns the idle share of a node's cores. Differences between nearly full ones are noise.
func spare(p *cluster.Pace) float32 { return max(1-p.Cores.Busy, (1-fullCPU)/margin) }

// workOnCores returns the share of n's cores that goes to the nodes which run on them.
func (d *Detector) workOnCores(n *Node) (share float32) {
	for _, mate := range d.byHost[n.host] {
		if p := mate.health.Pace; p != nil && mate.Connected() && !mate.State.Gone() && p.Cores.First == n.health.Pace.Cores.First {
			share += p.Cores.Own
		}
	}
	return share
}

// lodge notes the host on which n runs.
func (d *Detector) lodge(n *Node, host string) {
	d.byHost[n.host] = slices.DeleteFunc(d.byHost[n.host], func(mate *Node) bool { return mate == n })
	n.host, d.byHost[host] = host, append(d.byHost[host], n)
}
