package detect

import "example.com/catena/internal/base/protocol/cluster"

// A rack that is slow as a whole is judged like a node, against the other racks. But it takes a large part
// of the cluster with it, so the others must be able to take its places (journal/slow-racks.md).

// fullCores is the share of their cores at which the other racks' nodes would be the next to be slow.
const fullCores = 0.8

// rackShares reports whether most other nodes of n's rack are over the limit too.
func (d *Detector) rackShares(n *Node, g cluster.Gauge, limit float64) bool {
	mates, over := 0, 0
	for _, o := range d.nodes {
		if r := o.reading(g); o != n && o.rack == n.rack && r.Known {
			if mates++; float64(r.Most) > wellShare*limit {
				over++
			}
		}
	}
	return 2*over > mates
}

// canSpareRack reports whether the other racks have the nodes and the cores for the chains of n's. A chain gives its third
// rack up for a fault. But long round trips may be a distance that the operator has chosen, and then it keeps all of them.
func (d *Detector) canSpareRack(n *Node, g cluster.Gauge) bool {
	needed := d.cluster.Tolerated + 1
	if g != cluster.Trip {
		needed = min(needed, 2)
	}
	racks, mates, others, work := map[string]bool{}, 0, 0, 0.0
	for _, o := range d.nodes {
		if o.State.InContact() && o.health.Pace != nil {
			work += float64(o.health.Pace.CPULoad)
		}
		if o.rack == n.rack {
			mates++
		} else if o.State == Up {
			if others++; len(racks) < needed {
				racks[o.rack] = true
			}
		}
	}
	return len(racks) == needed && others > mates && work < fullCores*float64(others)
}
