package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// disaster is the truth about losses of the service's state.
type disaster struct {
	*world
	// stateLost is set from the loss of the state until its rebuild, and rolledBack if an older state took its place.
	stateLost, rolledBack bool
	lostAt                time.Duration
	// oldState is a snapshot that a fault may put back.
	oldState []byte
	// operating is set once the operator watches for a service to rebuild.
	operating bool
	// rebuildKnewRacks is set if a node that asked for the last rebuild knew of three racks.
	rebuildKnewRacks bool
	// forgotMemos is set once the folders have been made those of a release that kept none.
	forgotMemos bool
	// admittedBy has the planner that each node last registered with. A rebuild replaces it within a term.
	admittedBy map[*node]*plan.Planner
}

// strikeService loses all members' folders, or puts older ones back. Machines may go with them.
func (ns *nemesis) strikeService(n *node, length time.Duration) {
	if slices.ContainsFunc(ns.shards[:ns.cluster.Shards], func(s *shard) bool { return s.committed() == 0 }) {
		return
	}
	if ns.chance(0.4) && !ns.disaster.stateLost {
		ns.disaster.copyState()
	}
	ns.after(ns.upTo(2*length), func() {
		if !ns.active {
			return
		}
		if ns.chance(0.6) {
			ns.powerCut(slices.DeleteFunc(slices.Clone(ns.nodes), func(*node) bool { return ns.chance(0.7) }), length)
			if ns.chance(0.2) {
				ns.disaster.forgetMemos()
			}
		}
		for range pick(ns.random, 0, 0, 1, 2) {
			if victim := ns.neighbour(n); !victim.destroyed {
				ns.destroy(victim, length)
			}
		}
		// With no folder of the cluster left, nothing would ask for a rebuild.
		if !ns.disaster.witnessed(nil) || !slices.ContainsFunc(ns.nodes, func(n *node) bool { return n.disk.binding.Cluster != "" }) {
			return
		}
		ns.disaster.loseState(ns.disaster.oldState != nil && ns.chance(0.5))
		ns.after(length, ns.service.elect)
		ns.disaster.operate()
	})
}

// witnessed reports whether each chain that has not opened keeps a member's disk, once n's
// is lost too. Otherwise that chain has had more than f failures, for all that a rebuild can tell.
func (ds *disaster) witnessed(n *node) bool {
	for _, s := range ds.shards {
		sound := func(m cluster.Member) bool {
			other := ds.byName[m.Node]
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
func (ds *disaster) beyondRebuild() bool {
	bound, shards := false, 0
	for _, n := range ds.nodes {
		if n.disk.binding.Settings != (cluster.Settings{}) {
			return false
		}
		bound = bound || n.disk.binding.Cluster != ""
		for _, m := range n.latest.currentMemos() {
			shards = max(shards, int(m.Shard)+1)
		}
	}
	return ds.stateLost && ds.shards[0].beyond && (!bound || 0 < shards && shards < len(ds.shards))
}

func (ds *disaster) copyState() {
	var err error
	if ds.oldState, err = json.Marshal(ds.service.state); err != nil {
		ds.failf("the service's state has no snapshot: %v", err)
	}
}

// forgetMemos makes the folders of the stopped nodes those of a release that kept no memos.
func (ds *disaster) forgetMemos() {
	if ds.counts[Rebuilds] > 0 || ds.moveGap > 0 {
		return
	}
	ds.logf("the folders have no memos")
	ds.forgotMemos = true
	for _, n := range ds.nodes {
		for _, d := range [...]*disk{&n.disk, &n.image} {
			d.memos, d.binding.Settings = nil, cluster.Settings{}
		}
	}
}

// loseState leaves the service without a leader, and with an empty or an older state.
func (ds *disaster) loseState(rollBack bool) {
	ds.service.depose()
	ds.logf("the service loses its state (rolled back: %v)", rollBack)
	ds.stateLost, ds.rolledBack, ds.lostAt = true, rollBack, ds.now
	ds.service.state = state.NewState(cluster.ID(fmt.Sprint("founded at ", ds.now)), ds.cluster)
	if !rollBack {
		return
	}
	if err := json.Unmarshal(ds.oldState, ds.service.state); err != nil {
		ds.failf("the service cannot read its snapshot: %v", err)
	}
}

// planAfterLoss returns the leader's next change while the state is lost. Until a node
// that knows better has been heard, no service can tell, so the contract has it wait for one.
func (ds *disaster) planAfterLoss(l *leader) *state.Change {
	change := l.planner.Plan(ds.now + l.skew)
	if l.planner.Rebuilder.NeedsRebuild() == nil {
		return nil
	}
	if change != nil && len(change.Shards) > 0 {
		ds.failf("the service has heard that it lost its state, and orders %s", describeConfig(&change.Shards[0].Config))
	}
	return change
}

// checkAdmitted sees that a node which has acted in a later epoch is not let in. Its new session has no answers yet.
func (p *process) checkAdmitted(r *cluster.Registration) {
	if p.disaster.admittedBy == nil {
		p.disaster.admittedBy = map[*node]*plan.Planner{}
	}
	p.disaster.admittedBy[p.node], p.shownFiles = p.service.leader.planner, r.AsideFiles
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
func (ds *disaster) operate() {
	if ds.operating {
		return
	}
	ds.operating = true
	var loop func()
	loop = func() {
		ds.after(ds.upTo(6*tick), loop)
		switch l := ds.service.leader; {
		case l == nil:
		case l.planner.Rebuilder.NeedsRebuild() != nil:
			l.rebuildDue = true
		case ds.rolledBack && ds.now > ds.lostAt+ds.faultLength:
			// No node has anything that the older state lacks. The operator starts afresh all the same.
			ds.loseState(false)
			ds.service.elect()
		}
	}
	loop()
}

// rebuild gives the operator's order, with the truth about the nodes that have not reported.
func (ds *disaster) rebuild(l *leader, patient bool) *state.Change {
	l.rebuildDue = false
	need := l.planner.Rebuilder.NeedsRebuild()
	if need == nil {
		return nil
	}
	a := plan.Attestation{Nodes: len(ds.nodes)}
	for _, n := range ds.nodes {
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
	change, err := l.planner.Rebuilder.Rebuild(a, ds.random.Uint32())
	if err == nil {
		ds.rebuildKnewRacks = slices.ContainsFunc(need.Reported, func(name cluster.NodeName) bool { return ds.byName[name].toldRacks >= 3 })
		for _, name := range need.Reported {
			if told, count := ds.byName[name].toldCount, change.Shards[0].Config.Count; count < told {
				ds.failf("the rebuilt service counts %d shards, although %s has told it of %d", count, name, told)
			}
		}
	}
	ds.logf("the operator rebuilds the service with %+v (%v)", a, err)
	return change
}

// observeProofs finds the shards that a change is about to vouch for.
func (ds *disaster) observeProofs(change *state.Change) {
	for _, r := range change.Shards {
		if old := ds.service.state.Shard(r.Config.Shard); old != nil && old.Unsure && !r.Unsure && !r.Config.Open {
			ds.counts[ProvenShards]++
			// Nodes outside the last chain turn out to have had no acknowledged write of their own.
			// What a recovery left out before the rebuild must still be kept.
			s := ds.shards[r.Config.Shard]
			s.leftOut = slices.DeleteFunc(s.leftOut, func(l leftOutWrite) bool {
				return l.seal.Generation() == r.Config.Epoch.Generation() && !slices.Contains(r.Without, l.node.name)
			})
		}
	}
}

// observeChange follows a halt or a rebuild that has just been applied.
func (ds *disaster) observeChange(change *state.Change) {
	if change.Behind != "" {
		ds.logf("the service halts: %s", change.Behind)
		ds.counts[Halts]++
		// A node may have followed an earlier rebuild that the last one did not hear of.
		if !ds.rolledBack && ds.counts[Rebuilds] < 2 {
			ds.failf("the service halts although its state is the newest: %s", change.Behind)
		}
	}
	if change.Rebuild == nil {
		return
	}
	ds.counts[Rebuilds]++
	if slices.ContainsFunc(ds.shards, func(s *shard) bool { return s.config.Spell.Moving() }) {
		ds.counts[RebuildsAmidMoves]++
	}
	// If only absent nodes have heard of the added shards, they halt the service when they return.
	ds.stateLost, ds.rolledBack = false, change.Shards[0].Config.Count < ds.shards[0].config.Count
	for _, s := range ds.shards {
		s.config, s.evidence, s.alarms = &cluster.Config{}, evidence{}, nil
	}
	// A machine may have been destroyed just after it reported.
	for _, n := range ds.nodes {
		if n.destroyed {
			ds.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) })
		}
	}
	if l := ds.service.leader; l != nil {
		l.planner = plan.NewPlanner(ds.service.state, ds.planner, ds.now+l.skew)
	}
}
