package sim

import (
	"bytes"
	"errors"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
	server "example.com/catena/internal/replication/replica"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/store/packs"
)

// logWrite is a record that is not yet synced. It is an entry unless one of the other fields is set.
type logWrite struct {
	by      *replica
	entry   cluster.Entry
	commit  cluster.Seq
	history *cluster.History
	memo    *cluster.Memo
	erase   bool
	disown  *bool
}

// logState is what the log keeps in memory for one shard.
type logState struct {
	notify func()
	losses []wal.Loss
	// absorbed is what the replica has told it.
	absorbed cluster.Seq
	// toldCommit goes with the next entry.
	toldCommit cluster.Seq
	// erasures counts those that are not yet synced. Meanwhile the disk still has the old copy.
	erasures int
}

// isErasing reports whether p has told its log to erase a copy that the disk still has.
func (p *process) isErasing(s *shard) bool {
	return !p.dead && slices.ContainsFunc(p.unsynced, func(w logWrite) bool { return w.erase && w.by.shard == s })
}

// nodeLog is the model of a wal.Log.
type nodeLog struct{ *process }

func (l nodeLog) Shard(id cluster.ShardID) server.ShardLog { return shardLog{l.placeFor(id)} }
func (l nodeLog) Await(t chain.Ticket)                     { l.await(func() bool { return l.synced >= t }) }

func (l nodeLog) Shards() (ids []cluster.ShardID) {
	for _, c := range l.node.disk.copies {
		ids = append(ids, c.shard.id)
	}
	return ids
}

type shardLog struct{ *replica }

func (l shardLog) Notify(wake func()) { l.notify = wake }

func (l shardLog) Synced() chain.Ticket { return l.synced }

func (l shardLog) Held() (cluster.History, []cluster.Span) {
	c := l.node.disk.copyOf(l.shard)
	if c == nil || l.erasures > 0 {
		return cluster.History{}, nil
	}
	return c.history, c.spans()
}

// Floor tells of a lost database only where nothing else would, so that the catalog is needed too.
func (l shardLog) Floor() cluster.Seq {
	if c := l.node.disk.copyOf(l.shard); c != nil && c.damaged && !c.hasDatabase && (!c.listed || c.history.Promised == 0) {
		return 1
	}
	return 0
}

func (l shardLog) Committed(seq cluster.Seq) { l.toldCommit = seq }

func (l shardLog) Proven() cluster.Seq {
	c := l.node.disk.copyOf(l.shard)
	if _, spans := l.Held(); len(spans) > 0 {
		return c.commits[spans[len(spans)-1].Last]
	}
	return 0
}

func (l shardLog) Append(e cluster.Entry) chain.Ticket {
	if l.trace != nil {
		l.logf("logs %v", e.Position)
	}
	l.checkAppend(e)
	l.checkPayloads((*process).checkStores, e.Payload)
	return l.write(logWrite{by: l.replica, entry: e.Summed(), commit: min(l.toldCommit, e.Seq)})
}

func (l shardLog) AppendDrafting(e cluster.Entry, _ []packs.Value) chain.Ticket { return l.Append(e) }

func (l shardLog) SaveHistory(h cluster.History) chain.Ticket {
	if l.trace != nil {
		l.logf("saves %+v", h)
	}
	if h.Table.Start() > 1 {
		l.counts[TrimmedTables]++
	}
	l.table = h.Table
	return l.write(logWrite{by: l.replica, history: &h})
}

// Absorbed may trim the log, on the replica's word.
func (l shardLog) Absorbed(seq cluster.Seq) {
	l.absorbed = seq
	if c := l.stored; c != nil && l.erasures == 0 {
		if seq > c.database.Seq && !l.installing {
			l.failf("%v lets the log forget entry %d of shard %d, with a database at %v", l.peer, seq, l.shard.id, c.database)
		}
		if l.chance(l.forgetting) {
			clear(c.log[:min(len(c.log), int(seq)+1)])
		}
	}
}

func (l shardLog) WantsFlush() bool { return l.applied.Seq > l.absorbed+l.room/2 }

func (shardLog) DraftEnded() (ended, flushNear bool) { return false, false }

func (l shardLog) Losses() (losses []wal.Loss) {
	losses, l.losses = l.losses, nil
	return losses
}

func (l shardLog) Erase() chain.Ticket {
	l.erasures, l.losses, l.absorbed = l.erasures+1, nil, 0
	l.endCopy()
	return l.write(logWrite{by: l.replica, erase: true})
}

func (l shardLog) Disown(disowned bool) chain.Ticket {
	if disowned && l.opened != nil {
		l.opened.disowned = true
	}
	return l.write(logWrite{by: l.replica, disown: &disowned})
}

func (l shardLog) Disowned() bool { return slices.Contains(l.node.disk.disowned, l.shard) }

// loseEntries may take some of the last entries out of the log, as a bad block does. It reports whether it has.
func (r *replica) loseEntries() bool {
	end := cluster.Seq(len(r.stored.log))
	if len(r.unsynced) > 0 || end <= r.applied.Seq+1 || r.chance(0.3) {
		return false
	}
	first := r.applied.Seq + 1 + cluster.Seq(r.random.IntN(int(end-r.applied.Seq-1)))
	span := cluster.Span{First: first, Last: pick(r.random, first, end-1)}
	r.logf("loses the entries %v", span)
	r.stored.lost, r.stored.damaged = slices.Concat(r.stored.lost, r.stored.log[span.First:span.Last+1]), true
	clear(r.stored.log[span.First : span.Last+1])
	r.shard.leftOut = slices.DeleteFunc(r.shard.leftOut, func(l leftOutWrite) bool {
		_, lost := r.stored.lostAt(l.at)
		return l.node == r.node && lost
	})
	r.losses = append(r.losses, wal.Loss{Span: span, Cause: errors.New("a bad block")})
	r.notify()
	return true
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
		for _, w := range p.unsynced[:count] {
			if w.by != nil && w.by.notify != nil {
				w.by.notify()
			}
		}
		if p.persist(count); len(p.unsynced) > 0 {
			p.startSync()
		}
	})
}

// persist makes the oldest count writes durable.
func (p *process) persist(count int) {
	d := &p.node.disk
	for _, w := range p.unsynced[:count] {
		switch {
		case w.memo != nil:
			d.memos = withMemo(d.memos, *w.memo)
		case w.history != nil:
			p.persistHistory(d.ensureCopy(w.by.shard), *w.history)
		case w.erase:
			w.by.persistErase()
		case w.disown != nil:
			w.by.persistDisown(*w.disown)
		default:
			// Only now is the payload read, so one whose buffer was released too early may have changed.
			w.entry.Payload = bytes.Clone(w.entry.Payload)
			d.ensureCopy(w.by.shard).add(w.entry, w.commit)
		}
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

func (r *replica) persistErase() {
	d := &r.node.disk
	c := d.ensureCopy(r.shard)
	if c.hasDatabase && c.database.Seq > 0 {
		r.failf("%v erases the log of shard %d, and leaves a database that the next start would use", r.peer, r.shard.id)
	}
	*c = shardCopy{shard: r.shard}
	r.erasures--
	r.dropEmptyCopy()
}

// dropEmptyCopy removes a copy that has nothing on the disk, unless the replica has begun it anew.
func (r *replica) dropEmptyCopy() {
	r.node.disk.copies = slices.DeleteFunc(r.node.disk.copies, func(c *shardCopy) bool {
		return c.shard == r.shard && c != r.stored && c.history.Promised == 0 && len(c.log) == 0 && !c.hasDatabase
	})
}

// persistDisown takes the database from the copy. Its files stay until a job deletes them.
func (r *replica) persistDisown(disowned bool) {
	d := &r.node.disk
	d.disowned = without(d.disowned, r.shard)
	if !disowned {
		if slices.Contains(d.leftOver, r.shard) {
			r.failf("%v takes back the database of shard %d before that is deleted", r.peer, r.shard.id)
		}
		return
	}
	d.disowned = append(d.disowned, r.shard)
	if c := d.copyOf(r.shard); c != nil {
		if c.hasDatabase {
			d.leftOver = append(without(d.leftOver, r.shard), r.shard)
		}
		c.emptyDatabase()
		c.hasDatabase, c.listed, c.damaged = false, false, c.damaged && len(c.lost) > 0
		r.dropEmptyCopy()
	}
}

// without returns a new list, since a disk's image may share the old one.
func without(shards []*shard, s *shard) []*shard {
	return slices.DeleteFunc(slices.Clone(shards), func(other *shard) bool { return other == s })
}
