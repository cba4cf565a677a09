package detect

import "time"

// Peers alone cannot tell a busy disk from a bad one: under a flood of writes the weakest disk falls behind
// first, while the others are still quick. But the flood shows, and a stand-in would only get it too. So a node
// may wait for as long as a modest disk needs for a second of its writes, beyond those that trouble no disk.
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

// writing is the load that a node puts on its disk.
type writing struct {
	rate    float64
	ratedAt time.Duration
	// highRate outlasts a stall, in which nothing is written.
	highRate peak
}

func (d *Detector) noteWrites(n *Node, rate float32) {
	n.rate += (float64(rate) - n.rate) * min(float64(d.now-n.ratedAt)/float64(burstTime), 1)
	n.ratedAt = d.now
	n.highRate.note(d.now, n.rate, writesMemory)
}

// Busy reports whether n writes enough to hold its own disk up.
func (d *Detector) Busy(n *Node) bool { return n.rate > easyWrites }

// busyFor returns the wait that n's own writes explain.
func (d *Detector) busyFor(n *Node) time.Duration {
	excess := max(n.highRate.left(d.now)-easyWrites, 0)
	return min(time.Duration(excess/modestDisk*float64(time.Second)), maxBusy*d.options.Stall)
}
