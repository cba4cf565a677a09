package detect

import "time"

// Many nodes have delays in an overload, and also behind one switch that flaps. Waiting cures the first, and only
// prolongs the second. So delays are a sign of overload only as far as no one part of the network explains them.

// delay is a sign of overload. If it was a cut, across is the rack at its other end.
type delay struct {
	peak
	across string
}

// delays are one node's signs of one kind.
type delays struct {
	// newest has those since the other end last changed, and older the rest.
	newest delay
	older  peak
}

func (s *delays) note(now, length time.Duration, across string) {
	if across != s.newest.across {
		if s.newest.left(now) > s.older.left(now) {
			s.older = s.newest.peak
		}
		s.newest = delay{across: across}
	}
	s.newest.noteOverload(now, length)
}

// besides returns the longest that does not lead to that rack, which may be none.
func (s *delays) besides(now time.Duration, rack string) peak {
	if rack != "" && s.newest.across == rack || s.older.left(now) > s.newest.left(now) {
		return s.older
	}
	return s.newest.peak
}

// sharedNeed is need for delays that no single rack explains. A rack's nodes share a switch and their power, so they and the
// links to them fail as one. That does not go for a rack with most of the nodes, which the others could not stand in for.
func (d *Detector) sharedNeed(but int, floor time.Duration, of func(*Node) *delays) time.Duration {
	all := d.need(but, floor, func(n *Node) peak { return of(n).besides(d.now, "") })
	if all == floor {
		return floor
	}
	sizes, sums, worst := map[string]int{}, map[string]float64{}, ""
	blame := func(rack string, p peak) {
		if sums[rack] += p.left(d.now); sums[rack] > sums[worst] {
			worst = rack
		}
	}
	for _, n := range d.nodes {
		sizes[n.rack]++
		blame(n.rack, of(n).besides(d.now, ""))
		if newest := of(n).newest; newest.across != "" && newest.across != n.rack {
			blame(newest.across, newest.peak)
		}
	}
	if worst == "" || 2*sizes[worst] > len(d.nodes) {
		return all
	}
	return min(all, d.need(but-1, floor, func(n *Node) peak {
		if n.rack == worst {
			return peak{}
		}
		return of(n).besides(d.now, worst)
	}))
}

// flapping is what a node's silences show of its network.
type flapping struct {
	// fellSilent is when its last two began, the later one first.
	fellSilent [2]time.Duration
	// It counts as having paused until pausedTill, and as doing so in step with others until inStepTill.
	pausedTill, inStepTill time.Duration
}

// noteSilence takes one that has just ended.
func (d *Detector) noteSilence(n *Node, length time.Duration) {
	if length < brief {
		n.pauses.note(d.now, length, "")
	}
	n.fellSilent, n.pausedTill = [2]time.Duration{d.now - length, n.fellSilent[0]}, d.now+usualMemory
	together := func(a, b time.Duration) bool { return min(a, b) > 0 && (a-b).Abs() <= d.heartbeatEvery() }
	inStep := 0
	for _, o := range d.nodes {
		theirs := o.fellSilent
		if o != n && together(o.dueAt, n.fellSilent[0]) {
			// Its silence goes on.
			theirs = [2]time.Duration{o.dueAt, theirs[0]}
		}
		if together(theirs[0], n.fellSilent[0]) && together(theirs[1], n.fellSilent[1]) {
			inStep++
		}
	}
	if inStep > leastPeers {
		n.inStepTill = d.now + overloadMemory
	}
}

// pausesNeed is sharedNeed for brief silences. An overload passes from node to node. If the same ones keep
// falling silent at the same moment while they run, and the others never do, they share a switch, whatever their racks are called.
func (d *Detector) pausesNeed(but int, floor time.Duration) time.Duration {
	paused, spared := 0, 0
	for _, n := range d.nodes {
		if d.now < n.pausedTill {
			paused++
		} else if n.State.InContact() {
			spared++
		}
	}
	var none delays
	return d.sharedNeed(but, floor, func(n *Node) *delays {
		if d.now < n.inStepTill && paused <= spared && margin*margin*n.coreWaits.left(d.now) < n.pauses.newest.left(d.now) {
			return &none
		}
		return &n.pauses
	})
}
