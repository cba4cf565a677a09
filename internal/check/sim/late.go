package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// powerCut stops everything. The late nodes come back well after the others.
func (ns *nemesis) powerCut(late []*node, length time.Duration) {
	ns.failService(nil, length)
	ns.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Restarted(), nil })
	for _, n := range ns.nodes {
		if slices.Contains(late, n) {
			ns.outage(n, true, length+ns.faultLength+ns.upTo(ns.faultTime/2))
		} else {
			ns.outage(n, true, length+ns.upTo(tick))
		}
	}
}

// outvoteLateNode brings all but one member of a chain back from copies that were taken while they ran.
// Only the late one has the newest writes, and nothing on the others' disks shows that.
func (ns *nemesis) outvoteLateNode(_ *node, length time.Duration) {
	members := pick(ns.random, ns.shards...).config.Members
	if len(members) == 0 {
		return
	}
	late := ns.byName[pick(ns.random, members...).Node]
	for _, m := range members {
		n := ns.byName[m.Node]
		n.image = n.disk.clone()
	}
	ns.after(ns.upTo(length), func() {
		if !ns.active {
			return
		}
		ns.powerCut([]*node{late}, length)
		for _, m := range members {
			if n := ns.byName[m.Node]; n != late && !n.destroyed {
				ns.swapDisk(n, ns.oldOrScarred(n), length)
			}
		}
	})
}

// giveUpRack leaves a rack dark after a power cut, and has the operator go on without it.
// That is n's rack, or more often that of a head.
func (ns *nemesis) giveUpRack(n *node, length time.Duration) {
	if members := pick(ns.random, ns.shards...).config.Members; len(members) > 0 && ns.chance(0.7) {
		n = ns.byName[members[0].Node]
	}
	rack := slices.DeleteFunc(slices.Clone(ns.nodes), func(other *node) bool { return other.rack != n.rack })
	if len(rack) == len(ns.nodes) {
		rack = []*node{n}
	}
	// The rack's heads are left with writes that no other member has.
	for _, dark := range rack {
		dark.isolation = dark.isolation.extended(ns.now, tick)
		for _, r := range dark.latest.replicas {
			ns.application.sendWrite(r.shard, dark, r.shard.newRequest())
		}
	}
	ns.after(2*ns.hop+ns.sync+ns.upTo(tick), func() { ns.powerCut(rack, length) })
	for range 12 {
		ns.after(length+ns.upTo(ns.faultLength+ns.faultTime/4), func() {
			for _, dark := range rack {
				ns.operator.recoverWithout(dark)
			}
		})
	}
}

// recoverWithout gives the order if the risk does not come true, which is when
// the contract would cover the loss of n's disk.
func (op *operator) recoverWithout(n *node) {
	op.service.order(func(p *plan.Planner) (*state.Change, error) {
		shards := op.shardsOf(n)
		if !op.nemesis.covers(n, shards) {
			return nil, nil
		}
		change := unlessRefused(p.Commands.RecoverWithout([]string{string(n.name)}))
		if change != nil {
			op.nemesis.countLoss(n, shards)
		}
		return change, nil
	})
}

// unlessRefused is for a command that the operator does not repeat.
func unlessRefused(change *state.Change, _ error) *state.Change { return change }

// leftOutWrite is on the disk of a node that a recovery did without. It must
// stay there until the operator discards it, or the disk is lost.
type leftOutWrite struct {
	node *node
	at   cluster.Position
	// seal is that recovery's.
	seal cluster.Epoch
}

// forgetLeftOut releases n from keeping its left-out writes.
func (s *shard) forgetLeftOut(n *node) {
	s.leftOut = slices.DeleteFunc(s.leftOut, func(l leftOutWrite) bool { return l.node == n })
}

// observeRecord follows the operator's orders and the alarms. It runs before s.config changes.
func (au *auditor) observeRecord(r *state.ShardRecord) {
	s := au.shards[r.Config.Shard]
	if au.trace != nil && (len(r.Rifts) > 0 || r.Config.Recovery != nil) {
		au.logf("shard %d has the rifts %v, the alarms %v, the evidence %v, and the words %v %v for %v", s.id, r.Rifts, r.Alarms, r.Evidence, r.AcceptLoss, r.Without, r.Reach)
	}
	for _, name := range r.Without {
		if n := au.byName[name]; !slices.Contains(s.givenUp, n) {
			s.givenUp = append(s.givenUp, n)
		}
	}
	if now, was := r.Config.Recovery, s.config.Recovery; now != nil && now.Assembly != nil && (was == nil || was.Assembly == nil) {
		if s.forced = s.forced || au.restsOnWord(r); s.forced || !au.hasSurvivor(s, r) {
			s.noteDoubt(r)
		}
		if au.noteLeftOut(s, r); s.beyond {
			au.followAssembly(s, r)
		}
	}
	if s.beyond && r.Config.Epoch == 0 && s.committed() > 0 {
		au.followSecondAdding(s, *r)
	}
	au.observeEvidence(s, r)
	for _, a := range r.Alarms {
		n := au.byName[a.Node]
		// Such a folder cannot show that no recovery has left its writes out, and its alarm says just that.
		untraced := au.disaster.forgotMemos && a.Vague && strings.Contains(a.Reason, "a release that did not record")
		if !slices.Contains(s.alarms, a.Write) && !s.hasCause(a) && !untraced {
			au.failf("%s has a false alarm for shard %d: %s", n.name, s.id, a.Reason)
		}
		if a.Discard {
			s.forgetLeftOut(n)
		} else {
			au.operator.answerAlarm(s, n)
		}
	}
	s.alarms = s.alarms[:0]
	for _, a := range r.Alarms {
		s.alarms = append(s.alarms, a.Write)
	}
}

// doubt is the entries after end and before a seal, of which the service cannot tell whether they committed.
type doubt struct {
	end  cluster.Position
	seal cluster.Epoch
}

// noteDoubt notes what the recovery that r orders leaves out. A rebuilt service has forgotten the fate of all earlier entries.
func (s *shard) noteDoubt(r *state.ShardRecord) {
	d := doubt{seal: r.Config.Epoch}
	if a := r.Config.Recovery.Assembly; !r.Rebuilt {
		// An epoch that never opened overrules nothing. That a later one kept its opening entry is not on record.
		for d.end = s.lastCommitted(a); slices.Contains(a.Table, d.end) && !slices.Contains(s.everOpened, d.end.Epoch); {
			d.end = cluster.Position{Epoch: a.Table.Owner(d.end.Seq - 1), Seq: d.end.Seq - 1}
		}
	}
	s.doubts = append(s.doubts, d)
}

// hasCause reports whether a new alarm is about an entry that the history lacks, or admits that it may not be.
// Only after a recovery that is in doubt can the service not tell such an entry from one that never committed.
func (s *shard) hasCause(a state.Alarm) bool {
	return slices.ContainsFunc(s.doubts, func(d doubt) bool {
		return a.Vague || !s.hasCommitted(a.Write) && a.Write.Compare(d.end) > 0 && a.Write.Epoch < d.seal
	})
}

func (s *shard) hasCommitted(at cluster.Position) bool {
	return at.Seq <= s.committed() && s.position(at.Seq) == at
}

// answerAlarm has the operator discard a kept copy in a while.
func (op *operator) answerAlarm(s *shard, n *node) {
	op.after(op.upTo(2*op.faultLength)+op.alarmTime, func() {
		op.service.order(func(p *plan.Planner) (*state.Change, error) {
			if !slices.Contains(p.Status.Explain(s.id).KeptBy, n.name) {
				return nil, nil
			}
			if op.nemesis.active && !s.beyond && !s.tolerates(n, &op.settings) {
				return nil, errors.New("the chain cannot spare the copy yet")
			}
			change, err := p.Commands.Discard(n.name, &s.id)
			if err == nil {
				op.counts[KeptCopies]++
				n.noteDismissed(s)
				if !op.whole(s) {
					s.losses = s.with(n)
				}
			}
			return change, err
		})
	})
}

// noteLeftOut looks at the disks of the nodes that an assembly does without. For all that the service can tell, any write past its end was acknowledged.
func (au *auditor) noteLeftOut(s *shard, r *state.ShardRecord) {
	table, end := r.Config.Recovery.Assembly.Table, r.Config.Recovery.Assembly.End
	for _, name := range r.Without {
		n := au.byName[name]
		au.counts[LateNodes]++
		// This recovery may have taken in what an earlier one left out.
		s.leftOut = slices.DeleteFunc(s.leftOut, func(l leftOutWrite) bool { return l.node == n && l.at.Seq <= end.Seq && table.Has(l.at) })
		stored := n.disk.copyOf(s)
		if stored == nil || s.damagedAt(n) {
			continue
		}
		for _, e := range stored.log {
			if len(e.Payload) > 0 && e.Position.Compare(end) > 0 {
				s.leftOut = append(s.leftOut, leftOutWrite{n, e.Position, r.Config.Epoch})
			}
		}
	}
}

// giveUp follows p's loss of some writes on an order of that epoch. It fails if a recovery had left one out
// by then. An order that is older than the recovery may still be on its way, and nothing can call it back.
func (p *process) giveUp(s *shard, orderedIn cluster.Epoch, loses func(cluster.Position) bool) {
	// A later recovery may have taken the write in, if the first never opened an epoch.
	lost := func(l leftOutWrite) bool { return l.node == p.node && !s.hasCommitted(l.at) && loses(l.at) }
	for _, l := range s.leftOut {
		if lost(l) && orderedIn >= l.seal {
			p.failf("%v gives up %v of shard %d, which a recovery left out, with no order from the operator", p.peer, l.at, s.id)
		}
	}
	s.leftOut = slices.DeleteFunc(s.leftOut, lost)
}
