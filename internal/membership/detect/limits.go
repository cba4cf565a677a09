package detect

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// The time-outs follow the delays that have ended lately, in both directions.
//
// Downwards: a failure is nearly all waiting, so a cluster whose nodes have all been
// prompt for a while gets short time-outs. They come back up at the first delays.
//
// Upwards: an overload looks like many failures, and each repair adds to it. What tells them apart is that the
// nodes speak again. Three signs count. If nearly all nodes are late, the leader is starved, and if most are late under
// load, they are. Or more than a few have had a stall, or under load a silence or a cut, that was long enough
// to evict them, and then ended (see shared.go). Evictions alone can keep a minority of the nodes that busy for ever.
const (
	// margin is how many times its peers' worst a node may take.
	margin = 4
	// fewShare is how many nodes there are to each of those few.
	fewShare = 32
	// A delay that ends within brief was better waited for.
	brief = 1500 * time.Millisecond
	// A sign of overload fades to nothing in overloadMemory, and counts for at most maxLateness.
	overloadMemory = 5 * time.Second
	maxLateness    = 2500 * time.Millisecond
	// What is usual for a node fades in usualMemory. A new leader watches for a third of that before it lowers a limit.
	usualMemory = time.Minute
	// A disk gets up to busyStall times Options.Stall while others are busy, and never more than sharedStall times.
	busyStall, sharedStall = 4, 20
)

// limits are the time-outs in force.
type limits struct {
	silence, stall time.Duration
	// leeway is added to the time-outs while most nodes are late, and hiccupLeeway to those for stalls and cuts.
	leeway, hiccupLeeway time.Duration
	// strain is the lasting wait that a cluster near its limit explains, or zero. strainPause is the
	// silence, which a real failure makes costlier to wait for, and diskStrain the stall. See busy.go.
	strain, strainPause, diskStrain time.Duration
	// usualTrips is the margin on the median node's round trip. A write crosses the network five times.
	usualTrips time.Duration
	// stalledDisks counts the nodes whose disks have stalled lately.
	stalledDisks int
	traffic
}

// history is a node's recent delays.
type history struct {
	// late is the lateness of its heartbeats. pauses are its brief silences, and hiccups its stalls and cuts that have ended.
	late, pauses, hiccups peak
	// holdUps counts the heartbeats that were late while the node ran.
	holdUps peak
	// usualLate and usualDisk are its lateness and its disk's waits, over usualMemory.
	usualLate, usualDisk peak
	// stalledTill is when its last stall stops counting towards a shared one.
	stalledTill time.Duration
}

// peak is the highest recent value of some kind. It fades evenly to nothing.
type peak struct {
	value      float64
	at, memory time.Duration
}

func (p peak) left(now time.Duration) float64 {
	if now-p.at >= p.memory {
		return 0
	}
	return p.value * float64(p.memory-(now-p.at)) / float64(p.memory)
}

func (p *peak) note(now time.Duration, value float64, memory time.Duration) {
	if value > p.left(now) {
		*p = peak{value, now, memory}
	}
}

func (p *peak) noteOverload(now, delay time.Duration) {
	p.note(now, float64(min(delay, maxLateness)), overloadMemory)
}

// noteUsual lets a long delay count only as enough to keep its limit at the top for half of the memory.
func (p *peak) noteUsual(now, delay, top time.Duration) {
	if delay < brief {
		p.note(now, float64(min(delay, 2*top/margin)), usualMemory)
	}
}

func (d *Detector) setLimits() {
	o, live := &d.options, 0
	d.stalledDisks = 0
	for _, n := range d.nodes {
		if n.State.InContact() || margin*n.late.left(d.now) > float64(o.Silence) {
			live++
		}
		if n.State.InContact() && n.health.DiskWait >= o.Stall {
			n.stalledTill = d.now + sharedStall*o.Stall
		}
		if d.now < n.stalledTill || n.State.InContact() && n.health.Unproven {
			d.stalledDisks++
		}
	}
	few := max(live/fewShare, d.cluster.Tolerated, 1)
	d.leeway = max(
		d.need(max(live/2, few), o.Silence, func(n *Node) peak { return d.underLoad(n, n.late) }),
		d.need(max(live*3/4, few), o.Silence, func(n *Node) peak { return n.late }),
		d.sharedNeed(few, o.Silence, func(n *Node) peak { return d.underLoad(n, n.pauses) }),
	) - o.Silence
	d.hiccupLeeway = max(d.leeway, d.sharedNeed(few, o.Silence, func(n *Node) peak { return n.hiccups })-o.Silence)

	d.silence, d.stall = o.leastSilence, o.leastStall
	d.weighStrain(live)
	d.weighTraffic(live)
	if d.now < usualMemory/3 {
		d.silence, d.stall = o.Silence, o.Stall
	}
	// One node's troubles are its own, and must not excuse it. A sound node is heard by some neighbour in each half heartbeat.
	odd, gap := max(live/fewShare, 1), o.Heartbeat/2
	pause := d.need(odd, d.silence-gap, func(n *Node) peak { return n.usualLate })
	d.silence = min(gap+pause, o.Silence)
	// What pauses a node's heartbeats can as well pause its log.
	d.stall = min(d.need(odd, max(d.stall, min(d.silence-gap, o.Stall)), func(n *Node) peak { return n.usualDisk }), busyStall*o.Stall)
}

// need returns the time-out that allows for the delays of all but so many nodes, and is at least floor.
func (d *Detector) need(but int, floor time.Duration, delay func(*Node) peak) time.Duration {
	var needs []time.Duration
	for _, n := range d.nodes {
		if need := time.Duration(margin * delay(n).left(d.now)); need > floor {
			needs = append(needs, need)
		}
	}
	return allBut(but, floor, needs)
}

// allBut sorts the needs, and returns the highest after so many, or else floor.
func allBut(but int, floor time.Duration, needs []time.Duration) time.Duration {
	if len(needs) <= but {
		return floor
	}
	slices.Sort(needs)
	return needs[len(needs)-1-but]
}

func (d *Detector) noteLateness(n *Node, late time.Duration) {
	n.late.noteOverload(d.now, late)
	d.noteHoldUp(n, late)
	n.usualLate.noteUsual(d.now, late, d.options.Silence)
	if late < brief && (n.failed || late >= d.options.Silence-d.options.Heartbeat) {
		n.pauses.noteOverload(d.now, late)
	}
}

// noteHiccups takes note of the stall and the cuts that n's new health shows to be over.
func (d *Detector) noteHiccups(n *Node, h *cluster.Health) {
	n.stalls.noteOverload(d.now, h.DiskWait)
	if stall := n.health.DiskWait; stall >= d.options.Stall && h.DiskWait < stall {
		n.hiccups.noteOverload(d.now, stall)
	}
	for _, c := range n.cuts {
		if !c.to.State.InContact() || c.to.steadyAt > c.since || n.steadyAt > c.since || slices.Contains(h.Cut, c.to.peer) {
			continue
		}
		// One bad link or node must not count as many.
		culprit := c.to
		if n.quarrels > c.to.quarrels {
			culprit = n
		}
		// A cut that an eviction ended lasted as long as the time-out, and must not raise that in turn.
		length := d.now - c.since - c.early
		if !slices.Contains(d.cluster.Neighbours(n.peer.Node), c.to) {
			length = min(length, 2*d.options.Heartbeat)
		}
		if delay := d.options.Silence + length; length >= 0 && (!d.idleThrough(n, delay) || !d.idleThrough(c.to, delay)) {
			culprit.hiccups.noteOverload(d.now, delay)
		}
	}
}

// Overloaded reports whether the time-outs have been raised for an overload.
func (d *Detector) Overloaded() bool { return d.hiccupLeeway > 0 }

// Leeway returns how much longer an overload makes anything take that needs disks and links.
func (d *Detector) Leeway() time.Duration { return d.hiccupLeeway }

// Patience returns Options.Patience, allowing for an overload.
func (d *Detector) Patience() time.Duration { return d.options.Patience + 2*d.leeway }

// Limits returns how long a silence and a stall may last at present.
func (d *Detector) Limits() (silence, stall time.Duration) {
	return d.silenceLimit(&Node{}), d.stallLimit(&Node{})
}

// ReportAfter returns how long a neighbour may be silent before a node should report that.
func (d *Detector) ReportAfter() time.Duration { return reportAfter(d.silence) }

// reportAfter leaves the report time to arrive before the silence is up.
func reportAfter(silence time.Duration) time.Duration { return silence * 4 / 5 }

// answerTime is the part of a silence that a probe gets.
func (d *Detector) answerTime() time.Duration { return d.silence * 2 / 5 }

// disksShareACause reports whether more disks have stalled than f failures or one rack explain.
func (d *Detector) disksShareACause() bool {
	return d.stalledDisks > max(d.cluster.Tolerated, len(d.nodes)/3)
}

func (d *Detector) silenceLimit(n *Node) time.Duration { return max(d.silence+d.leeway, d.pauseFor(n)) }

func (d *Detector) stallLimit(n *Node) time.Duration {
	limit := max(d.stall, d.diskStrain, d.stallFor(n), d.pauseFor(n)/margin)
	if n.slow || d.Overloaded() {
		// A slow disk would otherwise cross a low limit with each operation.
		limit = max(limit, d.options.Stall+d.hiccupLeeway)
	}
	return min(limit, sharedStall*d.options.Stall)
}
