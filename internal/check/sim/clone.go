package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// cloneNode freezes n's machine, and starts a clone on a copy of its disk from earlier in the run.
// The clone goes silent when the original wakes, which then has to get its name back from its own successor.
func (ns *nemesis) cloneNode(n *node, length time.Duration) {
	original, image := n.latest, n.disk.clone()
	ns.after(ns.upTo(length), func() {
		if original.dead || original != n.latest || !ns.active || !ns.countLoss(n, ns.shardsOf(n)) {
			return
		}
		original.pause = original.pause.extended(ns.now, tick+length)
		own, kept := n.disk, slices.DeleteFunc(slices.Clone(n.disk.runs), func(run cluster.RunID) bool { return !n.kept(run) })
		ns.replaceDisk(n, image)
		n.latest = nil
		ns.start(n)
		ns.after(original.pause.remaining(ns.now)-1, func() { ns.wakeOriginal(original, own, kept) })
	})
}

// wakeOriginal costs the chains the clone's disk. If they cannot bear that, the original ends instead.
func (ns *nemesis) wakeOriginal(p *process, own disk, kept []cluster.RunID) {
	if n := p.node; ns.active && !n.destroyed && ns.swapDisk(n, own, 0) {
		ns.logf("%v wakes, with its own disk", p.peer)
		n.latest, n.regained = p, kept
		// Its session has not been kept up to date.
		p.disconnect()
		return
	}
	p.dead = true
	p.release()
}
