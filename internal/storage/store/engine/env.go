package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/spares"
	"example.com/catena/internal/storage/store/arena"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/handles"
	"example.com/catena/internal/storage/store/packs"
)

// MinMemory is the least budget that an Env accepts.
const MinMemory = 1 << 20

// Options configure a node's storage.
type Options struct {
	// FS is the file system. The default is the real one.
	FS vfs.FS
	// Memory is one budget for the tables, caches and databases of all shards.
	Memory int64
	// Ledger has the memory of calls and of background work. If it is nil, the Env has one of its own.
	Ledger *ledger.Ledger
	// FlushAfter is about how many bytes of entries the shards apply between two flushes of one of them, if it is not zero.
	// Flushes are paced to keep up with that, since the log has to copy the entries that they leave behind.
	FlushAfter int64
	// Fatal is told, from any goroutine, that the disk has failed. The node must stop.
	Fatal func(error)
	// MayMerge reports whether so many merges fit on the disk at once. If it is nil, they do.
	MayMerge func(merges int64) bool
	// Drafts lends a flush the files that hold large values of a shard's entries, up to one that it has applied.
	// None is lent twice. If it is nil, there are none.
	Drafts func(shard cluster.ShardID, through cluster.Seq) (drafts []packs.Draft, done func())
	// Spares has files to write tables over. It may be nil.
	Spares *spares.Pool
	// Scheduler paces the background work. If it is nil, the Env has one of its own.
	Scheduler *background.Scheduler
	// CopyRate is the bytes a second at which nodes send snapshots when nothing else needs them.
	CopyRate int64
	// Logger may be nil.
	Logger *slog.Logger
}

// Env is the memory, the files and the background work that a node's shards share. It is safe for concurrent use.
// Its fields are set by NewEnv, and must not be replaced once a shard is open.
type Env struct {
	FS     vfs.FS
	fatal  func(error)
	logger *slog.Logger
	Large  largeCounts
	intake intake
	Drafts func(cluster.ShardID, cluster.Seq) ([]packs.Draft, func())
	// MinTimelyFile is how many IDs a flush needs to give them a file of their own.
	MinTimelyFile int

	Ledger     *ledger.Ledger
	Pool       *arena.Pool
	Memory     Memory
	Disk       *disk.Shared
	blockCache int64

	cuts     *Cuts
	fetchers *workers
	// discarding is held to delete a capture. Callers make many, and each deletion that waits for the disk takes a thread.
	discarding sync.Mutex
	flushSlots flushSlots
	// StuckFlushes counts the databases that are stuck.
	StuckFlushes atomic.Int32
	// flushSlot is held by the one shard whose unhurried flush is under way.
	flushSlot *semaphore.Weighted
	// pruneSlot is held through a step of keepPruning, and the rest after it. hurrySlot is for those that take no rest.
	pruneSlot, hurrySlot *semaphore.Weighted
	// upgradeSlot is held by the one database that is moving values to packs.
	upgradeSlot *semaphore.Weighted
	// checksums are those that have their checkpoints open.
	checksums quota.Turns
	flushCost flushCost
	Classes   classes
}

// NewEnv divides the budget. Five eighths go to the tables, and a quarter to the
// indexes and filters of far more data. The rest is for Pebble's block cache,
// and the buffers of flushes, compactions and reads.
func NewEnv(o Options) (*Env, error) {
	if o.Memory < MinMemory {
		return nil, fmt.Errorf("the store has %d bytes of memory, and needs at least %d", o.Memory, MinMemory)
	}
	if o.Fatal == nil {
		return nil, errors.New("engine.Options.Fatal is required")
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.Scheduler == nil {
		o.Scheduler = background.NewScheduler()
	}
	if o.Ledger == nil {
		o.Ledger = ledger.New(o.Memory / 16)
	}
	if o.Drafts == nil {
		o.Drafts = func(cluster.ShardID, cluster.Seq) ([]packs.Draft, func()) { return nil, func() {} }
	}
	e := &Env{FS: disk.BlameStuck(o.FS), Ledger: o.Ledger, Drafts: o.Drafts, MinTimelyFile: minTimelyFile, fatal: o.Fatal, logger: o.Logger, blockCache: o.Memory / 24}
	e.intake.flushAfter = o.FlushAfter
	e.Memory.Limit, e.Memory.ledger = min(o.Memory/8*5, arena.MaxBytes), o.Ledger
	var err error
	if e.Pool, err = arena.NewPool(e.Memory.Limit); err != nil {
		return nil, err
	}
	e.addClasses(o)
	e.Large.Collectors = packs.NewShared(o.Scheduler, e.Ledger)
	tables := handles.New(o.FS, disk.HoldsData)
	e.Disk = disk.NewShared(tables, disk.Sizes{Blocks: e.blockCache, Lookups: o.Memory / 4, Tables: e.Memory.Limit}, o.Scheduler, e.Classes.flushes, o.Logger, o.Fatal)
	e.Memory.lookups = e.Disk.Lookups()
	e.Disk.LimitMerges(o.MayMerge)
	e.Disk.ChargeMerges(&e.Ledger.Merges)
	e.Disk.Reuse(o.Spares)
	e.fetchers, e.checksums = startWorkers(fetchWorkers), quota.NewTurns()
	e.flushSlots.free = max(2, cores.Count())
	e.flushSlot, e.upgradeSlot = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	e.pruneSlot, e.hurrySlot = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	return e, nil
}

// NoteApplied counts the bytes of an entry, by which flushes are paced.
func (e *Env) NoteApplied(bytes int) { e.intake.bytes.Add(int64(bytes)) }

// OffHeap returns the most of the budget that may live outside the Go heap.
func (e *Env) OffHeap() int64 {
	if disk.CacheOffHeap {
		// C's allocator keeps a heap for each thread, and what one frees does not serve another.
		return e.Memory.Limit + e.blockCache*5/2
	}
	return e.Memory.Limit
}

// Starved reports whether some shard refuses entries until a flush has ended.
func (e *Env) Starved() bool { return e.Memory.starved.Load() > 0 }

// CompactionDebt estimates the bytes that the databases have yet to compact or collect.
func (e *Env) CompactionDebt() int64 {
	return e.Disk.CompactionDebt() + e.Large.Collectors.Debt()
}

// Close frees everything. Every shard must be closed, and every ReceiveSnapshot have returned.
func (e *Env) Close() error {
	if e.cuts != nil {
		e.cuts.close()
	}
	e.fetchers.stop()
	e.Disk.Close()
	return e.Pool.Close()
}
