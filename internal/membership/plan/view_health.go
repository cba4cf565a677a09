package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/detect"
)

// maxDoublings bounds how far a shard's failed epochs stretch its time-outs.
const maxDoublings = 4

func (v *view) newDetector(now time.Duration) *detect.Detector {
	return detect.New(v.options.Detection, detect.Cluster{
		Expected: v.options.FirstNodes, Tolerated: v.settings.Replicas - 1, PartedFor: v.options.StandInGrace,
		Neighbours: v.neighbours, Whole: v.allWhole, Changed: func(name cluster.NodeName) { v.noteState(v.nodes[name]) },
	}, now)
}

func (v *view) neighbours(name cluster.NodeName) (others []*detect.Node) {
	n := v.nodes[name]
	for _, id := range n.shards {
		if s := v.shards[id]; s.record.Config.Index(n.Peer) >= 0 {
			for _, m := range without(s.members, n) {
				// A member that has restarted watches nobody in this chain.
				if s.record.Config.Index(m.Peer) >= 0 {
					others = append(others, m.health)
				}
			}
		}
	}
	return others
}

// noteState has all the node's shards decided again.
func (v *view) noteState(n *node) {
	if !n.wasWelcome {
		n.welcomeAt = v.now
	}
	n.wasWelcome = n.welcome()
	n.unwelcome.note(v.clock, !n.welcome())
	n.unfit.note(v.clock, !n.is(detect.Up) || n.health.Unproven())
	v.enrol(n)
	v.save(n)
	v.touchNode(n)
}

func (n *node) is(state detect.State) bool { return n.health.State == state }

func (n *node) inContact() bool { return n.health.State.InContact() }

// partedFrom reports whether a cut has lately separated n from one of others.
func (n *node) partedFrom(others []*node) bool {
	return slices.ContainsFunc(others, func(o *node) bool { return n.health.PartedFrom(o.health) })
}

// cutFrom reports whether n and one of others say that they do not hear each other.
func (n *node) cutFrom(others []*node) bool {
	return slices.ContainsFunc(others, func(o *node) bool { return n.health.Apart(o.health) })
}

// unreachable reports whether n has failed a check with one of others.
func (n *node) unreachable(others []*node) bool {
	return slices.ContainsFunc(others, func(o *node) bool { return n.health.Unreachable(o.health) })
}

// farFrom reports whether n has a slow link to one of others.
func (n *node) farFrom(others []*node) bool {
	return slices.ContainsFunc(others, func(o *node) bool { return n.health.FarFrom(o.health) })
}

// cutOff reports whether a cut that has parted n from another node still stands.
func (n *node) cutOff() bool { return n.health.CutOff() }

func (v *view) patience() time.Duration { return v.detector.Patience() }

// stretch doubles d for each epoch or seal of s in a row, after the second, that
// has not opened. However slow its nodes are, one is then left alone long enough.
func (s *shard) stretch(d time.Duration) time.Duration {
	return d << min(max(s.unopened-2, 0), maxDoublings)
}

func (v *view) allWhole(name cluster.NodeName) bool {
	return !slices.ContainsFunc(v.node(name).shards, func(id cluster.ShardID) bool { return !v.whole(v.shards[id]) })
}
