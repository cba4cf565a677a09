package plan

import (
	"slices"
	"time"
)

// awaiting is what hangs on a node's next heartbeat. A new epoch names only nodes that have answered.
type awaiting struct {
	// awaited lists the shards to decide again then.
	awaited []*shard
	// courted counts the shards that would make the node a stand-in.
	courted int
}

// await asks n, and has s decided again when it answers.
func (v *view) await(s *shard, n *node) {
	if v.detector.Ask(n.health); !slices.Contains(n.awaited, s) {
		n.awaited = append(n.awaited, s)
	}
}

func (v *view) heard(n *node) {
	for _, s := range n.awaited {
		v.touch(s)
	}
	n.awaited = n.awaited[:0]
}

func (s *shard) endCourting() {
	for _, n := range s.courting {
		n.courted--
	}
	s.courting = nil
}

// round is how long the nodes that are alive need to answer.
func (v *view) round() time.Duration { return v.options.Heartbeat * 6 / 5 }

// answered reports whether n has been heard lately enough to be named in the
// next epoch of s: after a fault, since that was declared.
func (v *view) answered(s *shard, n *node) bool {
	if s.faulty != 0 {
		return n.health.HeardAt() > s.faultAt
	}
	return v.detector.Fresh(n.health) || slices.Contains(s.members, n)
}
