package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

// repairer gives an unsealed shard its next chain: it replaces faulty members, and moves the chain towards its home.
// It hands a shard that has no full member left to the recoverer.
type repairer struct {
	*view
	chooser   *chooser
	keeper    *keeper
	recoverer *recoverer

	// steps are the planned epochs under way, and queue the shards that wait to take one.
	steps []step
	queue []*shard
}

// shardRepair is the repairer's part of a shard. A new record resets some of it: see noteStep.
type shardRepair struct {
	// faulty has a bit for each member that must go, and faultAt is when the
	// latest of them was declared.
	faulty  uint64
	faultAt time.Duration
	// courting lists the stand-ins that were asked for a heartbeat since then.
	courting []*node
	// scouts are the spare nodes whose links to the members have been checked in this epoch, oldest
	// first. checkingSince is when the chain began to wait for checks, or zero.
	scouts        []*node
	checkingSince time.Duration
	// splitAt is when cuts began to call for a chain within one rack, or zero.
	splitAt time.Duration
	// passedOver lists the nodes whose copies a recovery should rather do without. See passOver.
	passedOver []*node
	// missed lists the runs that were stuck in an epoch, until they move again.
	missed []missedEpoch
	// queued is set while the shard waits to take a step.
	queued bool
}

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
	// cuts pairs the severed members, the earlier one first.
	cuts [][2]*node
}

func (j *repairer) triage(s *shard) triage {
	t := triage{of: make([]condition, len(s.members))}
	for i, m := range s.record.Config.Members {
		t.of[i] = j.condition(s, s.members[i], m)
	}
	connected := func(i int) bool { return t.of[i] == sound || t.of[i] == severed }
	for i, n := range s.members {
		for k, o := range s.members[:i] {
			if connected(i) && connected(k) && (j.severed(s, n, o) || j.severed(s, o, n)) {
				t.of[i], t.of[k], t.cuts = severed, severed, append(t.cuts, [2]*node{o, n})
			}
		}
	}
	return t
}

func (j *repairer) condition(s *shard, n *node, m cluster.Member) condition {
	switch {
	case n.Peer != m.Peer || n.gone() || s.record.Alarmed(m.Node):
		return lost
	case n.is(detect.Failed) || n.health.State.Gone() && s.missedStep():
		return failed
	case !n.inContact():
		return unheard
	case m.Role == cluster.Full && s.damaged(n):
		return damaged
	case j.stuck(s, n):
		return stuck
	case n.is(detect.Stalled):
		return stalled
	case n.is(detect.Leaving):
		return leaving
	}
	return sound
}

// missedStep reports whether an absent member may not know the configuration, or that
// it is open. It then holds its chain up although its neighbours can reach it.
func (s *shard) missedStep() bool {
	config := &s.record.Config
	return !config.Open || slices.ContainsFunc(s.reports, func(r report) bool { return r.Unopened && r.Epoch == config.Epoch && !r.stale() })
}

// hasFull reports whether a full member can carry the chain into a new epoch.
func (t *triage) hasFull(s *shard) bool {
	full := t.of[:len(s.record.Config.FullMembers())]
	return slices.ContainsFunc(full, func(c condition) bool { return c == sound || c.ailing() || c == stuck })
}

// repair takes the next step for a shard that is not sealed.
func (j *repairer) repair(s *shard) {
	t := j.triage(s)
	var faulty uint64
	for i, c := range t.of {
		if c.fault() {
			faulty |= 1 << i
		}
	}
	if faulty&^s.faulty != 0 {
		s.endCourting()
		s.faultAt, s.checkingSince = j.now, 0
	}
	if len(t.cuts) > 0 {
		for _, n := range s.members {
			j.detector.Alert(n.health)
		}
	}
	s.faulty = faulty
	j.noteStuck(s, &t)

	config := &s.record.Config
	switch {
	case config.Epoch == 0:
		j.found(s)
	case faulty != 0:
		j.replace(s, &t)
	case !config.Open && !j.narrow(s.members):
	case slices.Contains(t.of, unheard):
		j.bypass(s, &t)
	default:
		if d := j.choose(s, &t); d != nil {
			j.improve(s, d.members)
		}
		if j.whole(s) {
			j.keeper.dropCopies(s)
		}
	}
	if j.narrow(s.members) {
		// An epoch can be narrow if it is older than the cluster's third rack.
		j.keeper.keepCopies(s)
		j.suspend(s)
		return
	}
	j.open(s)
}

// replace deals with a chain that has a fault.
func (j *repairer) replace(s *shard, t *triage) {
	if (!t.hasFull(s) || j.unwitnessed(s)) && s.record.LastOpenMembers() != nil {
		j.giveUp(s, t)
		return
	}
	if slices.ContainsFunc(s.courting, func(n *node) bool { return !j.answered(s, n) }) && j.until(s, s.faultAt+j.round()) {
		return
	}
	for i, n := range s.members {
		if t.of[i] == unheard && j.until(s, j.hopeFor(n)) {
			return
		}
	}
	if !t.hasFull(s) {
		j.found(s)
		return
	}
	if d := j.pastStall(s, t); d != nil {
		j.leave(s, s.fullNodes(), d)
		return
	}
	epoch := s.record.Config.Epoch
	switch d := j.choose(s, t); {
	case d == nil:
	case d.anew:
		j.leave(s, s.fullNodes(), d)
	default:
		j.publish(s, d.members)
	}
	if s.record.Config.Epoch != epoch {
		j.part(s, t.cuts)
	}
}

// bypass deals with a working chain of which the leader cannot reach a member. That one would not learn
// of a planned change, so the chain goes on without it if a change is due and it loses no length.
func (j *repairer) bypass(s *shard, t *triage) {
	with, rest := triage{of: slices.Clone(t.of)}, triage{of: slices.Clone(t.of)}
	for i, n := range s.members {
		if t.of[i] != unheard {
			continue
		}
		if !n.health.State.Gone() {
			return
		}
		with.of[i], rest.of[i] = sound, failed
	}
	if !rest.hasFull(s) || j.unwitnessed(s) {
		return
	}
	wanted := j.compose(s, &with)
	leaves := func(n *node) bool { return n.record.Draining || n.outOfRoom() || n.health.SaidToAil() }
	if slices.Equal(wanted.members, s.record.Config.Members) && !slices.ContainsFunc(s.members, leaves) {
		return
	}
	// Another node may become free at any time, which would not have the shard decided again.
	j.retry(s, j.options.Patience/4)
	if d := j.compose(s, &rest); !d.short() || d.length() > len(s.members) {
		j.improve(s, d.members)
	}
}

// hopeFor returns until when a broken chain waits for a member out of contact.
func (j *repairer) hopeFor(n *node) time.Duration {
	if n.session == 0 {
		return j.patience()
	}
	return n.health.DueAt() + max(j.options.Silence, j.patience()/2)
}

// giveUp seals a chain with no full member to be had. One that is merely out of
// reach gets some time, as its return is the quickest way back.
func (j *repairer) giveUp(s *shard, t *triage) {
	full := t.of[:len(s.record.Config.FullMembers())]
	if slices.Contains(full, unheard) || slices.Contains(full, failed) {
		witness := slices.ContainsFunc(j.nodesOf(s.record.LastOpenMembers()), func(n *node) bool { return n.inContact() })
		if !witness || j.until(s, s.faultAt+j.patience()) {
			return
		}
	}
	j.recoverer.seal(s)
}

// publish starts an epoch with these members, if they are new, enough, in enough racks,
// and have all answered since the last fault was declared.
func (j *repairer) publish(s *shard, members []cluster.Member) {
	narrow := j.narrow(j.nodesOf(members))
	if narrow && j.racks.lackSecond {
		// surveyRacks has the shard decided again.
		return
	}
	if len(members) < j.settings.Replicas || narrow {
		j.retry(s, j.options.Heartbeat)
	}
	tooFew := len(members) < j.settings.MinCopies || narrow
	if tooFew && countFull(members) > 0 {
		j.keeper.setAside(s)
	}
	if tooFew || slices.Equal(members, s.record.Config.Members) {
		s.endCourting()
		return
	}
	silent := slices.DeleteFunc(j.nodesOf(members), func(n *node) bool { return j.answered(s, n) })
	for _, n := range silent {
		if j.await(s, n); !slices.Contains(s.members, n) && !slices.Contains(s.courting, n) {
			s.courting = append(s.courting, n)
			n.courted++
		}
	}
	if len(silent) > 0 {
		j.retry(s, j.round())
		return
	}
	s.endCourting()
	j.set(s, nextEpoch(s.record, members))
}

// open records the current epoch as open, if its tail asks.
func (j *repairer) open(s *shard) {
	config := &s.record.Config
	tail := len(config.FullMembers()) - 1
	if !config.Open && tail >= 0 && s.claim(s.members[tail], config.Members[tail].Peer).WantOpen {
		j.edit(s, func(r *state.ShardRecord) {
			r.Config.Open, r.LastOpen = true, nil
			r.Unsure, r.Rebuilt, r.AcceptLoss, r.Without = false, false, false, nil
		})
	}
}

// severed reports whether a cannot reach b although both are alive.
func (j *repairer) severed(s *shard, a, b *node) bool {
	link := j.detector.Link(a.health, b.health, s.epochAt, s.stretch(2*j.options.Heartbeat))
	switch {
	case link.State != detect.Silent || j.until(s, link.ProvenAt):
	case link.Awaits == b.health:
		j.await(s, b)
	default:
		j.await(s, a)
	}
	return link.State == detect.Cut
}

// suspend ends the open epoch of a chain that must not or cannot go on. The next has the same
// members, so that they stay full, and is never opened. A member that hears of it stops the chain.
func (j *repairer) suspend(s *shard) {
	if s.record.Config.Open {
		next := nextEpoch(s.record, s.record.Config.Members)
		next.Unconfirmed = j.unwitnessed(s)
		j.set(s, next)
	}
}

// noteSwitch records the head's last freeze or thaw, unless its data has lost later ones. A head of release 0.5.0 gives no count.
func (j *repairer) noteSwitch(s *shard) {
	if len(s.members) == 0 {
		return
	}
	head, _ := s.report(s.members[0])
	known, frozen := &s.record.Config, head.Switch == cluster.SwitchedToFrozen
	if head.Switch == "" || 0 < head.Switches && head.Switches < known.Switches {
		return
	}
	if head.Switches != known.Switches || frozen != known.LastFrozen {
		j.edit(s, func(r *state.ShardRecord) {
			r.Config.Switches, r.Config.LastFrozen = head.Switches, frozen
		})
	}
}
