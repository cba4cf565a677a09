package plan

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/detect"
)

// seal fences the shard under a new number, and asks everyone who may hold a piece.
func (p *Planner) seal(s *shard) {
	next := s.record.next(nil)
	next.forgetUnopenedVerdicts()
	asked := next.holders()
	if n := p.blank(s); n != nil && next.AcceptLoss {
		asked = append(asked, n.Node)
	}
	next.Config.Recovery = &cluster.Recovery{Asked: asked}
	p.set(s, next)
}

// blank returns a node with no copy, on which a shard with nothing left can start empty.
func (p *Planner) blank(s *shard) *node {
	holders := p.lookUp(s.record.holders())
	return p.pick(nil, s.home, func(n *node) (cost, bool) {
		return cost{load: n.load.members}, n.usable() && !slices.Contains(holders, n) && !s.record.barred(n.Node)
	})
}

// recover takes the next step for a sealed shard.
func (p *Planner) recover(s *shard) {
	recovery := s.record.Config.Recovery
	if recovery.Assembly != nil {
		p.watchAssembly(s, recovery.Assembly)
		return
	}
	p.vouch(s)
	t := p.tally(s)
	// A report that is on its way may name a better assembler.
	if len(t.expected) > 0 && p.until(s, s.epochAt+p.patience()) {
		return
	}
	assembly, _ := p.assemble(s, t)
	if assembly == nil && s.record.AcceptLoss && len(t.expected) == 0 && !p.until(s, s.epochAt+p.options.Patience) {
		if assembly = p.salvage(s, t); assembly == nil && p.blank(s) != nil {
			p.seal(s)
			return
		}
	}
	if assembly == nil {
		p.retry(s, p.options.Patience/4)
		return
	}
	p.edit(s, func(r *ShardRecord) {
		r.Config.Recovery = &cluster.Recovery{Asked: recovery.Asked, Assembly: assembly}
		if t.forced {
			r.force(t.pieces)
		}
	})
}

// assembled reports whether the assembler of a sealed shard has its full copy.
func (p *Planner) assembled(s *shard) bool {
	a := s.record.Config.Recovery.Assembly
	return a != nil && s.claim(p.node(a.Assembler.Node), a.Assembler).Assembled
}

func (p *Planner) watchAssembly(s *shard, a *cluster.Assembly) {
	n := p.node(a.Assembler.Node)
	claim := s.claim(n, a.Assembler)
	if claim.Assembled && n.inContact() && !claim.Damaged && !s.record.alarmed(n.Node) {
		p.publish(s, p.around(s, a.Assembler))
		return
	}
	missing := func(peer cluster.Peer) bool {
		source := p.node(peer.Node)
		return source.Peer != peer || source.health.State.Gone() || source.is(detect.Stalled) ||
			s.damaged(source) || source == n && s.record.alarmed(n.Node)
	}
	stalled := claim.AssemblyStuck || slices.ContainsFunc(a.Sources, missing)
	if stalled && (n.Peer != a.Assembler || !p.until(s, s.stepAt+max(s.stretch(p.options.Patience), p.patience()))) {
		p.seal(s)
	}
}

// piece is what one node reported under the current seal.
type piece struct {
	from *node
	*cluster.Holdings
}

// tally sorts the answers to a seal.
type tally struct {
	// pieces are the reports of undamaged replicas.
	pieces []piece
	// disks are those from members of the last open epoch that have their disks.
	disks []piece
	// survivor is set if one of those has not restarted since.
	survivor bool
	// forced is set if going on from these answers rests on an operator's word, and so may lose acknowledged writes.
	forced bool
	// silent lists the members of that epoch that are not accounted for, by a
	// report or by an operator's word.
	silent []*node
	// unreported lists all that were asked and have not answered, and expected
	// those among them that are in a state to.
	unreported, expected []*node
}

func (p *Planner) tally(s *shard) *tally {
	t := &tally{}
	lastOpen := s.record.LastOpen
	for _, n := range p.lookUp(s.record.Config.Recovery.Asked) {
		holdings := s.claim(n, n.Peer).Holdings
		i := indexOf(lastOpen, n.Node)
		switch {
		case n.gone() || s.damaged(n):
		case holdings == nil:
			t.unreported = append(t.unreported, n)
			if n.usable() && !s.record.alarmed(n.Node) {
				t.expected = append(t.expected, n)
			}
			if i >= 0 && (n.usable() || !slices.Contains(s.record.Without, n.Node)) {
				t.silent = append(t.silent, n)
			}
		default:
			t.pieces = append(t.pieces, piece{n, holdings})
			if i >= 0 && n.hasDisk(lastOpen[i].Run) {
				t.disks = append(t.disks, piece{n, holdings})
				t.survivor = t.survivor || n.Peer == lastOpen[i].Peer
			}
		}
	}
	if s.record.Unsure {
		p.weighUnsure(s, t)
	}
	r, destroyed := s.record, !t.survivor && slices.ContainsFunc(p.nodesOf(lastOpen), (*node).gone)
	t.forced = r.forced() || r.AcceptLoss || len(r.Without) > 0 || r.Rebuilt || destroyed
	return t
}

// obstacle is why a shard cannot be assembled without a risk of loss.
type obstacle int

const (
	noObstacle obstacle = iota
	tooFewReports
	noDisk
	// rolledBack is proof that the highest report falls short of what was committed.
	rolledBack
	gap
	noAssembler
)

// assemble returns the order to assemble all of the shard's history.
func (p *Planner) assemble(s *shard, t *tally) (*cluster.Assembly, obstacle) {
	// A restarted member's disk may be an old copy from the very run that it
	// lists, so such reports prove nothing while another member is silent.
	switch {
	case len(t.silent) > 0 && !t.survivor:
		return nil, tooFewReports
	case len(t.disks) == 0:
		return nil, noDisk
	}
	best := highest(t.disks)
	if slices.ContainsFunc(t.pieces, func(c piece) bool { return c.Database.Compare(best.Last) > 0 }) {
		return nil, rolledBack
	}
	sources := reachable(t.pieces)
	if reach(sources, best.Table, best.Last.Seq).Seq < best.Last.Seq {
		return nil, gap
	}
	if a := t.order(s, sources, best.Table, best.Last); a != nil {
		return a, noObstacle
	}
	return nil, noAssembler
}

// salvage returns the order to assemble as much as can be had without a gap.
func (p *Planner) salvage(s *shard, t *tally) *cluster.Assembly {
	sources := reachable(t.pieces)
	if len(sources) == 0 {
		return nil
	}
	best := highest(sources)
	// The newest table may not reach back to any database. A copy whose table does is then the better guide.
	newest := base(sources, best.Table, best.Last.Seq)
	lacks := func(c piece) bool { return !canFetch(newest, c.Table) || c.Last.Seq < newest.Seq }
	if guides := slices.DeleteFunc(slices.Clone(sources), lacks); len(guides) > 0 {
		best = highest(guides)
	}
	end := reach(sources, best.Table, best.Last.Seq)
	table := slices.DeleteFunc(slices.Clone(best.Table), func(opening cluster.Position) bool { return opening.Seq > end.Seq })
	// A database may be older than the table reaches. Nothing then shows that the later entries follow it, so it is the end.
	if from := base(sources, best.Table, end.Seq); !canFetch(from, table) {
		table, end = cluster.EpochTable{from}, from
	}
	return t.order(s, sources, table, end)
}

// order picks the assembler that has the least to fetch. An assembler drops the entries
// that are not on the history, so in a forced recovery it must have no such write.
func (t *tally) order(s *shard, sources []piece, table cluster.EpochTable, end cluster.Position) *cluster.Assembly {
	a := &cluster.Assembly{Table: table, End: end}
	history := a.History(s.record.Config.Epoch)
	from := base(sources, table, end.Seq)
	var best []uint64
	for _, c := range sources {
		a.Sources = append(a.Sources, c.from.Peer)
		if c.Database.Seq < from.Seq && !canFetch(from, table) {
			continue
		}
		if !c.databaseOn(table, end.Seq) || s.record.barred(c.from.Node) || t.forced && c.exceeds(history) {
			continue
		}
		lacks := end.Seq - reach([]piece{c}, table, end.Seq).Seq
		rank := []uint64{uint64(lacks), uint64(slices.Index(s.home, c.from))}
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

func reachable(pieces []piece) []piece {
	return slices.DeleteFunc(slices.Clone(pieces), func(c piece) bool { return !c.from.usable() })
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
