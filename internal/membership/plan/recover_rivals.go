package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// A shard may go on from older folders, or after a rebuild that has not heard of another, or of a chain that is still running.
// Either history may be the one that has served since, whatever their numbers, so only an operator can choose between them.

// rivals returns the nodes with writes that the highest report's history lacks, in or before an epoch that it never had, or of a chain that runs on.
// So it does those with such writes that an operator has chosen to keep, also once the word has lapsed: only a new word gives them up.
func (j *recoverer) rivals(s *shard, t *tally) (nodes []*node) {
	if len(t.pieces) == 0 {
		return nil
	}
	table, overruled := highest(t.pieces).Table, s.overruled(t)
	for _, c := range t.pieces {
		write, rift := state.RiftsIn(table).LeftOut(c.Holdings)
		if rift == nil {
			continue
		}
		// An epoch that has opened has committed all the writes before it.
		committed := func(e cluster.Epoch) bool { return e > write.Epoch && hasEpoch(c.Table, e) && skips(table, e) }
		forked := write.Epoch != rift.End.Epoch || slices.ContainsFunc(s.opened(t), committed)
		if first := table[0].Epoch; rift.Vague {
			// A trimmed table may have had the write's epoch, unless that is of a rival rebuild.
			forked = slices.ContainsFunc(t.pieces, func(o piece) bool { return o.from.Origins.Part(write.Epoch, first) })
		}
		// A joiner of the highest report's own chain may still have a database that is too old to place.
		running := c.Table.Newest() != table.Newest() && slices.ContainsFunc(s.memos, func(m memo) bool {
			return m.from == c.from.Node && m.Opened == m.Epoch && m.Epoch == c.Table.Newest() && j.ranOn(s, m.Epoch, m.Members)
		})
		if running || forked || overruled && c.Table.Has(s.record.Chosen) {
			nodes = append(nodes, c.from)
		}
	}
	return nodes
}

// overruled reports whether the shard would go on past the entry that an operator has chosen, and without it.
// The highest report does not tell, since it may end in the opening of an epoch that never opened.
func (s *shard) overruled(t *tally) bool {
	chosen := s.record.Chosen
	if chosen.Seq == 0 {
		return false
	}
	most := farthest(s.record, t.pieces)
	return most.tip.Compare(chosen) > 0 && !most.has(chosen)
}

// soleHistory reports whether a copy of that epoch has reported, and nothing shows a history besides its own.
func (j *recoverer) soleHistory(s *shard, epoch cluster.Epoch) bool {
	t := j.tally(s)
	if len(t.pieces) == 0 {
		return false
	}
	ours := highest(t.pieces)
	elsewhere := func(e cluster.Epoch) bool { return skips(ours.Table, e) }
	return ours.Last.Epoch >= epoch && len(j.rivals(s, t)) == 0 && !slices.ContainsFunc(s.opened(t), elsewhere)
}

// opened returns the epochs that a memo or a report shows to have opened.
func (s *shard) opened(t *tally) (epochs []cluster.Epoch) {
	for _, m := range s.memos {
		epochs = append(epochs, m.Opened)
	}
	for _, c := range t.pieces {
		epochs = append(epochs, later(c.Committed, c.Database).Epoch)
	}
	return epochs
}

func hasEpoch(table cluster.EpochTable, e cluster.Epoch) bool {
	return slices.ContainsFunc(table, func(opening cluster.Position) bool { return opening.Epoch == e })
}

// skips reports whether a table reaches back beyond an epoch, and lacks it.
func skips(table cluster.EpochTable, e cluster.Epoch) bool {
	return len(table) > 0 && e > table[0].Epoch && !hasEpoch(table, e)
}

// rivalsUp is rivals among the nodes that are up. While there are any, an operator's word does not say which history to keep.
func (j *recoverer) rivalsUp(s *shard, t *tally) []*node {
	if !s.record.Unsure || s.record.AcceptLoss {
		return nil
	}
	up := *t
	up.pieces = t.sources
	return j.rivals(s, &up)
}

// silentRivals returns the nodes that have no report now, and have shown an entry which the history within reach lacks.
// The record has no table of theirs, so that may also be a later part of the same history.
func (j *recoverer) silentRivals(s *shard, t *tally) (nodes []*node) {
	if !s.record.Unsure || t.best.tip.Seq == 0 {
		return nil
	}
	for _, shown := range s.record.Evidence.Shown {
		if n := j.node(shown.Node); slices.Contains(t.unreported, n) && shown.Last.Seq > 0 && !t.best.table.Has(shown.Last) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// contested reports whether the nodes may have shown more than one history. Which of them are up then says nothing of the operator's choice.
func (j *recoverer) contested(s *shard, t *tally) bool {
	return s.record.Unsure && t.best.tip.Seq > 0 && len(j.rivals(s, t))+len(j.silentRivals(s, t)) > 0
}

// keepable returns the nodes by which an operator can name the history within reach. It must not leave out any of their writes.
func (t *tally) keepable() (names []cluster.NodeName) {
	for _, c := range t.sources {
		if _, rift := state.RiftsIn(t.best.table).LeftOut(c.Holdings); c.Last.Seq > 0 && (rift == nil || rift.Vague) {
			names = append(names, c.from.Node)
		}
	}
	return names
}
