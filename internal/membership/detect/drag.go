package detect

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// A node may keep its places for its load, for its rack, or since many others are as slow. Its chains go at its
// pace all the same, so an operator is told of it. It is compared with the best third of the nodes, and nothing excuses it.

// dragAfter keeps a passing queue out of the status.
const dragAfter = 2 * time.Second

// drag is a reading that is far above the best peers', and since when there has been one.
type drag struct {
	cause Cause
	since time.Duration
}

// Drag returns what makes a node that is up far slower than the best of its peers, or nil.
func (d *Detector) Drag(n *Node) *Cause {
	if n.State != Up || n.drag == nil || n.heardAt-n.drag.since < dragAfter {
		return nil
	}
	return &n.drag.cause
}

func (d *Detector) weighDrag(n *Node) {
	for g, r := range n.health.Pace.Of {
		if seconds(r.Least) <= d.options.SlowFrom {
			continue
		}
		if best, ok := d.bestReading(n, cluster.Gauge(g)); ok && float64(r.Least) > margin*best {
			n.drag = cmp.Or(n.drag, &drag{since: d.now})
			n.drag.cause = Cause{Gauge: cluster.Gauge(g), Own: float64(r.Least), Peers: best}
			return
		}
	}
	n.drag = nil
}

// bestReading returns what a third of n's peers stay under, if any has a reading.
func (d *Detector) bestReading(n *Node, g cluster.Gauge) (reading float64, ok bool) {
	var readings []float32
	for peer := range d.sample(n) {
		if r := peer.reading(g); r.Known {
			if readings = append(readings, r.Most); len(readings) == mostPeers {
				break
			}
		}
	}
	if len(readings) == 0 {
		return 0, false
	}
	slices.Sort(readings)
	return float64(readings[(len(readings)-1)/3]), true
}
