package sim

import (
	"slices"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
)

// disk is what a node durably has.
type disk struct {
	runs    []cluster.RunID
	binding cluster.Binding
	memos   []cluster.Memo
	racks   int
	copies  []*shardCopy
}

// shardCopy is the durable log and database of one shard. Every entry applied
// is checked against the one history, so a position stands for a database's content.
type shardCopy struct {
	shard   *shard
	history cluster.History
	// log is indexed by sequence number, and has a zero entry where it has none.
	log      []cluster.Entry
	database cluster.Position
	damaged  bool
	// lost has the entries that were synced, and that a bad block took later.
	lost []cluster.Entry
}

func (d *disk) copyOf(s *shard) *shardCopy {
	for _, c := range d.copies {
		if c.shard == s {
			return c
		}
	}
	return nil
}

func (d *disk) clone() disk {
	image := disk{runs: slices.Clone(d.runs), binding: d.binding, memos: d.memos, racks: d.racks}
	for _, c := range d.copies {
		twin := *c
		twin.log = slices.Clone(c.log)
		image.copies = append(image.copies, &twin)
	}
	return image
}

func (c *shardCopy) entry(seq cluster.Seq) (cluster.Entry, bool) {
	if seq >= cluster.Seq(len(c.log)) {
		return cluster.Entry{}, false
	}
	return c.log[seq], c.log[seq].Epoch != 0
}

// lostAt returns the entry at p, if a bad block has taken it and the copy has not been mended since.
func (c *shardCopy) lostAt(p cluster.Position) (cluster.Entry, bool) {
	for i := 0; c != nil && c.damaged && i < len(c.lost); i++ {
		if c.lost[i].Position == p {
			return c.lost[i], true
		}
	}
	return cluster.Entry{}, false
}

// holds reports whether the log or a sound database has the committed entry at p.
func (c *shardCopy) holds(p cluster.Position) bool {
	if c == nil {
		return false
	}
	e, _ := c.entry(p.Seq)
	return e.Position == p || !c.damaged && p.Seq <= c.database.Seq
}

// read returns up to limit consecutive entries from the start of span.
func (c *shardCopy) read(span cluster.Span, limit int) []cluster.Entry {
	var entries []cluster.Entry
	for seq := span.First; c != nil && seq <= span.Last && len(entries) < limit; seq++ {
		e, found := c.entry(seq)
		if !found {
			break
		}
		entries = append(entries, e)
	}
	return entries
}

func (c *shardCopy) recovered() chain.Disk {
	found := chain.Disk{History: c.history, Database: c.database, Damaged: c.damaged}
	for _, e := range c.log {
		switch last := len(found.Log) - 1; {
		case e.Epoch == 0:
		case last >= 0 && found.Log[last].Last+1 == e.Seq:
			found.Log[last].Last++
		default:
			found.Log = append(found.Log, cluster.Span{First: e.Seq, Last: e.Seq})
		}
	}
	return found
}

// loseEntries may take some of the last entries out of a damaged replica's log, as a bad block does.
func (r *replica) loseEntries() {
	end := cluster.Seq(len(r.stored.log))
	if len(r.unsynced) > 0 || end <= r.applied.Seq+1 || r.chance(0.3) {
		return
	}
	first := r.applied.Seq + 1 + cluster.Seq(r.random.IntN(int(end-r.applied.Seq-1)))
	span := cluster.Span{First: first, Last: pick(r.random, first, end-1)}
	r.logf("loses the entries %v", span)
	r.stored.lost = slices.Concat(r.stored.lost, r.stored.log[span.First:span.Last+1])
	clear(r.stored.log[span.First : span.Last+1])
	r.shard.leftOut = slices.DeleteFunc(r.shard.leftOut, func(l leftOutWrite) bool {
		_, lost := r.stored.lostAt(l.at)
		return l.node == r.node && lost
	})
	r.touch().Lost(span)
}

// logWrite is an entry, a history or a memo that is not yet synced.
type logWrite struct {
	to      *shardCopy
	entry   cluster.Entry
	history *cluster.History
	memo    *cluster.Memo
}

// Append implements chain.Host.
func (r *replica) Append(e cluster.Entry) chain.Ticket {
	if r.trace != nil {
		r.logf("logs %v", e.Position)
	}
	r.checkAppend(e)
	return r.write(logWrite{to: r.stored, entry: e})
}

// SaveHistory implements chain.Host.
func (r *replica) SaveHistory(h cluster.History) chain.Ticket {
	if r.trace != nil {
		r.logf("saves %+v", h)
	}
	if h.Table.Start() > 1 {
		r.counts[TrimmedTables]++
	}
	r.table = h.Table
	return r.write(logWrite{to: r.stored, history: &h})
}

func (p *process) write(w logWrite) chain.Ticket {
	p.unsynced = append(p.unsynced, w)
	if len(p.unsynced) == 1 {
		p.startSync()
	}
	return p.synced + chain.Ticket(len(p.unsynced))
}

// startSync syncs what was written before it started, and perhaps more.
func (p *process) startSync() {
	count := len(p.unsynced)
	p.syncStarted = p.now
	p.after(p.diskDelay(p.sync), func() {
		if p.chance(0.5) {
			count = len(p.unsynced)
		}
		p.persist(count)
		for _, r := range p.replicas {
			r.touch().Synced(p.synced)
		}
		if len(p.unsynced) > 0 {
			p.startSync()
		}
	})
}

// persist makes the oldest count writes durable.
func (p *process) persist(count int) {
	for _, w := range p.unsynced[:count] {
		if w.memo != nil {
			p.node.disk.memos = withMemo(p.node.disk.memos, *w.memo)
			continue
		}
		if w.history != nil {
			p.persistHistory(w.to, *w.history)
			continue
		}
		if more := int(w.entry.Seq) + 1 - len(w.to.log); more > 0 {
			w.to.log = append(w.to.log, make([]cluster.Entry, more)...)
		}
		w.to.log[w.entry.Seq] = w.entry
	}
	p.unsynced = slices.Delete(p.unsynced, 0, count)
	p.synced += chain.Ticket(count)
	if p.trace != nil {
		p.logf("%s synced %d writes", p.node.name, count)
	}
}

func (p *process) persistHistory(c *shardCopy, h cluster.History) {
	c.history = h
	for seq, e := range c.log {
		if e.Epoch != 0 && !h.Table.Has(e.Position) {
			p.checkDrop(c.shard, e.Position, h)
			c.log[seq] = cluster.Entry{}
		}
	}
}
