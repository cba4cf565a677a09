package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// disaster is the truth about losses of the service's state.
type disaster struct {
	// stateLost is set from the loss of the state until its rebuild, and rolledBack if an older state took its place.
	stateLost, rolledBack bool
	lostAt                time.Duration
	// oldState is a snapshot that a fault may put back.
	oldState []byte
	// operating is set once the operator watches for a service to rebuild.
	operating bool
	// rebuildKnewRacks is set if a node that asked for the last rebuild knew of three racks.
	rebuildKnewRacks bool
	// admittedBy has the planner that each node last registered with. A rebuild replaces it within a term.
	admittedBy map[*node]*plan.Planner
}

// strikeService loses all members' folders, or puts older ones back. Machines may go with them.
func (w *world) strikeService(n *node, length time.Duration) {
	if slices.ContainsFunc(w.shards[:w.cluster.Shards], func(s *shard) bool { return s.committed() == 0 }) {
		return
	}
	if w.chance(0.4) && !w.stateLost {
		w.copyState()
	}
	w.after(w.upTo(2*length), func() {
		if !w.faulty {
			return
		}
		if w.chance(0.6) {
			w.powerCut(slices.DeleteFunc(slices.Clone(w.nodes), func(*node) bool { return w.chance(0.7) }), length)
			if w.chance(0.2) {
				w.forgetMemos()
			}
		}
		for range pick(w.random, 0, 0, 1, 2) {
			if victim := w.neighbour(n); !victim.destroyed {
				w.destroy(victim, length)
			}
		}
		// With no folder of the cluster left, nothing would ask for a rebuild.
		if !w.witnessed(nil) || !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.disk.binding.Cluster != "" }) {
			return
		}
		w.loseState(w.oldState != nil && w.chance(0.5))
		w.after(length, w.elect)
		w.operate()
	})
}

// witnessed reports whether each chain that has not opened keeps a member's disk, once n's
// is lost too. Otherwise that chain has had more than f failures, for all that a rebuild can tell.
func (w *world) witnessed(n *node) bool {
	for _, s := range w.shards {
		sound := func(m cluster.Member) bool {
			other := w.byName[m.Node]
			return other != n && other.kept(m.Run) && !s.damagedAt(other) && !slices.Contains(s.givenUp, other)
		}
		if slices.ContainsFunc(s.unopened, func(members []cluster.Member) bool { return !slices.ContainsFunc(members, sound) }) {
			return false
		}
	}
	return true
}

// beyondRebuild reports whether faults beyond the contract have left nothing that a lost service could be rebuilt from: no folder
// of the cluster, or only some from before the settings were stored, whose copies suggest too few shards. It must then order nothing.
func (w *world) beyondRebuild() bool {
	bound, shards := false, 0
	for _, n := range w.nodes {
		if n.disk.binding.Settings != (cluster.Settings{}) {
			return false
		}
		bound = bound || n.disk.binding.Cluster != ""
		for _, m := range n.latest.currentMemos() {
			shards = max(shards, int(m.Shard)+1)
		}
	}
	return w.stateLost && w.shards[0].beyond && (!bound || 0 < shards && shards < len(w.shards))
}

func (w *world) copyState() {
	var err error
	if w.oldState, err = json.Marshal(w.service.state); err != nil {
		w.failf("the service's state has no snapshot: %v", err)
	}
}

// forgetMemos makes the folders of the stopped nodes those of a release that kept no memos.
func (w *world) forgetMemos() {
	if w.counts[Rebuilds] > 0 || w.moveGap > 0 {
		return
	}
	w.logf("the folders have no memos")
	for _, n := range w.nodes {
		for _, d := range [...]*disk{&n.disk, &n.image} {
			d.memos, d.binding.Settings = nil, cluster.Settings{}
		}
	}
}

// loseState leaves the service without a leader, and with an empty or an older state.
func (w *world) loseState(rollBack bool) {
	w.depose()
	w.logf("the service loses its state (rolled back: %v)", rollBack)
	w.stateLost, w.rolledBack, w.lostAt = true, rollBack, w.now
	w.service.state = state.NewState(cluster.ID(fmt.Sprint("founded at ", w.now)), w.cluster)
	if !rollBack {
		return
	}
	if err := json.Unmarshal(w.oldState, w.service.state); err != nil {
		w.failf("the service cannot read its snapshot: %v", err)
	}
}

// planAfterLoss returns the leader's next change while the state is lost. Until a node
// that knows better has been heard, no service can tell, so the contract has it wait for one.
func (w *world) planAfterLoss(l *leader) *state.Change {
	change := l.planner.Plan(w.now + l.skew)
	if l.planner.Rebuilder.NeedsRebuild() == nil {
		return nil
	}
	if change != nil && len(change.Shards) > 0 {
		w.failf("the service has heard that it lost its state, and orders %s", describeConfig(&change.Shards[0].Config))
	}
	return change
}

// checkAdmitted sees that a node which has acted in a later epoch is not let in. Its new session has no answers yet.
func (p *process) checkAdmitted(r *cluster.Registration) {
	if p.admittedBy == nil {
		p.admittedBy = map[*node]*plan.Planner{}
	}
	p.admittedBy[p.node], p.shownFiles = p.service.leader.planner, r.AsideFiles
	for _, s := range p.shards {
		s.forgetAnswer(p.peer.Node)
	}
	for _, m := range r.Memos {
		if c := &p.service.state.Shard(m.Shard).Config; m.Highest > c.Epoch {
			p.failf("the service admits %v, which has had epoch %d, with %s", p.peer, m.Highest, describeConfig(c))
		}
	}
}

// operate has the operator rebuild the service whenever it asks for that.
func (w *world) operate() {
	if w.operating {
		return
	}
	w.operating = true
	var loop func()
	loop = func() {
		w.after(w.upTo(6*tick), loop)
		switch l := w.service.leader; {
		case l == nil:
		case l.planner.Rebuilder.NeedsRebuild() != nil:
			l.rebuildDue = true
		case w.rolledBack && w.now > w.lostAt+w.faultLength:
			// No node has anything that the older state lacks. The operator starts afresh all the same.
			w.loseState(false)
			w.elect()
		}
	}
	loop()
}

// rebuild gives the operator's order, with the truth about the nodes that have not reported.
func (w *world) rebuild(l *leader, patient bool) *state.Change {
	l.rebuildDue = false
	need := l.planner.Rebuilder.NeedsRebuild()
	if need == nil {
		return nil
	}
	a := plan.Attestation{Nodes: len(w.nodes)}
	for _, n := range w.nodes {
		switch {
		case slices.Contains(need.Reported, n.name):
		case n.destroyed || n.disk.binding.Cluster == "":
			a.Destroyed = append(a.Destroyed, n.name)
		case patient:
			return nil
		default:
			// A node that is merely out of reach is named too, since its chains must be safe even so.
			a.Stopped = append(a.Stopped, n.name)
		}
	}
	change, err := l.planner.Rebuilder.Rebuild(a, w.random.Uint32())
	if err == nil {
		w.rebuildKnewRacks = slices.ContainsFunc(need.Reported, func(name cluster.NodeName) bool { return w.byName[name].toldRacks >= 3 })
		for _, name := range need.Reported {
			if told, count := w.byName[name].toldCount, change.Shards[0].Config.Count; count < told {
				w.failf("the rebuilt service counts %d shards, although %s has told it of %d", count, name, told)
			}
		}
	}
	w.logf("the operator rebuilds the service with %+v (%v)", a, err)
	return change
}

// observeProofs finds the shards that a change is about to vouch for.
func (w *world) observeProofs(change *state.Change) {
	for _, r := range change.Shards {
		if old := w.service.state.Shard(r.Config.Shard); old != nil && old.Unsure && !r.Unsure && !r.Config.Open {
			w.counts[ProvenShards]++
			// Nodes outside the last chain turn out to have had no acknowledged write of their own.
			// What a recovery left out before the rebuild must still be kept.
			s := w.shards[r.Config.Shard]
			s.leftOut = slices.DeleteFunc(s.leftOut, func(l leftOutWrite) bool {
				return l.seal.Generation() == r.Config.Epoch.Generation() && !slices.Contains(r.Without, l.node.name)
			})
		}
	}
}

// observeChange follows a halt or a rebuild that has just been applied.
func (w *world) observeChange(change *state.Change) {
	if change.Behind != "" {
		w.logf("the service halts: %s", change.Behind)
		w.counts[Halts]++
		// A node may have followed an earlier rebuild that the last one did not hear of.
		if !w.rolledBack && w.counts[Rebuilds] < 2 {
			w.failf("the service halts although its state is the newest: %s", change.Behind)
		}
	}
	if change.Rebuild == nil {
		return
	}
	w.counts[Rebuilds]++
	if slices.ContainsFunc(w.shards, func(s *shard) bool { return s.config.Spell.Moving() }) {
		w.counts[RebuildsAmidMoves]++
	}
	// If only absent nodes have heard of the added shards, they halt the service when they return.
	w.stateLost, w.rolledBack = false, change.Shards[0].Config.Count < w.shards[0].config.Count
	for _, s := range w.shards {
		s.config, s.evidence, s.alarms = &cluster.Config{}, evidence{}, nil
	}
	// A machine may have been destroyed just after it reported.
	for _, n := range w.nodes {
		if n.destroyed {
			w.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) })
		}
	}
	if l := w.service.leader; l != nil {
		l.planner = plan.NewPlanner(w.service.state, w.planner, w.now+l.skew)
	}
}
