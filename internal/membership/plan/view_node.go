package plan

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

// node is the leader's view of one node name.
type node struct {
	// Registration comes from the record until the node registers with this leader.
	cluster.Registration
	// record is the committed one, or zero.
	record  state.NodeRecord
	unsaved bool
	// session counts the registrations with this leader.
	session int
	// missed is NodeRecord.Missed, as far as this leader has caused it.
	missed cluster.MapVersion
	// listedCopies is set by a session's first heartbeat, which comes with or after a report
	// of every copy. Until then a missing report does not show that a copy is gone.
	listedCopies bool
	// outdated is set if the node was last turned away for its program.
	outdated bool

	health *detect.Node
	awaiting
	enrolment
	space
	// welcomeAt is when the node last became welcome, and entering counts the
	// planned epochs that bring it into a chain and have not opened.
	welcomeAt  time.Duration
	wasWelcome bool
	entering   int
	// unfit is the time in which it has been away, slow or stalled, and unwelcome includes its back-offs.
	unfit, unwelcome spell

	// shards lists, sorted, the shards whose records name the node.
	shards []cluster.ShardID
	load   load
	calls  map[cluster.ShardID]cluster.Calls
	// heavy is set while it is to give some of its burden away.
	heavy bool

	// Each of these belongs to one job.
	nodeChoice
	nodeClaims
}

// load counts a node's places, in homes and in chains.
type load struct {
	homes, homeHeads, homeTails int
	// burden is that of its homes.
	burden                burden
	members, heads, tails int
	// copying counts the chains in which the node fills a gap, and feeding those
	// in which another member does so from it.
	copying, feeding int
}

func (v *view) node(name cluster.NodeName) *node {
	n := v.nodes[name]
	if n == nil {
		n = &node{health: v.detector.Add(name)}
		n.Node = name
		v.nodes[name] = n
		v.ring = slices.Insert(v.ring, v.random.IntN(len(v.ring)+1), n)
	}
	return n
}

// adopt takes in a committed record.
func (v *view) adopt(r *state.NodeRecord) {
	n := v.node(r.Name)
	ordered := r.Draining != n.record.Draining || r.Destroyed != n.record.Destroyed || r.Removed != n.record.Removed
	if n.record.Destroyed && !r.Destroyed {
		v.touchReported(n)
	}
	n.record, v.restart.reviewed = *r, false
	if r.Removed && r.Run == n.Run {
		n.session = 0
	}
	if n.session == 0 {
		n.Registration = cluster.Registration{
			Peer: cluster.Peer{Node: r.Name, Run: r.Run}, Address: r.Address, PID: r.PID, Dir: r.Dir, Release: r.Release,
			// A folder may hold records with any spelling.
			Rack: cluster.PlaceName(r.Rack), Host: cluster.PlaceName(r.Host),
		}
		v.detector.Recall(n.health, cluster.Node{Run: n.Run, Rack: n.Rack, State: r.State})
	}
	if ordered {
		v.detector.Judge(n.health)
		v.noteState(n)
	}
	v.enrol(n)
	v.save(n)
}

// save has n's record checked against the view at the next Plan.
func (v *view) save(n *node) {
	if !n.unsaved {
		n.unsaved = true
		v.unsaved = append(v.unsaved, n)
	}
}

func (v *view) touchNode(n *node) {
	v.unbalanced = true
	for _, id := range n.shards {
		v.touch(v.shards[id])
	}
}

// touchReported has every shard decided again of which n has reported a copy. No record may name it any more.
func (v *view) touchReported(n *node) {
	for _, s := range v.shards {
		if _, reported := s.report(n); reported {
			v.touch(s)
		}
	}
}

// wantedRecord returns what the state should say of n, and whether that is news.
func (n *node) wantedRecord() (state.NodeRecord, bool) {
	r := n.record
	if n.inContact() || n.session > 0 && n.Run != r.Run {
		r.Node = mapNode(&n.Registration)
		r.PID, r.Dir, r.Release, r.Destroyed, r.Unjudged = n.PID, n.Dir, n.Release, false, false
		r.Follow(n.record.RemovedRuns())
		r.Roots = n.roots()
	}
	if r.Clones, r.Missed = n.knownClones(), cmp.Or(r.Missed, n.missed); n.session > 0 {
		r.Missed = 0
	}
	r.Rack, r.Host = cluster.PlaceName(r.Rack), cluster.PlaceName(r.Host)
	switch {
	case r.Name == "" || r.Removed:
	case n.health.State.Down():
		r.State = cluster.NodeDown
	case n.is(detect.Stalled):
		r.State = cluster.NodeStalled
	case n.is(detect.Slow):
		r.State = cluster.NodeSlow
	}
	old := &n.record
	return r, r.Node != old.Node || r.PID != old.PID || r.Dir != old.Dir || r.Release != old.Release || r.Destroyed != old.Destroyed || r.Removed != old.Removed ||
		len(r.Roots) != len(old.Roots) || !slices.Equal(r.Clones, old.Clones) || r.Missed != old.Missed
}

func mapNode(r *cluster.Registration) cluster.Node {
	return cluster.Node{Name: r.Node, Run: r.Run, Address: r.Address, Rack: r.Rack, Host: r.Host, State: cluster.NodeUp}
}

// gone reports whether the node is known to have nothing left.
func (n *node) gone() bool {
	return (n.record.Destroyed || n.record.Removed) && n.Run == n.record.Run && !n.inContact()
}

// usable reports whether the node can carry a chain right now.
func (n *node) usable() bool { return n.is(detect.Up) || n.is(detect.Slow) }

// welcome reports whether the node may be given shards to keep.
func (n *node) welcome() bool { return n.usable() && !n.health.Held && !n.record.Draining }

// hasDisk reports whether the node's folder still has what that run wrote.
func (n *node) hasDisk(run cluster.RunID) bool { return slices.Contains(n.Runs, run) }

// registered returns peer's node, or nil if peer is not its registered run.
func (v *view) registered(peer cluster.Peer) *node {
	if n := v.nodes[peer.Node]; n != nil && n.session > 0 && n.Run == peer.Run {
		return n
	}
	return nil
}

// needing returns the shards that cannot do without n yet: those in whose chains it is, those that
// must look at its copy, and those that are not whole and of which it may hold a piece.
func (v *view) needing(n *node) (shards []*shard) {
	for _, id := range n.shards {
		s := v.shards[id]
		if r := s.record; slices.Contains(s.members, n) || r.Barred(n.Node) || !v.whole(s) && slices.Contains(r.Holders(), n.Node) {
			shards = append(shards, s)
		}
	}
	return shards
}

// listed returns the node that has this name in the map, or nil.
func (v *view) listed(name cluster.NodeName) *node {
	if n := v.nodes[name]; n != nil && n.record.Name != "" && !n.record.Removed {
		return n
	}
	return nil
}

func (v *view) welcomeNodes() []*node {
	return slices.DeleteFunc(slices.Clone(v.ring), func(n *node) bool { return !n.welcome() })
}
