package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
)

// CheckDiscard says why the node could not carry a Discard out. It erases a copy only once a full one has answered it, which release 0.6.0 does not.
func (p *Planner) CheckDiscard(name cluster.NodeName, only *cluster.ShardID) error {
	p.sync()
	takesPart := func(n *node) bool { return n.Knows >= release.Level2 }
	n := p.listed(name)
	if n == nil || !takesPart(n) {
		return nil
	}
	for _, s := range p.alarmedShards(n) {
		if full := p.fullCopies(s); (only == nil || s.id == *only) && s.record.alarmed(name) && len(full) > 0 && !slices.ContainsFunc(full, takesPart) {
			return fmt.Errorf("node %q erases its copy of shard %d only once a full copy has answered it, and the program of %s is too old for that: "+
				"run the new program on one of those, or the old one on %[1]q", name, s.id, joinNames(namesOf(full)))
		}
	}
	return nil
}
