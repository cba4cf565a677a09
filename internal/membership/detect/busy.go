package detect

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Peers alone cannot tell a busy node from a bad one. flood.go says what a node's own bytes excuse, and cpu.go what its work does.
//
// Once a third of the nodes have waits that would count as slow, the cluster is strained. Queues then
// differ much more than speeds do, so the margin is applied twice.

// maxBusy bounds what a load excuses, in times Options.Stall.
const maxBusy = 8

// loading is what shows of a node's load.
type loading struct {
	// commitWaits are the longest that it has added to a commit, and trips its lasting round trips.
	commitWaits, trips peak
	// diskQueues are its disk's lasting waits, and stalls include one that goes on.
	diskQueues, stalls peak
	// ownPause is the pause that its own work explains, and hotPause the same while it is hot.
	ownPause, hotPause peak
	// busyCores is how full its cores have been, and coreWaits the longest that it has waited for one.
	busyCores, coreWaits peak
	carrying             [carriers]carrying
	pacedAt              time.Duration
}

func (d *Detector) noteLoad(n *Node, p *cluster.Pace) {
	n.commitWaits.noteOverload(d.now, seconds(max(p.Of[cluster.Lag].Most, p.Of[cluster.Trip].Most, p.Of[cluster.Sync].Most)))
	n.diskQueues.noteOverload(d.now, seconds(max(p.Of[cluster.Sync].Least, p.Of[cluster.Read].Least)))
	n.trips.noteOverload(d.now, seconds(p.Of[cluster.Trip].Least))
	n.busyCores.note(d.now, float64(p.BusyCores), overloadMemory)
	n.coreWaits.noteOverload(d.now, seconds(p.Of[cluster.Lag].Most))
	d.noteCPU(n, p)
	for by := range carriers {
		d.noteCarried(n, by, p, d.now-n.pacedAt)
	}
	n.pacedAt = d.now
	// A silence is costly to wait for, so a link's queue excuses one only as far as it shows.
	n.ownPause.noteOverload(d.now, min(d.queueIn(n, network), margin*seconds(p.Of[cluster.Trip].Most)))
}

// pauseFor returns the pause that n's own work explains, or the cluster's.
func (d *Detector) pauseFor(n *Node) time.Duration {
	own := max(n.ownPause.left(d.now), n.hotPause.left(d.now))
	return max(min(time.Duration(own), maxBusy*d.options.Stall), d.strainPause, d.callTime()/2)
}

func (d *Detector) weighStrain(live int) {
	floor, longest := margin*d.options.SlowFrom, maxBusy*d.options.Stall
	// queues returns so many times the waits that a share of the nodes have, if those count as slow.
	queues := func(need func(int, time.Duration, func(*Node) peak) time.Duration, times time.Duration, share int, waits func(*Node) peak) time.Duration {
		if need := need(max(live/share, d.cluster.Tolerated), floor, waits); need > floor {
			return min(need/margin*times, longest)
		}
		return 0
	}
	commits := func(n *Node) peak { return n.commitWaits }
	// A slow rack must not pass for the strain that would excuse it.
	d.strain, d.strainPause = queues(d.sharedNeed, margin*margin, 3, commits), queues(d.need, 2*margin, 2, commits)
	d.usualTrips = d.need(max(live/2, d.cluster.Tolerated), d.options.SlowFrom, func(n *Node) peak { return n.trips })
	d.diskStrain = max(
		queues(d.need, margin*margin, 3, func(n *Node) peak { return n.diskQueues }),
		d.need(max(live/3, d.cluster.Tolerated), d.options.leastStall, func(n *Node) peak { return n.stalls }),
	)
}

// stallFor returns for how long n's own writes, or a bulk load's, may stop its disk, or a link that carries them.
func (d *Detector) stallFor(n *Node) time.Duration {
	own := min(d.queueIn(n, disk), maxBusy*d.options.Stall)
	if d.strain > 0 {
		own = min(margin*d.queueIn(n, disk), sharedStall*d.options.Stall)
	}
	return max(own, d.callTime())
}
