package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// shelter moves the full members that are overworked to the middle, the head first. No client calls them
// there, and in a wide cluster most of a node's packets are its clients' (journal/weak-machines.md).
func (d *proposal) shelter(full []cluster.Member) {
	if len(full) < 3 {
		return
	}
	keepsUp := func(m cluster.Member) bool { return !d.job.node(m.Node).health.Overworked() }
	tail := len(full) - 1
	middle := full[1:tail]
	for _, end := range [...]int{0, tail} {
		if i := slices.IndexFunc(middle, keepsUp); i >= 0 && !keepsUp(full[end]) {
			full[end], middle[i] = middle[i], full[end]
		}
	}
}

// atHome reports whether the members are those of the home, and in its order unless one is sheltered.
func (s *shard) atHome() bool {
	if !slices.ContainsFunc(s.members, func(n *node) bool { return n.health.Overworked() }) {
		return slices.Equal(s.members, s.home)
	}
	return len(s.members) == len(s.home) && !slices.ContainsFunc(s.home, func(n *node) bool { return !slices.Contains(s.members, n) })
}
