package sim

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// slowness is a spell in which a node's syncs or packets take longer.
type slowness struct {
	period
	gauge cluster.Gauge
	by    time.Duration
}

// slowDown makes n slow, and now and then its rack or every node too. A spell lasts long enough to be noticed.
func (ns *nemesis) slowDown(n *node, length time.Duration) {
	gauge, by, spread := pick(ns.random, cluster.Sync, cluster.Trip), pick(ns.random, 20*ms, 50*ms, 150*ms), pick(ns.random, 0, 0, 0, 1, 2)
	for _, other := range ns.nodes {
		if other == n || spread == 1 && other.rack == n.rack || spread == 2 {
			other.slow = slowness{other.slow.extended(ns.now, length+4*tick), gauge, by}
		}
	}
}

// slowedBy returns what n's slowness adds to a sync or to a packet that it sends.
func (w *world) slowedBy(n *node, g cluster.Gauge) time.Duration {
	if n.slow.gauge != g || !n.slow.covers(w.now) {
		return 0
	}
	return n.slow.by
}

// pace gives the readings that a real node would work out from its delays.
func (p *process) pace() *cluster.Pace {
	pace := new(cluster.Pace)
	for g, usual := range [...]time.Duration{cluster.Trip: 2 * p.hop, cluster.Sync: p.sync} {
		reading := float32((usual + p.slowedBy(p.node, cluster.Gauge(g))).Seconds())
		pace.Of[g] = cluster.Range{Known: usual > 0, Least: reading, Most: reading}
	}
	return pace
}
