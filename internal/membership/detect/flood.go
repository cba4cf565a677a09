package detect

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// In a flood the weakest machine has long queues under a load that its peers hardly feel, and a stand-in would only get the flood too.
// So a node's disk, and its links, may wait for as long as a modest one needs for the bytes beyond an easy load. A longer
// wait, or any at an easy load, is held against the peers' (journal/floods.md).
const (
	// A burst is spread over burstTime.
	burstTime = 2 * time.Second
	// A load is proven once it has been carried without a lasting wait for calmFor, or for as long as the waits before it went on.
	calmFor = 3 * time.Second
	// A load is easy up to headroom times a proven one.
	headroom = 1.5
	// A load that has not let up in longestFlood is the cluster's ordinary one, and counts as proven.
	longestFlood = 60 * time.Minute
)

// carrier is a part of a machine in which bytes queue.
type carrier int

const (
	network carrier = iota
	disk
	carriers
)

// Loads and speeds are in bytes a second.
var carrierKinds = [carriers]struct {
	load func(*cluster.Pace) float32
	// gauges rise with its queue.
	gauges []cluster.Gauge
	// The easy load stays within these bounds, whatever has been proven.
	leastEasy, mostEasy float64
	// Its queue holds the excess of depth, drains at the modest speed, and is felt for up to memory afterwards.
	depth, memory time.Duration
	modest        float64
}{
	// A load that fills one network is an ordinary one for another. A round trip waits behind all that the callers have under way.
	network: {
		load: func(p *cluster.Pace) float32 { return p.NetLoad }, gauges: []cluster.Gauge{cluster.Trip, cluster.Loss},
		leastEasy: 3 << 20, mostEasy: 1 << 40, depth: 15 * time.Second, memory: burstTime, modest: 2 << 20,
	},
	// A calm spell proves nothing of a disk, whose cache hides a flood for a while. A sync waits for one round's bytes, and not for the callers'.
	disk: {
		load: func(p *cluster.Pace) float32 { return p.WriteLoad }, gauges: []cluster.Gauge{cluster.Sync, cluster.Read},
		leastEasy: 48 << 20, mostEasy: 48 << 20, depth: time.Second, memory: 15 * time.Second, modest: 64 << 20,
	},
}

// carrying is one carrier's load.
type carrying struct {
	// rate is spread over burstTime, and high outlasts a stall, in which nothing is carried.
	rate float64
	high peak
	// given is the part of the last load that crossed the links. It is no burst of flushes or merges, so it counts at once.
	given float64
	// easy is zero until the carrier has been calm, and easyAt is when the rate was last within it.
	easy   float64
	easyAt time.Duration
	// least is the lowest rate of the present calm, which is proven after so much more of it.
	least    float64
	unproven time.Duration
	proven   peak
	// The cluster's calls a second go with rate, least, proven and easy.
	calls, leastCalls, easyCalls float64
	provenCalls                  peak
}

// noteCarried takes n's new pace, which has lasted for elapsed.
func (d *Detector) noteCarried(n *Node, by carrier, p *cluster.Pace, elapsed time.Duration) {
	c, kind := &n.carrying[by], &carrierKinds[by]
	load := float64(kind.load(p))
	share := min(float64(elapsed)/float64(burstTime), 1)
	c.rate += (load - c.rate) * share
	c.calls += (d.calls - c.calls) * share
	c.high.note(d.now, c.rate, kind.memory)
	c.given = min(load, float64(p.NetLoad))
	if c.rate <= c.easy {
		c.easyAt = d.now
	}
	waits := func(g cluster.Gauge) bool { return seconds(p.Of[g].Least) > d.options.SlowFrom }
	switch {
	case d.now-c.easyAt >= longestFlood:
		d.prove(n, by, c.rate, c.calls)
	case slices.ContainsFunc(kind.gauges, waits):
		c.least, c.leastCalls, c.unproven = c.rate, c.calls, min(max(c.unproven+elapsed, calmFor), usualMemory)
	case p.Of[kind.gauges[0]].Least == 0:
		// Too few readings show nothing.
	case c.unproven > elapsed:
		c.least, c.leastCalls, c.unproven = min(c.least, c.rate), min(c.leastCalls, c.calls), c.unproven-elapsed
	case c.easy == 0:
		// A new leader knows of no other load than the present one.
		c.rate, c.calls = min(load, kind.mostEasy), d.calls
		d.prove(n, by, load, c.calls)
	default:
		d.prove(n, by, c.least, c.leastCalls)
	}
}

// prove also counts what half of n's peers have proven, which is no flood to a node that has had no chains.
func (d *Detector) prove(n *Node, by carrier, load, calls float64) {
	c, kind := &n.carrying[by], &carrierKinds[by]
	peers := []float64{0}
	for peer := range d.sample(n) {
		if peers = append(peers, peer.carrying[by].proven.left(d.now)); len(peers) > mostPeers {
			break
		}
	}
	slices.Sort(peers)
	c.proven.note(d.now, load, usualMemory)
	c.easy = min(max(headroom*max(c.proven.left(d.now), peers[len(peers)/2]), kind.leastEasy), kind.mostEasy)
	c.provenCalls.note(d.now, calls, usualMemory)
	c.easyCalls = c.provenCalls.left(d.now)
	c.least, c.leastCalls, c.unproven, c.easyAt = c.rate, c.calls, calmFor, d.now
}

// beyondEasy returns by how much a rate exceeds the easy load of n's carrier. One that has never been calm may be bad, and gets the least excuse.
func (d *Detector) beyondEasy(n *Node, by carrier, rate float64) float64 {
	c, most := &n.carrying[by], carrierKinds[by].mostEasy
	return max(rate-min(cmp.Or(c.easy*d.growth(c), most), most), 0)
}

// Busy reports whether n writes enough to hold its own disk up.
func (d *Detector) Busy(n *Node) bool { return d.beyondEasy(n, disk, n.carrying[disk].rate) > 0 }

// queueIn returns the longest wait that the load on n's carrier explains.
func (d *Detector) queueIn(n *Node, by carrier) time.Duration {
	return d.queueAt(n, by, n.carrying[by].high.left(d.now))
}

func (d *Detector) queueAt(n *Node, by carrier, rate float64) time.Duration {
	kind := &carrierKinds[by]
	return time.Duration(d.beyondEasy(n, by, max(rate, n.carrying[by].given)) / kind.modest * float64(kind.depth))
}

// queueAhead is queueIn for a gauge's lasting waits. A full disk holds up all that its node does.
func (d *Detector) queueAhead(n *Node, g cluster.Gauge) time.Duration {
	queue := d.queueIn(n, disk)
	// A flood's merges count as its load. Once they have ended too, what it has left may stall the disk, but keeps no queue up.
	if p := n.health.Pace; p != nil && d.beyondEasy(n, disk, float64(p.WriteLoad+p.ReadLoad)) == 0 {
		queue = d.queueAt(n, disk, n.carrying[disk].rate)
	}
	if slices.Contains(carrierKinds[network].gauges, g) {
		return max(queue, d.queueIn(n, network))
	}
	return queue
}
