package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// ending is a history that can be assembled without a gap.
type ending struct {
	table cluster.EpochTable
	end   cluster.Position
	// tip is the last of its entries that may have committed.
	tip cluster.Position
}

// hasWritesOf reports whether other has nothing but opening entries that e lacks. A table's first entry may be a write.
func (e ending) hasWritesOf(other ending) bool {
	at := other.end
	for at.Seq > 0 && (at.Seq > e.end.Seq || !e.table.Has(at)) {
		if slices.Index(other.table, at) < 1 {
			return false
		}
		at = state.Previous(other.table, at)
	}
	return true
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
	// The best may end in openings that only damaged copies have, and that drop entries of every other. Any ending with all its writes will do.
	// One with fewer does only to pass a node over, and if no operator's word is bound to them or stands in for the proof that they never committed.
	spare := !s.record.HasWord() && (t.survivor || !t.forced)
	a := t.orderAny(s, func(e ending, passesOver bool) bool {
		return (e.hasWritesOf(t.best) || passesOver && spare) && t.shortfall(s.record, e, t.excuses) == noObstacle
	})
	if a == nil {
		return nil, noAssembler
	}
	return a, noObstacle
}

// salvage returns the order to assemble the most that can be had, or nil if no node may.
func (t *tally) salvage(s *shard) *cluster.Assembly {
	return t.orderAny(s, func(e ending, _ bool) bool { return e.tip == t.best.tip })
}

// orderAny returns the order for the farthest ending that suffices and has an assembler, or nil. It first
// tries without the nodes that were passed over: one that reaches the service and not its peers must not pin the recovery.
func (t *tally) orderAny(s *shard, suffices func(e ending, passesOver bool) bool) *cluster.Assembly {
	others := slices.DeleteFunc(slices.Clone(t.sources), func(c piece) bool { return s.turn(c.from) > 0 })
	for _, sources := range [...][]piece{others, t.sources} {
		for _, e := range endingsOf(s.record, sources) {
			if !suffices(e, len(sources) < len(t.sources)) {
				continue
			}
			if a := t.order(s, sources, e); a != nil {
				return a
			}
		}
	}
	return nil
}

// shortfall says why e may lack acknowledged writes, if the members that have not reported do not have more.
// With excuses, those are members whose disks may yet return.
func (t *tally) shortfall(r *state.ShardRecord, e ending, excuses bool) obstacle {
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
	case claimed.Compare(provenEntry(r)) < 0:
		return rolledBack
	case e.tip.Compare(later(needed, provenEntry(r))) < 0:
		return gap
	}
	return noObstacle
}

// farthest returns the most that can be assembled from these pieces.
func farthest(r *state.ShardRecord, sources []piece) ending {
	if len(sources) == 0 {
		return ending{}
	}
	return endingsOf(r, sources)[0]
}

// endingsOf returns what can be assembled along each piece's table, the farthest first.
func endingsOf(r *state.ShardRecord, sources []piece) (endings []ending) {
	for _, c := range sources {
		e := ending{end: reach(sources, c.Table, c.Last.Seq)}
		e.table = slices.DeleteFunc(slices.Clone(c.Table), func(opening cluster.Position) bool { return opening.Seq > e.end.Seq })
		// A database may be older than the table reaches. It is the end, unless a copy shows that the later entries follow it.
		switch from := base(sources, c.Table, e.end.Seq); {
		case canFetch(from, e.table):
		case slices.ContainsFunc(sources, func(c piece) bool { return c.Database == from && c.leadsInto(e.table) }):
			e.table = slices.CompactFunc(slices.Insert(e.table, 0, from), func(a, b cluster.Position) bool { return a.Epoch == b.Epoch })
		default:
			e.table, e.end = cluster.EpochTable{from}, from
		}
		e.tip = r.Tip(e.table, e.end)
		endings = append(endings, e)
	}
	slices.SortStableFunc(endings, func(a, b ending) int {
		return cmp.Or(b.tip.Compare(a.tip), b.end.Compare(a.end), cmp.Compare(a.table.Start(), b.table.Start()))
	})
	return endings
}

// leadsInto reports whether table begins right after the piece's database, and on the piece's own table.
// A copy takes a table only once the service has found its database to be of that history.
func (c piece) leadsInto(table cluster.EpochTable) bool {
	return len(table) > 0 && c.Database.Seq+1 == table.Start() && c.Table.Has(table[0]) && c.databaseOn(c.Table, c.Database.Seq)
}

// order picks the assembler that has the least to fetch. An assembler drops the entries
// that are not on the history, so it must have no such write that may have been acknowledged.
func (t *tally) order(s *shard, sources []piece, e ending) *cluster.Assembly {
	a, after := &cluster.Assembly{Table: e.table, End: e.end}, *s.record
	followEnding(&after, e, t)
	var best []uint64
	for _, c := range sources {
		a.Sources = append(a.Sources, c.from.Peer)
		if _, rift := after.Rifts.LeftOut(c.Holdings); rift != nil || c.damaged || after.Alarmed(c.from.Node) || !c.databaseOn(e.table, e.end.Seq) {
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
