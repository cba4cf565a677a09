package wal

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/disk/blocks"
)

// Drafts are written beside the rounds, and no round waits for them. Only the
// shard does: its tickets count as synced once the values before them are too.

// mostExtensions bounds the drafts that are written at once. Each takes a thread.
const mostExtensions = 16

// extension is what one sync adds to a draft. It begins a new block of the disk, so it changes no synced one.
type extension struct {
	shard  *Shard
	id     draftID
	offset uint32
	block  int
	frames []blocks.Frame
	size   int
	made   time.Time
	// ticket and record are those of the first entry that waits for it. They are zero while it is only written ahead.
	ticket chain.Ticket
	record place
	// begun says that it takes no more frames.
	begun  bool
	synced atomic.Bool
}

func (e *extension) awaited() bool { return e.ticket > 0 }

// extendLocked has frames of that size written at d.used, which it may first raise.
func (s *Shard) extendLocked(d *draft, frames []blocks.Frame, size uint32) *extension {
	l, n := s.log, len(s.extensions)
	if n == 0 || s.extensions[n-1].begun || s.extensions[n-1].id != d.id {
		block := l.filling.file.block
		d.used = uint32(roundUp(int(d.used), block))
		s.extensions = append(s.extensions, &extension{shard: s, id: d.id, offset: d.used, block: block, made: time.Now()})
	}
	e := s.extensions[len(s.extensions)-1]
	e.frames, e.size = append(e.frames, frames...), e.size+int(size)
	l.drafts.unsyncedBytes += int(size)
	l.filling.file.refer(d.id, size)
	if n == 0 {
		if s.extender == nil {
			s.extender = &extender{shard: s, due: wake.New(), hurry: wake.New()}
			l.workers.Go(s.extender.run)
		}
		s.extender.due.Raise()
	}
	return e
}

// awaitExtensionLocked makes the ticket of the next record wait for e.
func (s *Shard) awaitExtensionLocked(e *extension) {
	if e.awaited() || e.synced.Load() {
		return
	}
	l := s.log
	e.ticket, e.record = l.ticket+1, place{l.filling.file.number, l.filling.end()}
	l.drafts.unsynced = append(l.drafts.unsynced, e)
	s.publishValuesLocked()
	s.extender.hurry.Raise()
}

func (s *Shard) publishValuesLocked() {
	synced := chain.Ticket(math.MaxUint64)
	for _, e := range s.extensions {
		if e.awaited() {
			synced = min(synced, e.ticket-1)
		}
	}
	s.valuesSynced.Store(uint64(synced))
}

// syncedBefore returns the highest ticket that does not depend on these extensions, which are oldest first.
func syncedBefore(unsynced []*extension) chain.Ticket {
	if len(unsynced) == 0 {
		return math.MaxUint64
	}
	return unsynced[0].ticket - 1
}

// finishExtensionLocked publishes a synced extension.
func (l *Log) finishExtensionLocked(e *extension) {
	s, d, i := e.shard, &l.drafts, slices.Index(l.drafts.unsynced, e)
	s.extensions, e.frames = slices.Delete(s.extensions, 0, 1), nil
	d.unsyncedBytes -= e.size
	e.synced.Store(true)
	if s.publishValuesLocked(); d.lent[e.id] {
		l.progress.Broadcast()
	}
	if i >= 0 {
		d.unsynced = slices.Delete(d.unsynced, i, i+1)
	}
	if i == 0 {
		l.publishLocked()
		l.markValuesLocked()
	}
}

// markValuesLocked logs how far all values are synced, without which a start could not tell
// a damaged one from a torn one. It is due whenever that place passes a record that lacks its values.
func (l *Log) markValuesLocked() {
	if whole := l.valuesSyncedToLocked(); whole.segment == l.filling.file.number {
		l.noteLocked(kindMark, 0, appendNumbers(nil, uint64(whole.offset)))
	}
}

// valuesSyncedToLocked returns the place before which every record's values are synced.
func (l *Log) valuesSyncedToLocked() place {
	if unsynced := l.drafts.unsynced; len(unsynced) > 0 {
		return unsynced[0].record
	}
	return place{l.filling.file.number, l.filling.end()}
}

// awaitValues waits until those of the record at p are synced.
func (l *Log) awaitValues(p place) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.before(l.valuesSyncedToLocked()) {
		return nil
	}
	return l.awaitLocked(l.ticket)
}
