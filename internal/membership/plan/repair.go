package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/detect"
)

// condition is what a member is worth to its chain.
type condition int

const (
	sound condition = iota
	// unheard is out of contact with the leader, but no neighbour complains.
	unheard
	// The rest are faults, which call for a new epoch. The first three still
	// hold good data and can be reached.
	stalled
	leaving
	severed
	// stuck has not taken the epoch, or makes no progress in it.
	stuck
	damaged
	failed
	// lost is a run that can never serve in this chain again.
	lost
)

func (c condition) fault() bool { return c > unheard }

func (c condition) ailing() bool { return c == stalled || c == leaving || c == severed }

// triage holds the conditions of a chain's members.
type triage struct {
	of []condition
	// partings pairs each severed member with the node it cannot reach.
	partings [][2]*node
}

func (p *Planner) triage(s *shard) triage {
	t := triage{of: make([]condition, len(s.members))}
	for i, m := range s.record.Config.Members {
		t.of[i] = p.condition(s, s.members[i], m)
	}
	for p.severOne(s, &t) {
	}
	return t
}

func (p *Planner) condition(s *shard, n *node, m cluster.Member) condition {
	switch {
	case n.Peer != m.Peer || n.gone() || s.record.alarmed(m.Node):
		return lost
	case n.is(detect.Failed) || n.health.State.Gone() && p.missedStep(s, n):
		return failed
	case !n.inContact():
		return unheard
	case m.Role == cluster.Full && s.damaged(n):
		return damaged
	case p.stuck(s, n):
		return stuck
	case n.is(detect.Stalled):
		return stalled
	case n.is(detect.Leaving):
		return leaving
	}
	return sound
}

// missedStep reports whether an absent member may not know the configuration.
// It then holds its chain up although its neighbours can reach it.
func (p *Planner) missedStep(s *shard, n *node) bool {
	return !s.record.Config.Open || s.stepAt > 0 && n.health.HeardAt() < s.stepAt+p.options.Heartbeat
}

// severOne picks one end of a cut between sound members, and reports whether
// there was a cut. It never picks the last sound full member.
func (p *Planner) severOne(s *shard, t *triage) bool {
	var worst []int
	var parting [2]*node
	for i, n := range s.members {
		var others []*node
		for j, o := range s.members {
			if t.of[i] == sound && t.of[j] == sound && (p.severed(s, n, o) || p.severed(s, o, n)) {
				others = append(others, o)
			}
		}
		if len(others) == 0 || t.onlySoundFull(s, i) {
			continue
		}
		// A chain may be unable to go on without its one member in a second rack.
		spared := 1
		if p.narrow(without(s.members, n)) {
			spared = 0
		}
		// Among equals the later member goes: a joiner before a full one, and the head last.
		if rank := []int{len(others), spared, n.health.Guilt(), i}; slices.Compare(rank, worst) > 0 {
			worst, parting = rank, [2]*node{n, others[0]}
		}
	}
	if worst != nil {
		t.of[worst[len(worst)-1]] = severed
		t.partings = append(t.partings, parting)
	}
	return worst != nil
}

func (t *triage) onlySoundFull(s *shard, i int) bool {
	full := t.of[:len(s.record.Config.FullMembers())]
	return i < len(full) && !slices.Contains(full[:i], sound) && !slices.Contains(full[i+1:], sound)
}

// hasFull reports whether a full member can carry the chain into a new epoch.
func (t *triage) hasFull(s *shard) bool {
	full := t.of[:len(s.record.Config.FullMembers())]
	return slices.ContainsFunc(full, func(c condition) bool { return c == sound || c.ailing() || c == stuck })
}

// repair takes the next step for a shard that is not sealed.
func (p *Planner) repair(s *shard) {
	t := p.triage(s)
	var faulty uint64
	for i, c := range t.of {
		if c.fault() {
			faulty |= 1 << i
		}
	}
	if faulty&^s.faulty != 0 {
		s.endCourting()
		s.faultAt = p.now
	}
	s.faulty = faulty
	p.noteStuck(s, &t)

	config := &s.record.Config
	switch {
	case config.Epoch == 0:
		p.found(s)
	case faulty != 0:
		p.replace(s, &t)
	case (config.Open || p.narrow(s.members)) && !slices.Contains(t.of, unheard):
		// A member that the leader cannot reach would not learn of a planned change.
		p.improve(s, p.compose(s, &t))
		if p.whole(s) {
			p.dropCopies(s)
		}
	}
	if p.narrow(s.members) {
		// An epoch can be narrow if it is older than the cluster's third rack.
		p.keepCopies(s)
		p.suspend(s)
		return
	}
	p.open(s)
}

// replace deals with a chain that has a fault.
func (p *Planner) replace(s *shard, t *triage) {
	if !t.hasFull(s) && s.record.lastOpen() != nil {
		p.giveUp(s, t)
		return
	}
	if slices.ContainsFunc(s.courting, func(n *node) bool { return !p.answered(s, n) }) && p.until(s, s.faultAt+p.round()) {
		return
	}
	for i, n := range s.members {
		if t.of[i] == unheard && p.until(s, p.hopeFor(n)) {
			return
		}
	}
	if !t.hasFull(s) {
		p.found(s)
		return
	}
	p.publish(s, p.compose(s, t))
	for _, parting := range t.partings {
		if !slices.Contains(s.members, parting[0]) {
			p.detector.Part(parting[0].health, parting[1].health)
		}
	}
}

// hopeFor returns until when a broken chain waits for a member out of contact.
func (p *Planner) hopeFor(n *node) time.Duration {
	if n.session == 0 {
		return p.patience()
	}
	return n.health.DueAt() + max(p.options.Silence, p.patience()/2)
}

// giveUp seals a chain with no full member to be had. One that is merely out of
// reach gets some time, as its return is the quickest way back.
func (p *Planner) giveUp(s *shard, t *triage) {
	full := t.of[:len(s.record.Config.FullMembers())]
	if slices.Contains(full, unheard) || slices.Contains(full, failed) {
		witness := slices.ContainsFunc(p.nodesOf(s.record.lastOpen()), func(n *node) bool { return n.inContact() })
		if !witness || p.until(s, s.faultAt+p.patience()) {
			return
		}
	}
	p.seal(s)
}

// publish starts an epoch with these members, if they are new, enough, in enough racks,
// and have all answered since the last fault was declared.
func (p *Planner) publish(s *shard, members []cluster.Member) {
	narrow := p.narrow(p.nodesOf(members))
	if narrow && p.racks.lackSecond {
		// surveyRacks has the shard decided again.
		return
	}
	if len(members) < p.settings.Replicas || narrow {
		p.retry(s, p.options.Heartbeat)
	}
	if len(members) < p.settings.MinCopies || narrow || slices.Equal(members, s.record.Config.Members) {
		s.endCourting()
		return
	}
	silent := slices.DeleteFunc(p.nodesOf(members), func(n *node) bool { return p.answered(s, n) })
	for _, n := range silent {
		if p.await(s, n); !slices.Contains(s.members, n) && !slices.Contains(s.courting, n) {
			s.courting = append(s.courting, n)
			n.courted++
		}
	}
	if len(silent) > 0 {
		p.retry(s, p.round())
		return
	}
	s.endCourting()
	p.set(s, s.record.next(members))
}

// open records the current epoch as open, if its tail asks.
func (p *Planner) open(s *shard) {
	config := &s.record.Config
	tail := len(config.FullMembers()) - 1
	if !config.Open && tail >= 0 && s.claim(s.members[tail], config.Members[tail].Peer).WantOpen {
		p.edit(s, func(r *ShardRecord) {
			r.Config.Open, r.LastOpen = true, nil
			r.Unsure, r.Rebuilt, r.AcceptLoss, r.Without = false, false, false, nil
		})
	}
}
