package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/cluster"
)

// ending is a history that can be assembled without a gap.
type ending struct {
	table cluster.EpochTable
	end   cluster.Position
	// tip is the last of its entries that may have committed.
	tip cluster.Position
}

// obstacle is why a shard cannot be assembled without a risk of loss.
type obstacle int

const (
	noObstacle obstacle = iota
	tooFewReports
	noDisk
	// rolledBack is proof that all reports fall short of what was committed.
	rolledBack
	gap
	noAssembler
)

// assemble returns the order to assemble all of the shard's history.
func (t *tally) assemble(s *shard) (*cluster.Assembly, obstacle) {
	// A restarted member's disk may be an old copy from the very run that it
	// lists, so such reports prove nothing while another member is silent.
	if len(t.silent) > 0 && !t.survivor {
		return nil, tooFewReports
	}
	if o := t.shortfall(s.record, t.best, t.excuses); o != noObstacle {
		return nil, o
	}
	// A node that reaches the service and not its peers must not pin the recovery.
	if others := slices.DeleteFunc(slices.Clone(t.sources), func(c piece) bool { return s.turn(c.from) > 0 }); !t.forced && len(others) < len(t.sources) {
		if e := s.record.farthest(others); t.shortfall(s.record, e, false) == noObstacle {
			if a := t.order(s, others, e); a != nil {
				return a, noObstacle
			}
		}
	}
	if a := t.order(s, t.sources, t.best); a != nil {
		return a, noObstacle
	}
	return nil, noAssembler
}

// shortfall says why e may lack acknowledged writes, if the members that have not reported do not have more.
// With excuses, those are members whose disks may yet return.
func (t *tally) shortfall(r *ShardRecord, e ending, excuses bool) obstacle {
	if len(t.disks) == 0 {
		return noDisk
	}
	needed := highest(t.disks).tip
	var claimed cluster.Position
	for _, c := range t.pieces {
		claimed = later(claimed, c.tip)
		switch {
		case c.survivor && c.tip.Compare(needed) < 0:
			// It has every committed entry, so all beyond it is dispensable.
			needed = c.tip
		case t.survivor || slices.Contains(t.disks, c):
		case excuses || !c.from.usable() && indexOf(r.LastOpen, c.from.Node) >= 0:
			// A copy that cannot vouch for the end of history still shows that there was more, and waiting may bring it.
			needed = later(needed, c.tip)
		}
	}
	switch {
	case claimed.Compare(r.proven()) < 0:
		return rolledBack
	case e.tip.Compare(later(needed, r.proven())) < 0:
		return gap
	}
	return noObstacle
}

// farthest returns the most that can be assembled from these pieces.
func (r *ShardRecord) farthest(sources []piece) (best ending) {
	for _, c := range sources {
		e := ending{end: reach(sources, c.Table, c.Last.Seq)}
		e.table = slices.DeleteFunc(slices.Clone(c.Table), func(opening cluster.Position) bool { return opening.Seq > e.end.Seq })
		// A database may be older than the table reaches. Nothing then shows that the later entries follow it, so it is the end.
		if from := base(sources, c.Table, e.end.Seq); !canFetch(from, e.table) {
			e.table, e.end = cluster.EpochTable{from}, from
		}
		e.tip = r.tip(e.table, e.end)
		if cmp.Or(e.tip.Compare(best.tip), e.end.Compare(best.end), cmp.Compare(best.table.Start(), e.table.Start())) > 0 {
			best = e
		}
	}
	return best
}

// order picks the assembler that has the least to fetch. An assembler drops the entries
// that are not on the history, so it must have no such write that may have been acknowledged.
func (t *tally) order(s *shard, sources []piece, e ending) *cluster.Assembly {
	a, after := &cluster.Assembly{Table: e.table, End: e.end}, *s.record
	after.follow(e, t)
	var best []uint64
	for _, c := range sources {
		a.Sources = append(a.Sources, c.from.Peer)
		if _, rift := after.Rifts.leftOut(c.Holdings); rift != nil || c.damaged || after.alarmed(c.from.Node) || !c.databaseOn(e.table, e.end.Seq) {
			continue
		}
		lacks := uint64(e.end.Seq - reach([]piece{c}, e.table, e.end.Seq).Seq)
		rank := []uint64{min(lacks, 1), uint64(s.turn(c.from)), lacks, uint64(slices.Index(s.home, c.from))}
		if best == nil || slices.Compare(rank, best) < 0 {
			best, a.Assembler = rank, c.from.Peer
		}
	}
	if best == nil {
		return nil
	}
	return a
}

func highest(pieces []piece) piece {
	return slices.MaxFunc(pieces, func(a, b piece) int { return a.Last.Compare(b.Last) })
}

// reach returns how far, up to limit, the pieces cover table's history without a gap.
// An assembler can log only the entries that the table speaks of.
func reach(pieces []piece, table cluster.EpochTable, limit cluster.Seq) cluster.Position {
	end := base(pieces, table, limit)
	var spans []cluster.Span
	for _, c := range pieces {
		shared := c.sharedWith(table, limit)
		for _, span := range c.Log {
			spans = append(spans, cluster.Span{First: max(span.First, table.Start()), Last: min(span.Last, shared)})
		}
	}
	slices.SortFunc(spans, func(a, b cluster.Span) int { return cmp.Compare(a.First, b.First) })
	for _, span := range spans {
		if span.First <= end.Seq+1 && span.Last > end.Seq {
			end = cluster.Position{Epoch: table.Owner(span.Last), Seq: span.Last}
		}
	}
	return end
}

// base returns the newest database, up to limit, that table's history can be assembled from.
func base(pieces []piece, table cluster.EpochTable, limit cluster.Seq) (newest cluster.Position) {
	for _, c := range pieces {
		if c.databaseOn(table, limit) && c.Database.Seq > newest.Seq {
			newest = c.Database
		}
	}
	return newest
}

// canFetch reports whether an assembler would take that database from another node. It installs only a snapshot that is on its table.
func canFetch(database cluster.Position, table cluster.EpochTable) bool {
	return database.Seq == 0 || table.Has(database)
}

// databaseOn reports whether the piece's database is a prefix of table's history.
func (c piece) databaseOn(table cluster.EpochTable, limit cluster.Seq) bool {
	return c.Database.Seq <= limit && (table.Owner(c.Database.Seq) == 0 || table.Has(c.Database))
}

// sharedWith returns the last number, up to limit, before the piece's history
// and table's part ways.
func (c piece) sharedWith(table cluster.EpochTable, limit cluster.Seq) cluster.Seq {
	for _, opening := range slices.Concat(c.Table, table) {
		own, other := c.Table.Owner(opening.Seq), table.Owner(opening.Seq)
		if own != other && own != 0 && other != 0 {
			limit = min(limit, opening.Seq-1)
		}
	}
	return limit
}
