package plan

import (
	"slices"
	"time"
)

// A node that is late while the others are prompt has failed. When most nodes
// are late, they or the leader are starved: a stand-in would be no quicker, and
// each repair would add to the load. So time-outs follow the lateness of the
// median node. Only a node that has spoken again counts as late, so those that
// are really gone, however many, slow nothing down.
const (
	// A time-out is this many times the median node's worst recent lateness.
	latenessFactor = 4
	// A lateness fades to nothing in latenessMemory, and counts for at most maxLateness.
	latenessMemory = 5 * time.Second
	maxLateness    = 2500 * time.Millisecond
	// maxDoublings bounds how far a shard's failed epochs stretch its time-outs.
	maxDoublings = 4
)

// lateness is the worst recent delay of a node's heartbeats.
type lateness struct{ worst, at time.Duration }

func (l lateness) left(now time.Duration) time.Duration {
	return l.worst * (max(latenessMemory-(now-l.at), 0) / time.Millisecond) / (latenessMemory / time.Millisecond)
}

func (l *lateness) note(now, late time.Duration) {
	if late = min(late, maxLateness); late > l.left(now) {
		*l = lateness{late, now}
	}
}

// weighLoad sets the leeway.
func (p *Planner) weighLoad() {
	var live int
	var needs []time.Duration
	for _, n := range p.ring {
		need := latenessFactor*n.lateness.left(p.now) - p.options.Silence
		if need > 0 {
			needs = append(needs, need)
		}
		if need > 0 || n.status.contact {
			live++
		}
	}
	p.leeway = 0
	if few := max(p.settings.Replicas-1, live/2, 1); len(needs) > few {
		slices.Sort(needs)
		p.leeway = needs[len(needs)-1-few]
	}
}

func (p *Planner) overloaded() bool { return p.leeway > 0 }

// proof is how long a cut or an unanswered probe must last before it is believed.
func (p *Planner) proof() time.Duration { return 2*p.options.Heartbeat + p.leeway }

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
		return sharedStall*p.options.Stall + p.leeway
	}
	return p.options.Stall + p.leeway
}
