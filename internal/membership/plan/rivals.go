package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// A shard may go on from older folders, or after a rebuild that has not heard of another, or of a chain that is still running.
// Either history may be the one that has served since, whatever their numbers, so only an operator can choose between them.

// rivals returns the nodes with writes that the highest report's history lacks, in an epoch that it never had or of a chain that runs on.
func (p *Planner) rivals(s *shard, t *tally) (nodes []*node) {
	if len(t.pieces) == 0 {
		return nil
	}
	table := highest(t.pieces).Table
	for _, c := range t.pieces {
		write, rift := riftsIn(table).leftOut(c.Holdings)
		if rift == nil {
			continue
		}
		forked := write.Epoch != rift.End.Epoch
		if first := table[0].Epoch; rift.Vague {
			// A trimmed table may have had the write's epoch, unless that is of a rival rebuild.
			forked = slices.ContainsFunc(t.pieces, func(o piece) bool { return o.from.Origins.Part(write.Epoch, first) })
		}
		running := slices.ContainsFunc(s.memos, func(m memo) bool {
			return m.from == c.from.Node && m.Opened == m.Epoch && m.Epoch == c.Table.Newest() && p.ranOn(s, m.Epoch, m.Members)
		})
		if running || forked {
			nodes = append(nodes, c.from)
		}
	}
	return nodes
}

// checkNumbers refuses a rebuild from copies that took part in two chains of one number, as an older copy of the service
// may have ordered. A position then names two entries, and no recovery could tell the histories apart.
func (p *Planner) checkNumbers(id cluster.ShardID, memos []memo) error {
	ours := p.state.pasts[id]
	for _, m := range memos {
		if !m.Held || m.Epoch == 0 || m.Taken != m.Epoch {
			continue
		}
		mark, _ := ours.find(m.Epoch)
		reused := mark != nil && mark.Sum != 0 && mark.Sum != sumMembers(m.Members)
		for _, other := range memos {
			twin := other.Epoch == m.Epoch && !slices.Equal(other.Members, m.Members)
			if other.Held && other.Taken >= m.Epoch && (twin || reused && ours.contradicted(other.Memo) == 0) {
				return fmt.Errorf("nodes %q and %q have different histories of shard %d under epoch %d, which an older copy of the service has used again: "+
					"stop the nodes that have the one to give up, save their folders, empty them, and name them with --destroyed", m.from, other.from, id, m.Epoch)
			}
		}
	}
	return nil
}

// explainRivals says which nodes have which history, and reports whether that is what s waits for.
func (p *Planner) explainRivals(s *shard, t *tally, e *Explanation) bool {
	rivals := p.rivals(s, t)
	if len(rivals) == 0 || !s.record.Unsure || s.record.AcceptLoss {
		return false
	}
	var others []*node
	for _, c := range t.pieces {
		if c.Last.Seq > 0 && !slices.Contains(rivals, c.from) {
			others = append(others, c.from)
		}
	}
	e.note("the shard has two histories, since it went on from older folders or without some nodes: one is on %s, and the other on %s. "+
		"Stop the nodes that have the one to give up, and once they show as down, accept the loss (`catena accept-loss %d`)", e.waitFor(rivals...), e.waitFor(others...), s.id)
	return true
}
