package detect

import "time"

// No gauge tells a queue from a fault that sets in as the load rises. But the calls tell what there is to gain by a replacement.
// In a bulk load they are few, and each takes long anyway: a stand-in would spare them little, and the node would have a great
// deal to copy. Where they grow with the bytes, the load is the ordinary one, and many callers wait (journal/floods.md).

// mostGrowth is how many times over the calls can grow at once without being an overload.
const mostGrowth = 3

// traffic is what the whole cluster is asked to do.
type traffic struct {
	// calls is in a second, and callBytes is what the nodes write for each while most of them have a load.
	calls     float64
	callBytes peak
}

func (d *Detector) weighTraffic(live int) {
	bytes, loaded := 0.0, 0
	d.calls = 0
	for _, n := range d.nodes {
		if n.health.Pace == nil || !n.State.InContact() {
			continue
		}
		given := n.carrying[disk].given
		if d.calls, bytes = d.calls+float64(n.health.Pace.Calls), bytes+given; given > carrierKinds[network].leastEasy {
			loaded++
		}
	}
	if 2*loaded > live && d.calls > 0 {
		d.callBytes.note(d.now, bytes/d.calls, burstTime)
	}
}

// callTime returns how long a modest link needs for the bytes of one call.
func (d *Detector) callTime() time.Duration {
	return min(seconds(float32(d.callBytes.left(d.now)/carrierKinds[network].modest)), maxBusy*d.options.Stall)
}

// growth returns by how many times more calls have raised the load that is ordinary for a carrier.
func (d *Detector) growth(c *carrying) float64 {
	if d.calls <= c.easyCalls || d.calls > mostGrowth*c.easyCalls {
		return 1
	}
	return d.calls / c.easyCalls
}
