package detect

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// A node is slow if the best of its last readings of some gauge is far above the worst of most peers'. A common
// cause raises the peers' readings too, and first, since one bad reading is enough for that. Only peers with about as
// much work count, so the members of a hot shard are compared with each other. And a peer's lasting readings are
// remembered, so evictions that only move a load around soon raise the limit above it.
const (
	// A node is compared with at least leastPeers and at most mostPeers, which are looked for among searchFor nodes.
	leastPeers, mostPeers, searchFor = 2, 32, 256
	// A slow node is well once it has stayed under wellShare of the limit for wellFor.
	wellShare = 2.0 / 3
	wellFor   = time.Second
)

// work is what makes a gauge rise on a sound node.
type work struct {
	of func(*cluster.Pace) float32
	// Any load up to light explains nothing. A peer must have share of a heavier one.
	light, share float64
}

const (
	syncWork = iota
	readWork
	cpuWork
	works
)

var (
	// A chain's members all write the same, but its head needs more CPU than the others.
	workKinds = [works]work{
		syncWork: {func(p *cluster.Pace) float32 { return p.WriteLoad }, 8 << 20, 0.5},
		readWork: {func(p *cluster.Pace) float32 { return p.WriteLoad + p.ReadLoad }, 8 << 20, 0.5},
		cpuWork:  {func(p *cluster.Pace) float32 { return p.CPULoad }, 0.5, 0.8},
	}
	// What a node writes has come over its links, whose queues grow with that however idle its cores are.
	workOf = [cluster.Gauges][]int{
		cluster.Lag: {cpuWork}, cluster.Loss: {cpuWork, syncWork}, cluster.Trip: {cpuWork, syncWork}, cluster.Sync: {syncWork}, cluster.Read: {readWork},
	}
)

// pace is how a node compares with its peers.
type pace struct {
	// lasting has each gauge's lasting readings, and load each kind of work.
	lasting [cluster.Gauges]peak
	load    [works]peak

	// overAt is since when some gauge has been over its limit, or zero.
	overAt time.Duration
	slow   bool
	// suspects are the gauges in which a slow node has to show that it is well, and illAt is when it last failed to.
	suspects [cluster.Gauges]bool
	illAt    time.Duration
	cause    *Cause
	drag     *drag
}

// Cause says why a node is slow.
type Cause struct {
	Gauge cluster.Gauge
	// Own is the node's reading, and Peers one that most of its peers stay under.
	Own, Peers float64
	// WithRack says that its rack was judged by its heartbeats, and not by Peers.
	WithRack bool
}

// Cause returns why a node was last found slow. It is nil until a gauge has shown that to this leader.
func (n *Node) Cause() *Cause { return n.cause }

func (n *Node) reading(g cluster.Gauge) cluster.Range {
	if n.health.Pace == nil || !n.State.InContact() {
		return cluster.Range{}
	}
	return n.health.Pace.Of[g]
}

// notePace takes the pace of n's new health.
func (d *Detector) notePace(n *Node) {
	p := n.health.Pace
	for g, r := range p.Of {
		n.lasting[g].note(d.now, float64(r.Least), usualMemory)
	}
	for i, w := range workKinds {
		n.load[i].note(d.now, float64(w.of(p)), usualMemory)
	}
	d.noteLoad(n, p)
	n.usualDisk.noteUsual(d.now, seconds(max(p.Of[cluster.Sync].Most, p.Of[cluster.Read].Most)), busyStall*d.options.Stall)

	for g := range cluster.Gauges {
		if !d.ails(n, g, p.Of[g]) {
			continue
		}
		// Every peer gets the time to tell of the same trouble.
		if n.overAt = cmp.Or(n.overAt, d.now); n.slow || d.now-n.overAt >= d.heartbeatEvery() {
			if !n.slow {
				d.bench(n)
			}
			n.slow, n.suspects[g], n.illAt = true, true, d.now
		}
		return
	}
	n.overAt = 0
	if n.State == Stalled {
		n.illAt = d.now
	}
	if n.slow && n.State.InContact() && d.now-max(n.illAt, n.steadyAt) >= n.trialTime() && d.now >= n.benchedTill {
		n.slow, n.suspects, n.cause = false, [cluster.Gauges]bool{}, nil
	}
}

// trialTime is how long a slow node must not ail. That is longer if it is as slow as ever, and only its peers have become so too.
func (n *Node) trialTime() time.Duration {
	if c := n.cause; c != nil && !c.WithRack && float64(n.reading(c.Gauge).Least) > wellShare*c.Own {
		return overloadMemory
	}
	return wellFor
}

// ails reports whether r makes n slow or keeps it so, and notes the cause.
func (d *Detector) ails(n *Node, g cluster.Gauge, r cluster.Range) bool {
	// One percent of lost packets shows in the p99 about as 10 ms do, so the gauges have one floor.
	own, floor := float64(r.Least), d.slowFrom(n, g).Seconds()
	if n.suspects[g] {
		own = float64(r.Most) / wellShare
	}
	if n.suspects[g] && n.cause != nil {
		// It has left its chains, so their queues do not explain its waits.
		floor = d.ownSlowFrom(n, g).Seconds()
	}
	if g == cluster.Loss && d.rackLoses(n) {
		return true
	}
	if own <= floor {
		return false
	}
	peers, comparable := d.peersReading(n, g)
	limit := max(floor, margin*peers)
	// Its work would only queue elsewhere, unless the peers are quick.
	if g == cluster.Trip && d.beyondRelief(n) && peers < lastingLag.Seconds() {
		limit = max(floor, lagMargin*peers)
	}
	if !comparable || own <= limit || g != cluster.Loss && d.rackShares(n, g, limit) && !d.canSpareRack(n, g) {
		return false
	}
	n.cause = &Cause{Gauge: g, Own: float64(r.Most), Peers: peers}
	if float64(r.Least) > limit {
		n.cause.Own = float64(r.Least)
	}
	return true
}

// slowFrom returns the least lasting wait that no load explains, and that would show beside a commit's trips.
func (d *Detector) slowFrom(n *Node, g cluster.Gauge) time.Duration {
	from := max(d.ownSlowFrom(n, g), d.usualTrips)
	if d.beyondRelief(n) {
		return from
	}
	return max(from, d.strain)
}

// ownSlowFrom leaves the cluster's load out of that.
func (d *Detector) ownSlowFrom(n *Node, g cluster.Gauge) time.Duration {
	busy := max(d.queueAhead(n, g), min(time.Duration(n.hotPause.left(d.now)), maxBusy*d.options.Stall))
	// A bulk load goes at the pace of its slowest node. It excuses none for which the others stand idle.
	if bulk := d.callTime(); bulk > max(busy, d.options.SlowFrom) && !d.starved(n) {
		busy = bulk
	}
	return d.options.SlowFrom + busy/margin
}

// peersReading returns what two thirds of n's peers stay under, if enough of them have a reading.
// Those of its own rack may share its trouble, so they count only if the others are all of one rack.
func (d *Detector) peersReading(n *Node, g cluster.Gauge) (reading float64, ok bool) {
	var peers, mates []*Node
	racks, alike := map[string]bool{}, 0
	for peer := range d.sample(n) {
		if len(peers)+len(mates) == mostPeers {
			break
		}
		switch r := peer.reading(g); {
		case !r.Known || !d.worksAsMuch(peer, n, g):
		case peer.rack != n.rack:
			peers, racks[peer.rack] = append(peers, peer), true
		default:
			if mates = append(mates, peer); r.Least > wellShare*n.reading(g).Least {
				alike++
			}
		}
	}
	// Earlier readings show a load that evictions have moved around. A node on trial has none, and none is a whole rack's alone.
	present := n.suspects[g] && n.cause != nil || len(racks) >= 2 && 2*alike > len(mates)
	if len(racks) < 2 {
		peers = append(peers, mates...)
	}
	if len(peers) < leastPeers {
		return 0, false
	}
	readings := make([]float64, len(peers))
	for i, peer := range peers {
		if readings[i] = float64(peer.reading(g).Most); !present {
			readings[i] = max(readings[i], peer.lasting[g].left(d.now))
		}
	}
	slices.Sort(readings)
	return readings[len(readings)-1-len(readings)/3], true
}

// worksAsMuch reports whether peer has about as much as n of all that makes g rise.
func (d *Detector) worksAsMuch(peer, n *Node, g cluster.Gauge) bool {
	return !slices.ContainsFunc(workOf[g], func(i int) bool {
		return max(peer.load[i].left(d.now), workKinds[i].light) < workKinds[i].share*n.load[i].left(d.now)
	})
}

// sample yields other nodes than n. Those that were added together may share a rack, so any first few are spread over all.
func (d *Detector) sample(n *Node) func(func(*Node) bool) {
	return func(yield func(*Node) bool) {
		for i := 1; i < min(len(d.nodes), searchFor); i++ {
			if !yield(d.nodes[(n.index+i*d.stride)%len(d.nodes)]) {
				return
			}
		}
	}
}

// strideFor returns a step that visits all of so many places, and leaves no large gap on the way.
func strideFor(places int) int {
	for stride := int(float64(places) / math.Phi); ; stride++ {
		divisor, rest := places, stride
		for rest != 0 {
			divisor, rest = rest, divisor%rest
		}
		if divisor == 1 {
			return stride
		}
	}
}

// suspect has a node that lost its chains show that it is quick, which it would seem to be without them.
func (n *Node) suspect(gauges ...cluster.Gauge) {
	if n.health.Pace == nil {
		return
	}
	for _, g := range gauges {
		n.slow, n.suspects[g] = true, true
	}
}

func seconds(s float32) time.Duration { return time.Duration(float64(s) * float64(time.Second)) }
