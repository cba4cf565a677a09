package wal

import (
	"errors"
	"slices"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
)

const (
	// confirmAfter is how long the log may be idle before it proves, with one
	// more round, that the last round was synced.
	confirmAfter = 50 * time.Millisecond
	// overrunSegments is how many segments' worth one segment may take while
	// the next is not ready. Then the writer waits for the keeper.
	overrunSegments = 2
	// draftedSegments is how many segments' worth one segment may have in drafts. It is evicted as a whole.
	draftedSegments = 3
)

// addLocked puts r in the filling round and sets its offset. If the log has
// stopped, it only returns a ticket, which will never be synced.
func (l *Log) addLocked(r *record, sum uint32) chain.Ticket {
	l.ticket++
	fill := l.filling
	if backlog := l.backlogLocked() + r.size(); backlog > maxBacklog {
		l.failLocked(errors.New("more than 1 GiB is waiting for the disk"))
	} else if backlog >= CrowdedAt {
		l.crowded.Store(true)
	}
	if l.err != nil {
		return l.ticket
	}
	r.synced = fill.start
	fill.add(r, sum)
	if r.offset == fill.start {
		l.callWriter()
	}
	return l.ticket
}

func (l *Log) backlogLocked() int { return l.filling.size() + l.drafts.unsyncedBytes }

// Crowded reports whether so much waits for the disk that no further entry may be appended. Nothing announces the end of that.
func (l *Log) Crowded() bool {
	if !l.crowded.Load() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.crowded.Store(l.backlogLocked() >= CrowdedAt)
	return l.crowded.Load()
}

func (l *Log) noteLocked(k kind, shard cluster.ShardID, payload []byte) chain.Ticket {
	return l.addLocked(&record{kind: k, shard: shard, Entry: cluster.Entry{Payload: payload}}, payloadSum(payload))
}

// writer is the task that writes the rounds, and what belongs to it.
type writer struct {
	task *rounds.Task
	// next takes the place of the filling round.
	next *round
	wake []func()
}

// callWriter has the filling round written once the node's other tasks have added to it.
func (l *Log) callWriter() { l.writer.task.WakeToBlock() }

func (l *Log) runWriter(time.Time) {
	if !l.hasWork() {
		return
	}
	w := &l.writer
	var err error
	w.task.Block(func() { w.next, err = l.writeRound(w.next) })
	l.mu.Lock()
	if err != nil {
		l.failLocked(err)
	}
	if w.wake = w.wake[:0]; l.err == nil {
		w.wake = l.finishLocked(w.next, w.wake)
		l.scheduleConfirmationLocked()
	}
	l.mu.Unlock()
	for _, f := range w.wake {
		f()
	}
}

// hasWork reports whether there is a round to write. Whatever changes that calls the writer.
func (l *Log) hasWork() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	// The keeper may itself be waiting for a ticket before it makes the spare.
	overrun := l.spare == nil && l.keeperAwaits <= l.Synced() && l.filling.start > overrunSegments*l.segmentSize
	return l.err == nil && l.ticket != l.filling.after && !overrun
}

// writeRound makes the filling round durable and returns it. next takes its place.
func (l *Log) writeRound(next *round) (*round, error) {
	l.mu.Lock()
	if r := l.filling; r.start == 0 {
		// The checkpoint may list only entries that are whole.
		if err := l.awaitLocked(r.after); err != nil {
			l.mu.Unlock()
			return next, err
		}
	}
	r := l.swapLocked(next)
	l.mu.Unlock()
	began := time.Now()
	err := r.write()
	written := time.Now()
	if err == nil {
		err = r.file.handle.SyncData()
	}
	if err == nil {
		err = l.checkInPlace(r.file)
	}
	if err != nil {
		return r, err
	}
	l.meter.countRound(r, written.Sub(began), time.Since(written))
	if next.file == r.file {
		return r, nil
	}
	return r, r.file.close()
}

func (l *Log) swapLocked(next *round) *round {
	r, f := l.filling, l.filling.file
	r.last = l.ticket
	l.writing, l.filling = r, next
	f.used, f.valid = r.end(), r.end()
	r.logged = f.base + f.logged()
	// Leave early enough that the next round is unlikely to grow the file.
	full := f.used+max(f.used-r.start, f.size/32) > f.size || f.drafted > draftedSegments*int64(f.size)
	f.size = max(f.size, f.used)
	if l.spare != nil && (full && len(r.shards) > 0 || l.leaveEarly && !l.closing) {
		spare := l.spare
		l.spare, l.leaveEarly = nil, false
		l.beginSegmentLocked(spare)
		l.callKeeperLocked()
		return r
	}
	next.follow(r)
	return r
}

// beginSegmentLocked points the filling round at f, and logs the slots that
// are still in memory and then a checkpoint.
func (l *Log) beginSegmentLocked(f *file) {
	if n := len(l.segments); n > 0 {
		f.base = l.segments[n-1].base + l.segments[n-1].logged()
	}
	l.segments = append(l.segments, f)
	l.filling.reset(f, l.ticket)
	c := checkpoint{damaged: l.damaged, shards: map[cluster.ShardID]*holdings{}}
	for id, s := range l.shards {
		if s.forgotten() && !s.disowned {
			continue
		}
		c.shards[id] = &s.holdings
		for _, r := range s.index {
			if r.table == nil {
				r.table, r.tableAt = f, l.filling.end()+headerSize
				l.noteLocked(kindTable, id, r.slots)
				r.slots = nil
			}
		}
	}
	c.files = slices.Concat(l.neededSpillsLocked(), l.segments)
	l.pinned = nil
	l.noteLocked(kindCheckpoint, 0, c.encode())
}

// finishLocked publishes a synced round, and appends the calls that announce it to wake.
func (l *Log) finishLocked(r *round, wake []func()) []func() {
	l.writing, l.unconfirmed = nil, r.matters
	clear(r.lent)
	l.roundsSynced.Store(uint64(r.last))
	l.publishLocked()
	if r.matters {
		l.syncedTo = place{r.file.number, r.end()}
		l.witness.moved.Raise()
	}
	end := r.logged
	if before := l.end.Swap(end); end > l.flushDue {
		l.flushDue = never
		for _, s := range l.shards {
			if due := s.flushDue.Load(); due >= end {
				l.flushDue = min(l.flushDue, due)
			} else if due >= before {
				r.shards = append(r.shards, s)
			}
		}
	}
	for _, s := range r.shards {
		if s.wake != nil {
			wake = append(wake, s.wake)
		}
	}
	return wake
}

// publishLocked brings Synced up to date.
func (l *Log) publishLocked() {
	if l.awaited > l.Synced() {
		l.progress.Broadcast()
	}
	l.synced.Store(min(l.roundsSynced.Load(), uint64(syncedBefore(l.drafts.unsynced))))
}

// scheduleConfirmationLocked logs a mark if no round follows the last one for
// a while. Without it, damage to that round would look like a torn end.
func (l *Log) scheduleConfirmationLocked() {
	if !l.unconfirmed || l.confirmer != nil || l.err != nil {
		return
	}
	ticket := chain.Ticket(l.roundsSynced.Load())
	l.confirmer = time.AfterFunc(confirmAfter, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.confirmer = nil
		if l.ticket == ticket {
			l.noteLocked(kindMark, 0, nil)
		} else if l.ticket == chain.Ticket(l.roundsSynced.Load()) {
			l.scheduleConfirmationLocked()
		}
	})
}
