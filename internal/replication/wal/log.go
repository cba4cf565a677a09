// Package wal is a node's one log, which all its shards share.
//
// Shards add records to a buffer. One writer, a task of the node's loops, takes the buffer as a
// round, and makes it durable with one write and one sync while the next round
// fills. One keeper goroutine prepares the next segment, and evicts the oldest
// when the log is full. A drafter prepares the drafts. internal/replication/wal/FORMAT.md describes the files.
//
// The invariants:
//
//  1. A round is written only after the one before it is synced. So a valid
//     record proves that a bad stretch in an earlier round is damage, and not a
//     torn end.
//  2. A write never changes a synced byte of a segment that is in use.
//  3. Each segment begins with a checkpoint, and the next segment is created
//     only after that checkpoint is synced.
//  4. A file is removed or recycled only when the newest synced checkpoint and
//     the synced records after it no longer need it.
//  5. An entry is forgotten only if it is absorbed, off its shard's epoch table,
//     erased, or damaged. The size cap moves the others to spill files. One that
//     cannot be read is not damaged, and stays where it is.
//  6. After a failed write or sync, no further ticket is synced.
//  7. A shard's ticket is synced only once the values of its earlier records
//     are, and a checkpoint is written only once all earlier values are. So
//     a start may forget what a shard logged from its first torn value on.
//  8. A ticket is synced only if its segment was still in the log's folder after the sync.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/background"
)

var (
	// ErrDamaged says that data which was synced is lost or wrong.
	ErrDamaged = errors.New("the log is damaged")
	// ErrClosed says that the log has been closed.
	ErrClosed = errors.New("the log is closed")
)

const (
	// A log starts with small segments, so that a quiet node stays small.
	firstSegmentSize = 1 << 20
	maxSegmentSize   = 32 << 20
	// maxBacklog keeps offsets within 32 bits. Append cannot wait, so
	// callers hold their entries back from CrowdedAt on (see Crowded).
	maxBacklog = 1 << 30
	CrowdedAt  = maxBacklog / 4
	// MostAtOnce is what all callers together may append after each has seen that the log is not crowded.
	// The rest is for the records that are no entries.
	MostAtOnce = maxBacklog - CrowdedAt - maxBacklog/16
)

// Options configure a log. All but TakeSpare, Scheduler, FirstSegment, LastRun and SetAside are required.
type Options struct {
	FS  vfs.FS
	Dir string
	// TakeSpare gives path to a dead file of about that size, and returns its length, or zero if it has none.
	TakeSpare func(path string, size int64) int64
	// Rounds runs the writer, and brief writes to drafts, until Close has returned.
	Rounds *rounds.Pool
	// Scheduler is told how long the rounds take, and paces the zeros of new segments.
	Scheduler *background.Scheduler
	// SizeCap is the room for segments, in bytes. Spill files come on top.
	SizeCap int64
	// FirstSegment lowers the size of the segments with which a log starts, and to which it returns on a full disk.
	FirstSegment int64
	// FlushAfter is how many bytes may follow a shard's oldest unabsorbed
	// entry before the shard wants a flush.
	FlushAfter int64
	// LastRun is the node's last run before this one. See Unread.
	LastRun cluster.RunID
	// SetAside durably stores the entries that a start has taken up, and that their shard has gone on without.
	// It returns any error among them. Only Open calls it, and fails if it needs it and has none.
	SetAside func(cluster.AsideFile, iter.Seq2[cluster.Entry, error]) error
	// Fatal is called once, on a goroutine of its own, if the log cannot go
	// on. Nothing is retried, and no ticket is synced afterwards.
	Fatal func(error)
}

// Log is an open log. Any goroutine may call its methods.
type Log struct {
	folder
	takeSpare func(string, int64) int64
	setAside  func(cluster.AsideFile, iter.Seq2[cluster.Entry, error]) error
	sizeCap   int64
	// firstSize is firstSegmentSize, or Options.FirstSegment if that is less.
	firstSize int64
	// mostUnflushed is Options.FlushAfter.
	mostUnflushed int64
	segmentSize   uint32
	fatal         func(error)
	workers       sync.WaitGroup
	witness       witness
	meter         *Meter
	writer        writer
	rounds        *rounds.Pool

	// roundsSynced is the last ticket whose record is synced. Up to synced, the values in drafts are too.
	roundsSynced, synced atomic.Uint64
	// end is the number of bytes logged and synced.
	end atomic.Int64
	// crowded is set whenever the backlog reaches CrowdedAt, and cleared by Crowded.
	crowded atomic.Bool

	mu spin.Mutex
	// syncedTo is where the last synced round that matters ends.
	syncedTo place
	// chores wakes the keeper, and progress those who wait for it or for the writer.
	chores, progress sync.Cond
	// err is why the log takes no more records.
	err     error
	closing bool
	shards  map[cluster.ShardID]*Shard
	// ticket is the last one issued. awaited is the highest that anyone blocks
	// on, and keeperAwaits the highest that the keeper does.
	ticket, awaited, keeperAwaits chain.Ticket
	// filling takes new records. writing is nil while the writer is idle.
	filling, writing *round
	// unconfirmed says that the last round matters and that none follows it.
	unconfirmed bool
	// confirmer is set while a confirmation is scheduled.
	confirmer *time.Timer
	// target is the size that the log aims at, and flushAfter suits it. See Fit.
	target, flushAfter int64
	// leaveEarly asks for a new segment although the present one has room.
	leaveEarly bool
	// shrinking asks the keeper to evict segments without waiting for a new one.
	shrinking bool
	// quietFrom was the log's end at quietSince. See Quiet.
	quietFrom  int64
	quietSince time.Time
	// flushDue is at or before the end at which the next shard wants a flush.
	flushDue int64
	// segments is oldest first, and ends with the one that is being filled.
	segments []*file
	spare    *file
	// others holds the spills and the evicted segments.
	others []*file
	drafts drafts
	// pinned holds files that the newest checkpoint needs although no run does.
	pinned    []*file
	hasChores bool
	zeros     *background.Class
	allocator background.Allocator
	// bookmarks is oldest first.
	bookmarks []bookmark
	// damaged is the verdict that checkpoints carry.
	damaged, damagedAtOpen bool
}

// Open recovers the log in o.Dir, or creates one. All that the log holds is
// durable when Open returns.
func Open(o Options) (*Log, error) {
	if o.FS == nil || o.Dir == "" || o.Rounds == nil || o.SizeCap <= 0 || o.FlushAfter <= 0 || o.Fatal == nil {
		return nil, errors.New("a log needs FS, Dir, Rounds, Fatal, and a positive SizeCap and FlushAfter")
	}
	if o.TakeSpare == nil {
		o.TakeSpare = func(string, int64) int64 { return 0 }
	}
	if o.SetAside == nil {
		o.SetAside = func(cluster.AsideFile, iter.Seq2[cluster.Entry, error]) error { return errors.ErrUnsupported }
	}
	if o.Scheduler == nil {
		o.Scheduler = background.NewScheduler()
	}
	// A spill holds this much of a segment in memory.
	segmentSize := max(min(o.SizeCap/32, o.FlushAfter/4, maxSegmentSize), blockSize)
	l := &Log{
		folder: folder{o.FS, o.Dir}, takeSpare: o.TakeSpare, setAside: o.SetAside, sizeCap: o.SizeCap, mostUnflushed: o.FlushAfter, fatal: o.Fatal, rounds: o.Rounds,
		segmentSize: uint32(roundUp(int(segmentSize), blockSize)),
		shards:      map[cluster.ShardID]*Shard{},
		drafts:      drafts{all: map[draftID]bool{}, lent: map[draftID]bool{}, lacking: wake.New(), writing: make(chan struct{}, mostExtensions), usualWrite: longestCounted},
		witness:     newWitness(o.FS, o.Dir),
		meter:       newMeter(o.Scheduler),
	}
	l.zeros = o.Scheduler.NewClass(l.zerosNeed)
	l.target, l.flushAfter = o.SizeCap, o.FlushAfter
	l.chores.L, l.progress.L = &l.mu, &l.mu
	l.firstSize = max(min(cmp.Or(o.FirstSegment, firstSegmentSize), firstSegmentSize)/blockSize, 1) * blockSize
	if err := l.start(o.LastRun); err != nil {
		return nil, fmt.Errorf("open the log in %q: %w", o.Dir, errors.Join(err, l.closeSegments()))
	}
	l.writer = writer{task: o.Rounds.NewTask(l.runWriter), next: new(round)}
	l.callWriter()
	l.workers.Go(l.runKeeper)
	l.workers.Go(l.runDrafter)
	l.workers.Go(l.runWitness)
	return l, nil
}

// Damaged reports whether Open found that synced data was lost. The log then
// holds the entries that are intact and on their shard's newest intact History.
// Every later Open reports the same, until ForgetDamage is called.
func (l *Log) Damaged() bool { return l.damagedAtOpen }

// ForgetDamage says that the caller has durably recorded the verdict of
// Damaged. It waits for the disk.
func (l *Log) ForgetDamage() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.damaged {
		return nil
	}
	l.damaged = false
	return l.awaitLocked(l.noteLocked(kindDamageForgotten, 0, nil))
}

// Shards lists, in order, the shards that have a History, an entry or a disowned database.
func (l *Log) Shards() []cluster.ShardID {
	l.mu.Lock()
	defer l.mu.Unlock()
	var ids []cluster.ShardID
	for id, s := range l.shards {
		if !s.empty() || s.disowned {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// Shard returns a shard's part of the log, which is empty if the shard is new.
func (l *Log) Shard(id cluster.ShardID) *Shard {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shardLocked(id)
}

func (l *Log) shardLocked(id cluster.ShardID) *Shard {
	s := l.shards[id]
	if s == nil {
		s = &Shard{log: l, id: id}
		s.flushDue.Store(never)
		s.valuesSynced.Store(never)
		l.shards[id] = s
	}
	return s
}

// Synced returns the ticket up to which all are durable. Tickets restart at each Open.
func (l *Log) Synced() chain.Ticket { return chain.Ticket(l.synced.Load()) }

// Await waits until t is synced, or the log has stopped.
func (l *Log) Await(t chain.Ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = l.awaitLocked(t)
}

// awaitLocked waits until t is synced.
func (l *Log) awaitLocked(t chain.Ticket) error {
	l.awaited = max(l.awaited, t)
	l.callWriter()
	for l.Synced() < t {
		if l.err != nil {
			return l.err
		}
		l.progress.Wait()
	}
	return nil
}

// stopLocked ends all work. It reports whether the log was still running.
func (l *Log) stopLocked(err error) bool {
	if l.err != nil {
		return false
	}
	l.err = err
	close(l.witness.stopped)
	l.chores.Signal()
	l.progress.Broadcast()
	return true
}

func (l *Log) failLocked(err error) {
	if l.stopLocked(fmt.Errorf("log in %q: %w", l.dir, err)) {
		go l.fatal(l.err)
	}
}

// Close syncs what was logged and releases the files. If the log has failed,
// it returns that failure.
func (l *Log) Close() error {
	l.mu.Lock()
	if l.closing {
		l.mu.Unlock()
		return ErrClosed
	}
	l.closing = true
	err := l.awaitLocked(l.ticket)
	// The spare and the mark let Open tell any damage from a torn end.
	for l.spare == nil && l.err == nil {
		l.progress.Wait()
	}
	if err == nil {
		err = l.awaitLocked(l.noteLocked(kindMark, 0, nil))
	}
	l.stopLocked(ErrClosed)
	if l.confirmer != nil {
		l.confirmer.Stop()
	}
	l.mu.Unlock()
	l.writer.task.Stop()
	l.workers.Wait()
	if err == nil {
		err = l.testify()
	}
	return errors.Join(err, l.witness.handle.Close(), l.closeSegments())
}

func (l *Log) closeSegments() error {
	var err error
	for _, f := range slices.Concat(l.segments, l.others, []*file{l.spare}) {
		if f != nil && f.handle != nil {
			err = errors.Join(err, f.close())
		}
	}
	return err
}
