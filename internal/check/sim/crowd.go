package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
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

// crowd runs the cluster on uneven and full disks.
type crowd struct {
	*world
	// sizes has the bytes of each shard while the disks are crowded, and is nil otherwise.
	sizes []int64
}

func (cr *crowd) sizeOn(n *node, s *shard) int64 { return cr.sizes[s.id] * (100 + n.bloat) / 100 }

// measure judges the node's copies by the servers' own rule.
func (p *process) measure() *cluster.Disk {
	n := p.node
	d := &cluster.Disk{Size: cmp.Or(n.capacity, plenty), Margin: diskMargin, Slack: diskSlack, MergeLimit: 5 * copySize, Shards: map[cluster.ShardID]int64{}}
	for _, r := range p.replicas {
		if r.applied.Seq > 0 || r.snapshotJob != 0 && r.snapshotJob == r.claimedFor {
			d.Shards[r.shard.id] = p.crowd.sizeOn(n, r.shard)
		}
	}
	d.Free = d.Size - d.Copies().Total
	d.Claimable = max(d.Free-diskSlack/2, 0)
	d.Balance(d.Free, n.state)
	n.state = d.State
	for _, r := range p.replicas {
		if r.refused = r.refusal.covers(p.now) || r.refused && d.KeepsRefusing(p.crowd.sizeOn(n, r.shard)); r.refused {
			d.Refused = append(d.Refused, r.shard.id)
		}
	}
	slices.Sort(d.Refused)
	return d
}

func (r *replica) claimRoom(job int) error {
	if r.crowd.sizes == nil {
		return nil
	}
	if !r.measure().Takes(r.crowd.sizeOn(r.node, r.shard)) {
		r.counts[RefusedCopies]++
		r.refusal = r.refusal.extended(r.now, refusalLasts)
		return errNoRoom
	}
	r.claim = claim{claimedFor: job}
	return nil
}

// crowdDisks gives a settled cluster shards and disks of uneven sizes, and then changes it as operators do.
// After each change the cluster must come to rest, and say why if it stops short. With room again it must become whole.
func (cr *crowd) crowdDisks() {
	cr.logf("the disks become crowded")
	for range cr.shards {
		cr.sizes = append(cr.sizes, pick[int64](cr.random, 10, copySize, copySize, 3*copySize, 8*copySize))
	}
	for _, n := range cr.running() {
		cr.drawVolume(n)
	}
	cr.comeToRest()
	for range 1 + cr.random.IntN(3) {
		pick(cr.random, cr.addSmallNode, cr.addSmallNode, cr.drainForGood, cr.drainForGood, cr.loseForGood, cr.growShard, cr.resizeDisk)()
		if cr.chance(0.5) {
			cr.comeToRest()
		} else {
			cr.runFor(cr.upTo(2 * cr.copy))
		}
	}
	cr.comeToRest()

	cr.logf("the disks have room again")
	for _, n := range cr.running() {
		n.capacity = 0
	}
	cr.comeToRest()
	for _, n := range cr.running() {
		cr.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.Undrain(n.name) })
	}
	cr.settle()
}

func (w *world) running() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.destroyed })
}

// drawVolume mostly leaves a disk near one of the edges: too little for a copy, for its merge, or for the margin.
func (cr *crowd) drawVolume(n *node) {
	if len(n.disk.copies) == 0 {
		n.bloat = pick[int64](cr.random, 0, 0, 5, 60)
	}
	n.capacity = 0
	d := n.latest.measure()
	room := cr.random.Int64N(3*pick(cr.random, cr.sizes...) + diskMargin)
	n.capacity = d.Size - d.Room + pick(cr.random, 0, room, room, room, 20*copySize)
	cr.logf("%s has a disk of %d, and copies that are larger by %d%%", n.name, n.capacity, n.bloat)
}

func (cr *crowd) addSmallNode() {
	n := cr.addNode()
	cr.start(n)
	cr.drawVolume(n)
}

func (cr *crowd) resizeDisk() { cr.drawVolume(pick(cr.random, cr.running()...)) }

func (cr *crowd) growShard() { cr.sizes[cr.random.IntN(len(cr.sizes))] += cr.random.Int64N(copySize) }

func (cr *crowd) drainForGood() {
	cr.addSmallNode()
	cr.runFor(cr.upTo(time.Second))
	n := pick(cr.random, cr.running()...)
	cr.logf("the operator drains %s", n.name)
	cr.service.order(func(p *plan.Planner) (*state.Change, error) {
		// An operator whose drain is refused does without it.
		change, _ := p.Commands.Drain(n.name)
		return change, nil
	})
}

// loseForGood destroys a machine, and gives it a successor in the same rack whose disk may be too small.
func (cr *crowd) loseForGood() {
	cr.comeToRest()
	n := pick(cr.random, cr.running()...)
	if !cr.nemesis.swapDisk(n, disk{}, 0) {
		return
	}
	n.destroyed = true
	cr.after(time.Second, func() {
		cr.service.order(func(p *plan.Planner) (*state.Change, error) { return p.Commands.DeclareDestroyed(n.name) })
	})
	successor := cr.addNode()
	successor.rack = n.rack
	cr.start(successor)
	cr.drawVolume(successor)
}

// motion changes with each order of the service, and as joiners apply. A long log takes one more than stillFor.
type motion struct {
	version cluster.MapVersion
	applied cluster.Seq
}

func (cr *crowd) motion() motion {
	m := motion{version: cr.service.state.Version()}
	for _, s := range cr.shards {
		for _, joiner := range s.config.Members[len(s.config.FullMembers()):] {
			if p := cr.process(joiner.Peer); p != nil && p.replica(s.id) != nil {
				m.applied += p.replica(s.id).applied.Seq
			}
		}
	}
	return m
}

// comeToRest requires that the service stops ordering changes, and that what it leaves undone cannot be done.
func (cr *crowd) comeToRest() {
	deadline := cr.now + patience
	for last := (motion{}); last != cr.motion(); {
		if cr.now > deadline {
			cr.failf("the service is still ordering changes, or a joiner copying, %v after the last disk changed", patience)
		}
		last = cr.motion()
		cr.runFor(stillFor)
	}
	planner := cr.service.leader.planner
	for _, s := range cr.shards {
		e := planner.Status.Explain(s.id)
		if !e.Whole && e.Problem == "" {
			cr.failf("%v", &shardError{cr.world, s, errors.New("nothing says why the chain is not whole")})
		}
		if n := cr.couldTake(s, planner); n != nil && !e.Whole && e.Available {
			cr.failf("%v, although %s has room", &shardError{cr.world, s, errNotWhole}, n.name)
		}
	}
	for _, info := range planner.Status.Nodes() {
		if !info.Draining || info.Replicas == 0 {
			continue
		}
		if cr.counts[BlockedDrains]++; info.Obstacle == "" {
			cr.failf("nothing says why the drain of %s does not end", info.Name)
		}
		for _, r := range cr.byName[info.Name].latest.replicas {
			if n := cr.couldTake(r.shard, planner); n != nil && r.shard.config.Index(r.peer) >= 0 && cr.whole(r.shard) {
				cr.failf("shard %d stays on the drained %s, although %s has room: %s", r.shard.id, info.Name, n.name, info.Obstacle)
			}
		}
	}
}

// couldTake returns a node that plainly has room for s, and adds a rack to its full members.
// It knows the true sizes, and does not share the servers' rule.
func (cr *crowd) couldTake(s *shard, planner *plan.Planner) *node {
	var all int64
	for _, size := range cr.sizes {
		all += size
	}
	for _, info := range planner.Status.Nodes() {
		n := cr.byName[info.Name]
		near := func(m cluster.Member) bool {
			return cr.byName[m.Node].rack == n.rack && (cr.racks > 1 || m.Node == n.name)
		}
		roomy := n.capacity == 0 || n.capacity > 4*all+2*diskMargin
		if roomy && !n.destroyed && !info.Draining && !slices.ContainsFunc(s.config.FullMembers(), near) {
			return n
		}
	}
	return nil
}
