package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/mesh"
)

// check is a link that the service has a process try.
type check struct {
	peer     cluster.Peer
	from, to time.Duration
}

func (p *process) check(peers []cluster.Peer) {
	p.checks = slices.DeleteFunc(p.checks, func(c check) bool { return p.now >= c.to })
	for _, peer := range peers {
		i := slices.IndexFunc(p.checks, func(c check) bool { return c.peer == peer })
		if i < 0 {
			i, p.checks = len(p.checks), append(p.checks, check{peer: peer, from: p.now + 2*p.hop})
		}
		p.checks[i].to = p.now + mesh.CheckTicks*mesh.TickEvery
	}
}

// reached lists the checks that pass. As with a neighbour, a cut takes a while to show.
func (p *process) reached() (peers []cluster.Peer) {
	for _, c := range p.checks {
		other := p.byName[c.peer.Node]
		neverWorked := p.now < c.from+p.notice && (p.network.blocked(link{p.node, other}, 0) || p.network.blocked(link{other, p.node}, 0))
		if p.now >= c.from && p.now < c.to && !neverWorked && !p.seemsCut(c.peer) {
			peers = append(peers, c.peer)
		}
	}
	return peers
}

// chainMates lists the runs that p believes to share a chain with it.
func (p *process) chainMates() []cluster.Peer {
	peers := make([]cluster.Peer, 0, p.cluster.Replicas)
	for _, r := range p.places {
		if r.told == nil || r.told.Index(p.peer) < 0 {
			continue
		}
		for _, m := range r.told.Members {
			if m.Peer != p.peer && !slices.Contains(peers, m.Peer) {
				peers = append(peers, m.Peer)
			}
		}
	}
	return peers
}

// untold is what p tells its neighbours if the service does not hear it.
func (p *process) untold() cluster.Hearsay {
	const lasting = mesh.HearsayTicks * mesh.TickEvery
	said := cluster.Hearsay{From: p.peer}
	if p.dead || !p.node.mute.covers(p.now) {
		return said
	}
	h := p.progress()
	h.Pace = p.pace()
	said.Trouble = h.Trouble(p.drawnDisk().State)
	for _, peer := range p.chainMates() {
		if p.network.blocked(link{p.byName[peer.Node], p.node}, lasting) {
			said.Cut = append(said.Cut, peer.Run)
		}
	}
	return said
}

// restTime is longer than any back-off or grace period of a run, so a try that comes with their end shows.
const restTime = 8 * time.Second

// endureCuts cuts links of up to f nodes, or the path between two racks, and leaves them so. If the
// other nodes are enough for a chain, every shard must serve and come to rest, and be whole if they are enough for that.
func (ns *nemesis) endureCuts() {
	// A cluster can settle around a fault that has not run out, which would come on top of these.
	for deadline := ns.now + patience; ns.disaster.stateLost || len(ns.network.cuts) > 0 || slices.ContainsFunc(ns.running(), ns.outOfTouch); ns.runFor(tick) {
		if ns.now > deadline {
			ns.failf("the faults have not run out %v after they stopped", patience)
		}
	}
	ns.settle()
	sound := ns.running()
	atFault, far := ns.drawCutOff(sound)
	sound = slices.DeleteFunc(sound, func(n *node) bool { return slices.Contains(atFault, n) })
	oneRack := !slices.ContainsFunc(sound, func(n *node) bool { return n.rack != sound[0].rack })
	if len(atFault) == 0 || len(sound) < ns.cluster.MinCopies || oneRack && ns.racks >= 3 && ns.cluster.MinCopies >= 2 {
		return
	}
	ns.counts[LastingCuts]++
	enough, spread := len(sound) >= ns.cluster.Replicas, time.Duration(0)
	// A short chain may have had all its members on the side that a later cut splits.
	if enough && len(atFault) < ns.cluster.Replicas {
		spread = pick(ns.random, 0, 0, 300*ms, 3000*ms)
	}
	mayLoseService := spread == 0 && len(far) > 1
	for _, n := range atFault {
		if mayLoseService && ns.chance(0.1) {
			ns.logf("%s loses the service for good", n.name)
			n.mute, n.deaf = n.mute.extended(ns.now, forever), n.deaf.extended(ns.now, forever)
		}
		ns.cutOff(n, far, spread)
	}
	if ns.chance(0.3) {
		ns.after(ns.upTo(spread+time.Second), func() { ns.failService(nil, ns.upTo(ns.faultLength)) })
	}
	for end := ns.now + spread + time.Second + ns.faultLength; ns.now < end; ns.runFor(ns.upTo(2 * tick)) {
		if s := pick(ns.random, ns.shards...); len(s.config.Members) > 0 {
			ns.application.sendWrite(s, ns.byName[s.config.Members[0].Node], s.newRequest())
		}
	}
	for deadline := ns.now + patience; ; ns.runFor(2 * tick) {
		err := ns.restless(enough)
		if err == nil {
			break
		}
		if ns.now > deadline {
			ns.failf("not at rest %v after the lasting cuts began: %v", patience, err)
		}
	}
	ns.logf("the lasting cuts end")
	clear(ns.network.cuts)
	for _, n := range atFault {
		if n.mute.covers(ns.now) {
			n.latest.session = nil
			n.mute, n.deaf, n.latest.lastDelivery = period{}, period{}, 0
		}
	}
	ns.settle()
}

func (w *world) outOfTouch(n *node) bool {
	return n.mute.covers(w.now) || n.deaf.covers(w.now) || n.isolation.covers(w.now) || n.latest.pause.covers(w.now) || n.diskStall.covers(w.now)
}

// drawCutOff returns the nodes at fault, and those from which they may be cut off.
func (ns *nemesis) drawCutOff(nodes []*node) (atFault, far []*node) {
	far = slices.Clone(nodes)
	ns.random.Shuffle(len(far), func(i, j int) { far[i], far[j] = far[j], far[i] })
	outside := func(rack string) func(*node) bool { return func(n *node) bool { return n.rack != rack } }
	if one, other := far[0].rack, far[len(far)-1].rack; one != other && ns.chance(0.25) {
		atFault = slices.DeleteFunc(slices.Clone(far), outside(one))
		lacksOthers := func(s *shard) bool {
			return !slices.ContainsFunc(s.config.Members, func(m cluster.Member) bool { return ns.byName[m.Node].rack != one })
		}
		if !slices.ContainsFunc(ns.shards, lacksOthers) {
			return atFault, slices.DeleteFunc(far, outside(other))
		}
	}
	atFault = slices.Clone(far[:ns.random.IntN(ns.cluster.Replicas)])
	if ns.chance(0.5) {
		far = far[len(atFault):]
	}
	return atFault, far
}

// cutOff has n lose some or all of its links to far, in one direction or both. Each begins within spread.
func (ns *nemesis) cutOff(n *node, far []*node, spread time.Duration) {
	share, ways := pick(ns.random, 1, 1, 0.7, 0.3), pick(ns.random, 1, 2, 3, 3)
	for _, other := range far {
		if other == n || !ns.chance(share) {
			continue
		}
		ns.after(ns.upTo(spread), func() {
			for way, l := range [...]link{{n, other}, {other, n}} {
				if ways&(1<<way) != 0 {
					ns.logf("the link from %s to %s is cut for good", l.from.name, l.to.name)
					ns.network.cuts[l] = ns.network.cuts[l].extended(ns.now, forever)
				}
			}
		})
	}
}

// restless returns a reason why a shard does not serve, is not whole although it should be, or is still changing.
func (ns *nemesis) restless(whole bool) error {
	var epochs []cluster.Epoch
	for _, s := range ns.shards {
		if !s.config.Open || whole && !s.config.Whole(ns.cluster.Replicas) {
			return &shardError{ns.world, s, errNotWhole}
		}
		epochs = append(epochs, s.config.Epoch)
	}
	// A head that has lost the service as well goes on trying its old chain.
	if _, err := ns.probeCalls(); err != nil {
		return err
	}
	ns.runFor(restTime)
	for i, s := range ns.shards {
		if s.config.Epoch != epochs[i] {
			return &shardError{ns.world, s, errors.New("the chain keeps changing")}
		}
	}
	return nil
}
