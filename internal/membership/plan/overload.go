package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
)

// An overload looks like many failures, and each repair adds to it. What tells
// them apart is that the nodes speak again. So time-outs grow with the delays that
// have ended lately, and nodes that are really gone, however many, slow nothing down.
//
// Two signs count. One is that the median node is late: then the leader or most
// nodes are starved. The other is that more than a few nodes have had a silence,
// a stall or a cut that was long enough to evict them, and then ended. Evictions
// alone can keep a minority of the nodes that busy for ever.
const (
	// hiccupShare is how many nodes there are to each of those few.
	hiccupShare = 32
	// A silence that ends within briefSilence was better waited for.
	briefSilence = 1500 * time.Millisecond
	// A time-out is this many times the median node's worst recent lateness.
	latenessFactor = 4
	// A lateness fades to nothing in latenessMemory, and counts for at most maxLateness.
	latenessMemory = 5 * time.Second
	maxLateness    = 2500 * time.Millisecond
	// maxDoublings bounds how far a shard's failed epochs stretch its time-outs.
	maxDoublings = 4
)

// lateness is the worst recent delay of some kind.
type lateness struct{ worst, at time.Duration }

func (l lateness) left(now time.Duration) time.Duration {
	return l.worst * (max(latenessMemory-(now-l.at), 0) / time.Millisecond) / (latenessMemory / time.Millisecond)
}

func (l *lateness) note(now, late time.Duration) {
	if late = min(late, maxLateness); late > l.left(now) {
		*l = lateness{late, now}
	}
}

// weighLoad sets the leeways.
func (p *Planner) weighLoad() {
	live := 0
	for _, n := range p.ring {
		if n.status.contact || p.need(n.lateness) > 0 {
			live++
		}
	}
	p.leeway = max(
		p.needBeyond(live/2, func(n *node) lateness { return n.lateness }),
		p.needBeyond(live/hiccupShare, func(n *node) lateness { return n.pauses }),
	)
	p.hiccupLeeway = max(p.leeway, p.needBeyond(live/hiccupShare, func(n *node) lateness { return n.hiccups }))
}

// need is how much longer a time-out must be to allow for l.
func (p *Planner) need(l lateness) time.Duration {
	return latenessFactor*l.left(p.now) - p.options.Silence
}

// needBeyond returns the greatest need once that many nodes, and at least f, are left out.
func (p *Planner) needBeyond(few int, of func(*node) lateness) time.Duration {
	var needs []time.Duration
	for _, n := range p.ring {
		if need := p.need(of(n)); need > 0 {
			needs = append(needs, need)
		}
	}
	if few = max(few, p.settings.Replicas-1, 1); len(needs) <= few {
		return 0
	}
	slices.Sort(needs)
	return needs[len(needs)-1-few]
}

func (p *Planner) noteLateness(n *node, late time.Duration) {
	n.lateness.note(p.now, late)
	if late < briefSilence && (n.failed || late >= p.options.Silence-p.options.Heartbeat) {
		n.pauses.note(p.now, late)
	}
}

// noteHiccups takes note of the stall and the cuts that n's new health shows to be over.
func (p *Planner) noteHiccups(n *node, h *cluster.Health) {
	if stall := n.health.DiskWait; stall >= p.options.Stall && h.DiskWait < stall {
		n.hiccups.note(p.now, stall)
	}
	for _, c := range n.cuts {
		if !c.to.status.contact || c.to.steadyAt > c.since || n.steadyAt > c.since || slices.Contains(h.Cut, c.to.Peer) {
			continue
		}
		// One bad link or node must not count as many.
		culprit := c.to
		if n.quarrels > c.to.quarrels {
			culprit = n
		}
		// A cut that an eviction ended lasted as long as the time-out, and must not raise that in turn.
		length := p.now - c.since
		if !p.shareAChain(n, c.to) {
			length = min(length, 2*p.options.Heartbeat)
		}
		culprit.hiccups.note(p.now, p.options.Silence+length)
	}
}

func (p *Planner) shareAChain(a, b *node) bool {
	return slices.ContainsFunc(a.shards, func(id cluster.ShardID) bool {
		members := p.shards[id].members
		return slices.Contains(members, a) && slices.Contains(members, b)
	})
}

func (p *Planner) overloaded() bool { return p.hiccupLeeway > 0 }

// proof is how long a cut between live nodes must last before it is believed.
func (p *Planner) proof(s *shard) time.Duration {
	return s.stretch(2*p.options.Heartbeat) + p.hiccupLeeway
}

func (p *Planner) patience() time.Duration { return p.options.Patience + 2*p.leeway }

// stretch doubles d for each epoch or seal of s in a row, after the second, that
// has not opened. However slow its nodes are, one is then left alone long enough.
func (s *shard) stretch(d time.Duration) time.Duration {
	return d << min(max(s.unopened-2, 0), maxDoublings)
}

// sharedStall is how many times Options.Stall a disk gets while many are slow.
const sharedStall = 20

// disksShareACause reports whether more disks are slow than f failures or one rack explain.
func (p *Planner) disksShareACause() bool {
	return p.slowNodes > max(p.settings.Replicas-1, len(p.ring)/3)
}

func (p *Planner) stallLimit() time.Duration {
	if p.disksShareACause() {
		return sharedStall * p.options.Stall
	}
	return min(p.options.Stall+p.hiccupLeeway, sharedStall*p.options.Stall)
}
