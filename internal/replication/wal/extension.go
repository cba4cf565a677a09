package wal

import (
	"math"
	"slices"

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
	// ticket and record are those of its first entry.
	ticket chain.Ticket
	record place
	// begun says that it takes no more frames.
	begun bool
}

// extendLocked puts the values of the shard's next record at d.used, which it may first raise.
func (s *Shard) extendLocked(d *draft, h *hollowed) {
	l, n := s.log, len(s.extensions)
	if n == 0 || s.extensions[n-1].begun || s.extensions[n-1].id != d.id {
		f := l.filling.file
		d.used = uint32(roundUp(int(d.used), f.block))
		e := &extension{shard: s, id: d.id, offset: d.used, block: f.block, ticket: l.ticket + 1, record: place{f.number, l.filling.end()}}
		s.extensions, l.drafts.unsynced = append(s.extensions, e), append(l.drafts.unsynced, e)
	}
	e := s.extensions[len(s.extensions)-1]
	e.frames, e.size = append(e.frames, h.frames...), e.size+int(h.size)
	l.drafts.unsyncedBytes += int(h.size)
	if n == 0 {
		s.valuesSynced.Store(uint64(syncedBefore(s.extensions)))
		if s.extender == nil {
			s.startExtenderLocked()
		}
		s.extender.callLocked()
	}
}

// syncedBefore returns the highest ticket that does not depend on these extensions, which are oldest first.
func syncedBefore(unsynced []*extension) chain.Ticket {
	if len(unsynced) == 0 {
		return math.MaxUint64
	}
	return unsynced[0].ticket - 1
}

// finishExtensionLocked publishes a synced extension. It also logs how far all values
// are synced, without which a start could not tell a damaged one from a torn one.
func (l *Log) finishExtensionLocked(e *extension) {
	s, d, i := e.shard, &l.drafts, slices.Index(l.drafts.unsynced, e)
	s.extensions, d.unsynced = slices.Delete(s.extensions, 0, 1), slices.Delete(d.unsynced, i, i+1)
	d.unsyncedBytes -= e.size
	s.valuesSynced.Store(uint64(syncedBefore(s.extensions)))
	if i > 0 {
		return
	}
	l.publishLocked()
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
	// Nothing is being written while a start recovers.
	if l.filling == nil || p.before(l.valuesSyncedToLocked()) {
		return nil
	}
	return l.awaitLocked(l.ticket)
}
