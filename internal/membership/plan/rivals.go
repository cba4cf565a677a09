package plan

import (
	"slices"

	"example.com/catena/internal/base/cluster"
)

// Two rebuilds that hear no node in common take one generation, and a shard may be forced to go on after
// both. Either history may be the one that has served since, so only an operator can choose between them.

// rivals returns the nodes with writes of such a rebuild, if the highest report's history went through the other.
func (t *tally) rivals() (nodes []*node) {
	if len(t.pieces) == 0 {
		return nil
	}
	table := highest(t.pieces).Table
	for _, c := range t.pieces {
		last, lost := leftOut(c.Holdings, table)
		if lost && slices.ContainsFunc(table, func(opening cluster.Position) bool { return opening.Epoch.Rivals(last.Epoch) }) {
			nodes = append(nodes, c.from)
		}
	}
	return nodes
}
