package detect

import (
	"time"

	"example.com/catena/internal/base/cluster"
)

// Peers alone cannot tell a busy node from a bad one: under a flood the weakest falls far behind while the
// others have hardly begun to. A stand-in would only get the flood too, so two signs of one excuse a node.
//
// It may wait for as long as a modest disk needs for a second of its writes, beyond those that trouble no disk.
// And once a third of the nodes have waits that would count as slow, the cluster is strained. Queues then
// differ much more than speeds do, so the margin is applied twice, and no time-out is lowered.
const (
	// easyWrites and modestDisk are in bytes a second.
	easyWrites = 48 << 20
	modestDisk = 64 << 20
	// A burst of writes is spread over burstTime, and what was written holds a disk up for writesMemory.
	burstTime    = 2 * time.Second
	writesMemory = 15 * time.Second
	// maxBusy bounds what a load excuses, in times Options.Stall.
	maxBusy = 8
)

// loading is what shows of a node's load.
type loading struct {
	// commitWaits are the longest that it has added to a commit.
	commitWaits peak
	// rate is that of its writes.
	rate    float64
	ratedAt time.Duration
	// highRate outlasts a stall, in which nothing is written.
	highRate peak
}

func (d *Detector) noteLoad(n *Node, p *cluster.Pace) {
	n.commitWaits.noteOverload(d.now, seconds(max(p.Of[cluster.Lag].Most, p.Of[cluster.Trip].Most, p.Of[cluster.Sync].Most)))
	n.rate += (float64(p.WriteLoad) - n.rate) * min(float64(d.now-n.ratedAt)/float64(burstTime), 1)
	n.ratedAt = d.now
	n.highRate.note(d.now, n.rate, writesMemory)
}

func (d *Detector) weighStrain(live int) {
	floor := margin * d.options.SlowFrom
	d.strain = 0
	if need := d.need(max(live/3, d.cluster.Tolerated), floor, func(n *Node) peak { return n.commitWaits }); need > floor {
		d.strain = min(margin*need, maxBusy*d.options.Stall)
	}
}

// Busy reports whether n writes enough to hold its own disk up.
func (d *Detector) Busy(n *Node) bool { return n.rate > easyWrites }

// busyFor returns the wait that n's own writes explain.
func (d *Detector) busyFor(n *Node) time.Duration {
	excess := max(n.highRate.left(d.now)-easyWrites, 0)
	return min(time.Duration(excess/modestDisk*float64(time.Second)), maxBusy*d.options.Stall)
}
