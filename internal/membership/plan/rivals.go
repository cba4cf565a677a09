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

// explainRivals says which nodes have which history, and reports whether that is what s waits for.
func (s *shard) explainRivals(t *tally, e *Explanation) bool {
	rivals := t.rivals()
	if len(rivals) == 0 || !s.record.Unsure || s.record.AcceptLoss {
		return false
	}
	var others []*node
	for _, c := range t.pieces {
		if c.Last.Seq > 0 && !slices.Contains(rivals, c.from) {
			others = append(others, c.from)
		}
	}
	e.note("two earlier rebuilds did not hear of each other, and the shard went on after both: one history is on %s, and the other on %s. "+
		"Stop the nodes that have the one to give up, and accept the loss", e.waitFor(rivals...), e.waitFor(others...))
	return true
}
