package admin

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

// checkDiscard refuses what a later leader would, and one of release 0.6.0 does not: a discard whose node
// waits for the answer of a full copy, while all of those are on that release and give none.
func (s *Status) checkDiscard(node cluster.NodeName, only *cluster.ShardID) error {
	takesPart := func(name cluster.NodeName) bool {
		return slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Name == name && n.Knows >= release.Level2 })
	}
	if s.Level >= release.Level2 || !takesPart(node) {
		return nil
	}
	for _, shard := range s.Shards {
		if only != nil && shard.ID != *only || !slices.Contains(shard.KeptBy, node) {
			continue
		}
		if full := shard.fullMembers(); len(full) > 0 && !slices.ContainsFunc(full, func(m Member) bool { return takesPart(m.Node) }) {
			return fmt.Errorf("node %q erases its copy of shard %d only once a full copy has answered it, and none is up with a program that does: "+
				"run the new program on a full member, or the old one on %[1]q", node, shard.ID)
		}
	}
	return nil
}
