package detect

import (
	"time"

	"example.com/catena/internal/base/cluster"
)

// Peers alone cannot tell a busy node from a bad one. flood.go says what a node's own bytes excuse.
//
// Once a third of the nodes have waits that would count as slow, the cluster is strained. Queues then
// differ much more than speeds do, so the margin is applied twice.
//
// A node that does much work and has to wait for a core will also pause, for a collection or behind its own
// threads. The margin is applied twice to those waits too, and once more if it has far more work than its peers.
const (
	// easyCPU is a share of a node's cores.
	easyCPU = 0.15
	// maxBusy bounds what a load excuses, in times Options.Stall.
	maxBusy = 8
)

// loading is what shows of a node's load.
type loading struct {
	// commitWaits are the longest that it has added to a commit.
	commitWaits peak
	// diskQueues are its disk's lasting waits, and stalls include one that goes on.
	diskQueues, stalls peak
	// ownPause is the pause that its own work explains, and hotPause the same while that is far more than its peers'.
	ownPause, hotPause peak
	carrying           [carriers]carrying
	pacedAt            time.Duration
}

func (d *Detector) noteLoad(n *Node, p *cluster.Pace) {
	n.commitWaits.noteOverload(d.now, seconds(max(p.Of[cluster.Lag].Most, p.Of[cluster.Trip].Most, p.Of[cluster.Sync].Most)))
	n.diskQueues.noteOverload(d.now, seconds(max(p.Of[cluster.Sync].Least, p.Of[cluster.Read].Least)))
	if pause := margin * margin * seconds(p.Of[cluster.Lag].Most); p.CPULoad > easyCPU && margin*pause > d.options.leastStall {
		if n.ownPause.noteOverload(d.now, pause); d.hot(n) {
			n.hotPause.noteOverload(d.now, margin*pause)
		}
	}
	for by := range carriers {
		d.noteCarried(n, by, p, d.now-n.pacedAt)
	}
	n.pacedAt = d.now
	// A silence is costly to wait for, so a link's queue excuses one only as far as it shows.
	n.ownPause.noteOverload(d.now, min(d.queueIn(n, network), margin*seconds(p.Of[cluster.Trip].Most)))
}

// hot reports whether n uses several times the CPU of most of its peers.
func (d *Detector) hot(n *Node) bool {
	peers, cool := 0, 0
	for peer := range d.sample(n) {
		if peer.reading(cluster.Lag).Known {
			if peers++; (margin-1)*peer.health.Pace.CPULoad < n.health.Pace.CPULoad {
				cool++
			}
		}
		if peers == mostPeers {
			break
		}
	}
	return 2*cool > peers
}

// pauseFor returns the pause that n's own work explains, or the cluster's.
func (d *Detector) pauseFor(n *Node) time.Duration {
	own := max(n.ownPause.left(d.now), n.hotPause.left(d.now))
	return max(min(time.Duration(own), maxBusy*d.options.Stall), d.strainPause)
}

func (d *Detector) weighStrain(live int) {
	floor, longest := margin*d.options.SlowFrom, maxBusy*d.options.Stall
	// queues returns so many times the waits that a share of the nodes have, if those count as slow.
	queues := func(times time.Duration, share int, waits func(*Node) peak) time.Duration {
		if need := d.need(max(live/share, d.cluster.Tolerated), floor, waits); need > floor {
			return min(need/margin*times, longest)
		}
		return 0
	}
	commits := func(n *Node) peak { return n.commitWaits }
	d.strain, d.strainPause = queues(margin*margin, 3, commits), queues(2*margin, 2, commits)
	d.diskStrain = max(
		queues(margin*margin, 3, func(n *Node) peak { return n.diskQueues }),
		d.need(max(live/3, d.cluster.Tolerated), d.options.leastStall, func(n *Node) peak { return n.stalls }),
	)
}

// stallFor returns for how long n's own writes may stop its disk, or a link that carries them.
func (d *Detector) stallFor(n *Node) time.Duration {
	if d.strain > 0 {
		return min(margin*d.queueIn(n, disk), sharedStall*d.options.Stall)
	}
	return min(d.queueIn(n, disk), maxBusy*d.options.Stall)
}
