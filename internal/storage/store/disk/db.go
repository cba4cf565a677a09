// Package disk is, with lookup, the only user of Pebble. A database changes only by ingesting
// sorted files, so Pebble's log and memtable stay empty, each change is atomic
// and durable when it returns, and a checkpoint is complete.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/spares"
	"example.com/catena/internal/storage/store/disk/lookup"
)

// ErrCorrupt marks an error as damage to a database's content, rather than a failing disk.
var ErrCorrupt = pebble.ErrCorruption

// IsCorrupt reports whether err shows that a database's content is lost or wrong.
func IsCorrupt(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist)
}

// blameContent marks an error as corruption unless the system reported it.
// Pebble does not mark all that it cannot parse.
func blameContent(err error) error {
	if errno := syscall.Errno(0); err != nil && !errors.As(err, &errno) {
		return errors.Join(err, ErrCorrupt)
	}
	return err
}

const (
	openFiles = 4096
	// tablesInBase bounds the size of a table on a node with little memory.
	tablesInBase = 4
	// longManifest is when a manifest with mostly past changes is written anew. Each checkpoint copies it, and each opening replays it in memory.
	longManifest = 256 << 10
	// retryPause slows the loop in which Pebble retries a failed compaction.
	retryPause = 20 * time.Millisecond
)

// OpenMemory is about what an open database takes, whatever it holds: Pebble's queues and buffers, and the stacks of five goroutines.
const OpenMemory = 320 << 10

// Shared is what the databases of one node have in common.
type Shared struct {
	fs      checkedFS
	spares  *spares.Pool
	logger  *slog.Logger
	fatal   func(error)
	blocks  *pebble.Cache
	files   *pebble.FileCache
	lookups *lookup.Memory

	// largestFile is the function given to LimitFiles.
	largestFile func() int64
	// full is set by SetFull.
	full atomic.Bool
	// baseSize is the size that the level below level 0 aims at.
	baseSize int64

	flushes, merges, reclaiming, surveys *background.Class
	slots                                *slots
	// checkpoints are those being made. Each has several files open, and all shards make theirs together.
	checkpoints quota.Turns
}

// Sizes are a node's limits, in bytes.
type Sizes struct {
	// Blocks is Pebble's cache, which serves its iterators. Lookups holds the filters and indexes that serve calls.
	Blocks, Lookups int64
	// Tables is the memory that flushes come from. The levels are sized to suit them.
	Tables int64
}

// NewShared makes the caches. fatal is told when Pebble cannot go on.
func NewShared(fs vfs.FS, sizes Sizes, scheduler *background.Scheduler, flushes *background.Class, logger *slog.Logger, fatal func(error)) *Shared {
	slots := newSlots()
	return &Shared{
		fs: checkedFS{BlameStuck(fs), fatal}, logger: logger, fatal: fatal,
		blocks: pebble.NewCache(sizes.Blocks), files: pebble.NewFileCache(4, openFiles), lookups: lookup.NewMemory(sizes.Lookups),
		baseSize: min(max(sizes.Tables/4*3, 16<<20), 256<<20),
		flushes:  flushes, slots: slots, checkpoints: quota.NewTurns(), largestFile: func() int64 { return 0 },
		merges: scheduler.NewClass(slots.mergesNeed), reclaiming: scheduler.NewClass(slots.reclaimingNeed), surveys: scheduler.NewClass(slots.surveysNeed),
	}
}

// ChargeMerges has each merge reserve its memory. It must come before any database is opened.
func (s *Shared) ChargeMerges(memory *ledger.Account) { s.slots.memory = memory }

// Lookups is the memory of all databases' filters and indexes.
func (s *Shared) Lookups() *lookup.Memory { return s.lookups }

// Close frees the caches, once every database is closed.
func (s *Shared) Close() {
	s.files.Unref()
	s.blocks.Unref()
}

// CompactionDebt estimates the bytes that the open databases have yet to compact. It never waits for the disk.
func (s *Shared) CompactionDebt() int64 { return s.slots.debt.Load() }

// Mode says how a database is opened.
type Mode int

// The modes. Inspect changes no file and bypasses the shared block cache.
const (
	Create Mode = iota
	Existing
	Inspect
)

// DB is one database. It is safe for concurrent use, with one Write at a time.
type DB struct {
	state
	options *pebble.Options
	dir     string
	shared  *Shared
	gate    *gate
	images  *imageFS
	// stopGate ends open, and returns once the gate starts no more compactions.
	stopGate func()
	// open ends when Close begins.
	open    context.Context
	abandon context.CancelCauseFunc
	// written is about the bytes of the batches since the last survey for dead data.
	written atomic.Int64
	// keyLength is the mean among the rows of the last batch that had any.
	keyLength atomic.Int64
	// batchFiles numbers the files of batches.
	batchFiles atomic.Uint64
	// mergedSize is the length of the last table that a merge wrote, and flushedSizes of the last batch's first two. The next are much alike.
	mergedSize   atomic.Int64
	flushedSizes [2]atomic.Int64
}

// Open opens the database in dir. failed is told of errors in background work.
func (s *Shared) Open(dir string, mode Mode, failed func(error)) (*DB, error) {
	if mode == Existing {
		if err := removeBatches(s.fs, dir); err != nil {
			return nil, err
		}
	}
	d := &DB{dir: dir, shared: s, gate: newGate(s.baseSize, s.slots)}
	d.open, d.abandon = context.WithCancelCause(context.Background())
	d.options = s.options(mode)
	d.images = newImageFS(&tableFS{s.fs, d}, s.fs.FS)
	d.options.FS = d.images
	var once sync.Once
	d.options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			if !durable.RanOut(err) && !errors.Is(err, errAbandoned) {
				once.Do(func() { failed(err) })
				time.Sleep(retryPause)
			}
		},
		// The operation that met the corruption returns it too.
		DataCorruption: func(pebble.DataCorruptionInfo) {},
		TableDeleted: func(info pebble.TableDeleteInfo) {
			d.tables.Deleted(pebble.TableNum(info.FileNum))
		},
	}
	d.options.Experimental.CompactionScheduler = d.gate
	d.options.EnsureDefaults()
	d.tables = lookup.NewTables(s.fs, dir, d.options.MakeReaderOptions(), s.lookups)
	var err error
	if d.db, err = pebble.Open(dir, d.options); err != nil {
		return nil, fmt.Errorf("open the database in %s: %w", dir, blameContent(err))
	}
	var running sync.WaitGroup
	if mode != Inspect {
		running.Go(func() { d.gate.run(d.open, d.db) })
		running.Go(func() { d.reclaimRegularly(d.open) })
	}
	d.stopGate = func() { d.abandon(errAbandoned); running.Wait() }
	return d, nil
}

func (s *Shared) options(mode Mode) *pebble.Options {
	o := &pebble.Options{
		FS:                    s.fs,
		Cache:                 s.blocks,
		FileCache:             s.files,
		Logger:                logger{s},
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		DisableWAL:            true,
		ErrorIfNotExists:      mode != Create,
		ReadOnly:              mode == Inspect,
		MemTableSize:          16 << 10,
		MaxManifestFileSize:   longManifest,
		L0CompactionThreshold: 2 * compactAt, // Pebble counts each layer twice
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         s.baseSize,
	}
	if mode == Inspect {
		o.Cache, o.CacheSize, o.DisableTableStats = nil, 256<<10, true
	}
	// A filter is read whole, so the files that have one are small. In the last level only the named IDs have
	// one: it helps only with keys that do not exist, and all keys' would take most of the memory.
	o.TargetFileSizes = [len(o.Levels)]int64{16 << 20, 8 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20}
	// A merge holds the whole index of the table that it writes, and with long keys that is as large as the table.
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = min(o.TargetFileSizes[level], s.baseSize/tablesInBase)
	}
	o.Levels[len(o.Levels)-1].FilterPolicy = lookup.Filter{OnlyFor: MostlyNew}
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Blocks of rows cost a third less to write than blocks of columns, and are what package lookup reads.
	o.Experimental.EnableColumnarBlocks = func() bool { return false }
	o.Experimental.LevelMultiplier = 6
	o.Experimental.ReadSamplingMultiplier = -1
	o.Levels[0] = pebble.LevelOptions{
		BlockSize: 4 << 10,
		// However empty a block is, it ends before a large value, which a read of its small ones would have to pay for.
		BlockSizeThreshold: 1,
		IndexBlockSize:     4 << 10,
		FilterPolicy:       lookup.Filter{},
		Compression:        func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	return o
}

// Close abandons a compaction under way. Nothing else may be using the database.
func (d *DB) Close() error {
	d.stopGate()
	d.gate.setDepth(0)
	d.gate.setDebt(0)
	d.tables.Close()
	defer d.images.close()
	return d.db.Close()
}

// Checkpoint makes a copy of the database in a new folder, mostly of hard links.
func (d *DB) Checkpoint(dir string) error {
	return d.shared.checkpoints.Take(d.open, func() error { return blameContent(d.db.Checkpoint(dir)) })
}

// Verify checks every checksum in one file of a checkpoint.
func (s *Shared) Verify(path string) error {
	if !HoldsData(path) {
		return nil
	}
	f, err := s.fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	o := s.options(Inspect)
	o.EnsureDefaults()
	r, err := sstable.NewReader(context.Background(), readable, o.MakeReaderOptions())
	if err != nil {
		return errors.Join(blameContent(err), readable.Close())
	}
	if err = r.ValidateBlockChecksums(); err == nil {
		err = validateBareBlocks(r)
	}
	return errors.Join(blameContent(err), r.Close())
}

// validateBareBlocks reads those, which Pebble's own check leaves out.
func validateBareBlocks(r *sstable.Reader) error {
	if !r.Attributes.Has(sstable.AttributeValueBlocks) {
		return nil
	}
	layout, err := r.Layout()
	if err != nil {
		return err
	}
	for _, handle := range layout.ValueBlock {
		content, err := r.ReadValueBlockExternal(context.Background(), handle)
		if err != nil {
			return err
		}
		content.Release()
	}
	return nil
}

// WaitForRoom returns once compactions have caught up enough for another Batch.
// Pebble itself does not hold back ingestion. heldUp is called again and again meanwhile.
func (d *DB) WaitForRoom(ctx context.Context, heldUp func()) error {
	for began := time.Now(); ; {
		if d.gate.measure(d.db); d.gate.depth.Load() < d.deepest(time.Since(began)) {
			return nil
		}
		heldUp()
		select {
		case <-d.gate.roomy:
		case <-time.After(mergeAgainAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

type logger struct{ *Shared }

func (l logger) Infof(format string, args ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.logger.Warn("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return, since Pebble would carry on with a broken invariant.
func (l logger) Fatalf(format string, args ...any) {
	l.fatal(fmt.Errorf("pebble: "+format, args...))
	select {}
}

// MostlyNew is the first byte of the keys that are mostly looked up before they exist.
const MostlyNew = 'n'
