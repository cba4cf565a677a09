package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

const (
	diskSlack = 20
	// stillFor is how long the map must stand still. It exceeds every grace period and back-off that a seed draws.
	stillFor = 5 * time.Second
	// refusalLasts is how long a node tells of a copy that it had no room for.
	refusalLasts = time.Second
)

var errNoRoom = errors.New("the disk has no room for the copy")

// volume is a node's disk while the disks are crowded.
type volume struct {
	// capacity is zero for a disk with plenty.
	capacity int64
	// bloat is the percentage by which the node's copies are larger than others'. The planner cannot foresee it.
	bloat int64
	state cluster.DiskState
}

// claim is a replica's space for a snapshot.
type claim struct {
	claimedFor int
	refusal    period
	// refused is set while the node tells of a refusal.
	refused bool
}

func (w *world) sizeOn(n *node, s *shard) int64 { return w.sizes[s.id] * (100 + n.bloat) / 100 }

// measure judges the node's copies by the servers' own rule.
func (p *process) measure() *cluster.Disk {
	n := p.node
	d := &cluster.Disk{Size: cmp.Or(n.capacity, plenty), Margin: diskMargin, Slack: diskSlack, MergeLimit: 5 * copySize, Shards: map[cluster.ShardID]int64{}}
	for _, r := range p.replicas {
		if r.applied.Seq > 0 || r.snapshotJob != 0 && r.snapshotJob == r.claimedFor {
			d.Shards[r.shard.id] = p.sizeOn(n, r.shard)
		}
	}
	d.Free = d.Size - d.Copies().Total
	d.Claimable = max(d.Free-diskSlack/2, 0)
	d.Balance(d.Free, n.state)
	n.state = d.State
	for _, r := range p.replicas {
		if r.refused = r.refusal.covers(p.now) || r.refused && d.KeepsRefusing(p.sizeOn(n, r.shard)); r.refused {
			d.Refused = append(d.Refused, r.shard.id)
		}
	}
	slices.Sort(d.Refused)
	return d
}

func (r *replica) claimRoom(job int) error {
	if r.sizes == nil {
		return nil
	}
	if !r.measure().Takes(r.sizeOn(r.node, r.shard)) {
		r.counts[RefusedCopies]++
		r.refusal = r.refusal.extended(r.now, refusalLasts)
		return errNoRoom
	}
	r.claim = claim{claimedFor: job}
	return nil
}

// crowdDisks gives a settled cluster shards and disks of uneven sizes, and then changes it as operators do.
// After each change the cluster must come to rest, and say why if it stops short. With room again it must become whole.
func (w *world) crowdDisks() {
	w.logf("the disks become crowded")
	for range w.shards {
		w.sizes = append(w.sizes, pick[int64](w.random, 10, copySize, copySize, 3*copySize, 8*copySize))
	}
	for _, n := range w.running() {
		w.drawVolume(n)
	}
	w.comeToRest()
	for range 1 + w.random.IntN(3) {
		pick(w.random, w.addSmallNode, w.addSmallNode, w.drainForGood, w.drainForGood, w.loseForGood, w.growShard, w.resizeDisk)()
		if w.chance(0.5) {
			w.comeToRest()
		} else {
			w.runFor(w.upTo(2 * w.copy))
		}
	}
	w.comeToRest()

	w.logf("the disks have room again")
	for _, n := range w.running() {
		n.capacity = 0
	}
	w.comeToRest()
	for _, n := range w.running() {
		w.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Undrain(n.name) })
	}
	w.settle()
}

func (w *world) running() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.destroyed })
}

// drawVolume mostly leaves a disk near one of the edges: too little for a copy, for its merge, or for the margin.
func (w *world) drawVolume(n *node) {
	if len(n.disk.copies) == 0 {
		n.bloat = pick[int64](w.random, 0, 0, 5, 60)
	}
	n.capacity = 0
	d := n.latest.measure()
	room := w.random.Int64N(3*pick(w.random, w.sizes...) + diskMargin)
	n.capacity = d.Size - d.Room + pick(w.random, 0, room, room, room, 20*copySize)
	w.logf("%s has a disk of %d, and copies that are larger by %d%%", n.name, n.capacity, n.bloat)
}

func (w *world) addSmallNode() {
	n := w.addNode()
	w.start(n)
	w.drawVolume(n)
}

func (w *world) resizeDisk() { w.drawVolume(pick(w.random, w.running()...)) }

func (w *world) growShard() { w.sizes[w.random.IntN(len(w.sizes))] += w.random.Int64N(copySize) }

func (w *world) drainForGood() {
	w.addSmallNode()
	w.runFor(w.upTo(time.Second))
	n := pick(w.random, w.running()...)
	w.logf("the operator drains %s", n.name)
	w.order(func(p *plan.Planner) (*state.Change, error) {
		// An operator whose drain is refused does without it.
		change, _ := p.Commands.Drain(n.name)
		return change, nil
	})
}

// loseForGood destroys a machine, and gives it a successor in the same rack whose disk may be too small.
func (w *world) loseForGood() {
	w.comeToRest()
	n := pick(w.random, w.running()...)
	if !w.swapDisk(n, disk{}, 0) {
		return
	}
	n.destroyed = true
	w.after(time.Second, func() {
		w.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) })
	})
	successor := w.addNode()
	successor.rack = n.rack
	w.start(successor)
	w.drawVolume(successor)
}

// motion changes with each order of the service, and as joiners apply. A long log takes one more than stillFor.
type motion struct {
	version cluster.MapVersion
	applied cluster.Seq
}

func (w *world) motion() motion {
	m := motion{version: w.service.state.Version()}
	for _, s := range w.shards {
		for _, joiner := range s.config.Members[len(s.config.FullMembers()):] {
			if p := w.process(joiner.Peer); p != nil && p.replica(s.id) != nil {
				m.applied += p.replica(s.id).applied.Seq
			}
		}
	}
	return m
}

// comeToRest requires that the service stops ordering changes, and that what it leaves undone cannot be done.
func (w *world) comeToRest() {
	deadline := w.now + patience
	for last := (motion{}); last != w.motion(); {
		if w.now > deadline {
			w.failf("the service is still ordering changes, or a joiner copying, %v after the last disk changed", patience)
		}
		last = w.motion()
		w.runFor(stillFor)
	}
	planner := w.service.leader.planner
	for _, s := range w.shards {
		e := planner.Status.Explain(s.id)
		if !e.Whole && e.Problem == "" {
			w.failf("%v", &shardError{w, s, errors.New("nothing says why the chain is not whole")})
		}
		if n := w.couldTake(s, planner); n != nil && !e.Whole && e.Available {
			w.failf("%v, although %s has room", &shardError{w, s, errNotWhole}, n.name)
		}
	}
	for _, info := range planner.Status.Nodes() {
		if !info.Draining || info.Replicas == 0 {
			continue
		}
		if w.counts[BlockedDrains]++; info.Obstacle == "" {
			w.failf("nothing says why the drain of %s does not end", info.Name)
		}
		for _, r := range w.byName[info.Name].latest.replicas {
			if n := w.couldTake(r.shard, planner); n != nil && r.shard.config.Index(r.peer) >= 0 && w.whole(r.shard) {
				w.failf("shard %d stays on the drained %s, although %s has room: %s", r.shard.id, info.Name, n.name, info.Obstacle)
			}
		}
	}
}

// couldTake returns a node that plainly has room for s, and adds a rack to its full members.
// It knows the true sizes, and does not share the servers' rule.
func (w *world) couldTake(s *shard, planner *plan.Planner) *node {
	var all int64
	for _, size := range w.sizes {
		all += size
	}
	for _, info := range planner.Status.Nodes() {
		n := w.byName[info.Name]
		near := func(m cluster.Member) bool {
			return w.byName[m.Node].rack == n.rack && (w.racks > 1 || m.Node == n.name)
		}
		roomy := n.capacity == 0 || n.capacity > 4*all+2*diskMargin
		if roomy && !n.destroyed && !info.Draining && !slices.ContainsFunc(s.config.FullMembers(), near) {
			return n
		}
	}
	return nil
}
