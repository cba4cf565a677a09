package wal

import (
	"math"
	"slices"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
)

const never = math.MaxInt64

// Shard is one shard's part of the log. One goroutine calls its methods, and
// none of them waits for the disk.
type Shard struct {
	log *Log
	id  cluster.ShardID
	// flushDue is the log's end past which the shard wants a flush.
	flushDue atomic.Int64
	// valuesSynced is the ticket up to which the shard waits for no draft.
	valuesSynced atomic.Uint64
	// hasLosses says that losses is not empty.
	hasLosses atomic.Bool
	// commit is what Committed was last told, and the other two are for DraftEnded. Only the shard's goroutine uses them.
	commit       cluster.Seq
	draftEnded   bool
	draftEndedAt int64

	// Log.mu guards the rest.
	holdings
	absorbed cluster.Seq
	losses   []Loss
	// proof is what Open has found.
	proof proof
	// drafts is oldest first, and the last takes new values.
	drafts []*draft
	// extensions are those that are not synced, oldest first.
	extensions []*extension
	// extender is nil unless the shard has had one lately.
	extender *extender
	wake     func()
	// ticket is the last one that the shard was given.
	ticket chain.Ticket
}

// Notify sets a function, which must not block or call the log, that is called after each
// sync of a round or a draft of this shard, when WantsFlush turns true, and after a loss.
func (s *Shard) Notify(wake func()) {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.wake = wake
}

// Synced returns the ticket up to which all of this shard's are durable. It may be ahead of the log's.
func (s *Shard) Synced() chain.Ticket {
	// An extension is entered before its record can be in a round, so the order of these loads matters.
	rounds := s.log.roundsSynced.Load()
	return chain.Ticket(min(rounds, s.valuesSynced.Load()))
}

// Append logs e, in place of any entry with its sequence number. The payload
// must not change until the ticket is synced. The record takes e's sum, if it has one, without a check.
func (s *Shard) Append(e cluster.Entry) chain.Ticket {
	r := record{kind: kindEntry, shard: s.id, Entry: e}
	sum := uint32(e.Summed().Sum)
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	if s.index.has(e.Position) {
		return s.noteLocked(kindMark, nil)
	}
	return s.appendLocked(&r, sum)
}

func (s *Shard) appendLocked(r *record, sum uint32) chain.Ticket {
	l := s.log
	r.lead = leadOf(r.Seq, s.commit)
	t := l.addLocked(r, sum)
	if l.err != nil {
		return t
	}
	f := l.filling.file
	s.index.add(f, r)
	if r.Seq > s.absorbed && s.flushDue.Load() == never {
		s.setFlushDueLocked(f.loggedBefore(r.offset) + l.flushAfter)
	}
	return s.watchLocked(t)
}

// SaveHistory logs h, and in the same atomic step drops every entry that is
// not on h.Table.
func (s *Shard) SaveHistory(h cluster.History) chain.Ticket {
	h.Table = slices.Clone(h.Table)
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	next := s.holdings
	next.setHistory(h)
	s.replaceLocked(next)
	ticket := s.noteLocked(kindHistory, appendHistory(nil, h))
	s.raiseReachLocked(s.absorbed)
	return ticket
}

// Erase drops the shard's History and entries. The shard may then start afresh.
func (s *Shard) Erase() chain.Ticket {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.absorbed, s.losses = 0, nil
	s.replaceLocked(s.erased())
	return s.noteLocked(kindErase, nil)
}

// Held returns the shard's History and the entries that it holds, synced or not.
func (s *Shard) Held() (cluster.History, []cluster.Span) {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	return s.history, s.index.spans()
}

// Absorbed says that the database durably has the entries up to seq, so the
// log may forget them. The mark is zero after Open, and may move either way.
func (s *Shard) Absorbed(seq cluster.Seq) {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	if seq != s.absorbed {
		s.absorbed = seq
		s.raiseReachLocked(seq)
		s.dropAbsorbedSpillsLocked()
		s.findFlushDueLocked()
	}
}

// WantsFlush reports whether the shard's oldest unabsorbed entry is more than
// FlushAfter bytes behind the log's end. It may turn true a segment early.
func (s *Shard) WantsFlush() bool { return s.log.end.Load() > s.flushDue.Load() }

func (s *Shard) noteLocked(k kind, payload []byte) chain.Ticket {
	return s.watchLocked(s.log.noteLocked(k, s.id, payload))
}

// watchLocked has the shard woken when t, which is in the filling round, is synced.
func (s *Shard) watchLocked(t chain.Ticket) chain.Ticket {
	r := s.log.filling
	if s.ticket <= r.after {
		r.shards = append(r.shards, s)
	}
	s.ticket = t
	return t
}

func (s *Shard) replaceLocked(h holdings) {
	if slices.ContainsFunc(s.index, func(r run) bool { return r.file.spill }) {
		s.log.callKeeperLocked()
	}
	s.holdings = h
	s.findFlushDueLocked()
}

// dropAbsorbedSpillsLocked logs what it drops, so that a later Open does not
// take the removal of a spill for damage.
func (s *Shard) dropAbsorbedSpillsLocked() {
	s.index = slices.DeleteFunc(s.index, func(r run) bool {
		if !r.file.spill || r.Last > s.absorbed {
			return false
		}
		s.log.noteLocked(kindDrop, s.id, appendSpan(nil, r.Span))
		s.log.callKeeperLocked()
		return true
	})
}

func (s *Shard) unabsorbedLocked() index {
	if s.absorbed == math.MaxUint64 {
		return nil
	}
	return s.index.within(from(s.absorbed + 1))
}

func (s *Shard) findFlushDueLocked() {
	due := int64(never)
	for _, r := range s.unabsorbedLocked() {
		offset := r.start
		if r.table == nil {
			offset, _ = slotAt(r.slots[r.slotOffset(r.First):], 0)
		}
		if r.file.spill {
			due = 0
		} else {
			due = min(due, r.file.loggedBefore(offset)+s.log.flushAfter)
		}
	}
	s.setFlushDueLocked(due)
}

func (s *Shard) setFlushDueLocked(due int64) {
	wanted := s.WantsFlush()
	s.flushDue.Store(due)
	if !s.WantsFlush() {
		s.log.flushDue = min(s.log.flushDue, due)
	} else if !wanted && s.wake != nil {
		s.wake()
	}
}
