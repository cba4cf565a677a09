// Package disk is the only user of Pebble. A database changes only by ingesting
// sorted files, so Pebble's log and memtable stay empty, each change is atomic
// and durable when it returns, and a checkpoint is complete.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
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

// syncEvery is how much a file may grow before its writing starts, so that no sync has much left to do.
const syncEvery = 1 << 20

const (
	openFiles = 4096
	// retryPause slows the loop in which Pebble retries a failed compaction.
	retryPause = 20 * time.Millisecond
)

// Shared is what the databases of one node have in common.
type Shared struct {
	fs     vfs.FS
	logger *slog.Logger
	fatal  func(error)
	blocks *pebble.Cache
	files  *pebble.FileCache

	flushes, compactions *pacer
}

// NewShared makes the caches. fatal is told when Pebble cannot go on.
func NewShared(fs vfs.FS, cacheSize int64, pace Pace, logger *slog.Logger, fatal func(error)) *Shared {
	return &Shared{fs, logger, fatal, pebble.NewCache(cacheSize), pebble.NewFileCache(4, openFiles), newPacer(pace), newPacer(pace)}
}

// Close frees the caches, once every database is closed.
func (s *Shared) Close() {
	s.files.Unref()
	s.blocks.Unref()
}

// Mode says how a database is opened.
type Mode int

// The modes. Inspect changes no file and bypasses the shared block cache.
const (
	Create Mode = iota
	Existing
	Inspect
)

// DB is one database. It is safe for concurrent use, with one Batch at a time.
type DB struct {
	db      *pebble.DB
	options *pebble.Options
	dir     string
	// compacted is signalled at the end of each compaction.
	compacted chan struct{}
	shared    *Shared
	// depth is that of level 0, as of the last WaitForRoom.
	depth   atomic.Int32
	closing atomic.Bool
}

// Open opens the database in dir. failed is told of errors in background work.
func (s *Shared) Open(dir string, mode Mode, failed func(error)) (*DB, error) {
	d := &DB{dir: dir, compacted: make(chan struct{}, 1), shared: s}
	d.options = s.options(mode)
	d.options.FS = &tableFS{s.fs, d.pauseCompaction}
	var once sync.Once
	d.options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			once.Do(func() { failed(err) })
			time.Sleep(retryPause)
		},
		// The operation that met the corruption returns it too.
		DataCorruption: func(pebble.DataCorruptionInfo) {},
		CompactionEnd: func(pebble.CompactionInfo) {
			select {
			case d.compacted <- struct{}{}:
			default:
			}
		},
	}
	compactions := newGate()
	d.options.Experimental.CompactionScheduler = compactions
	d.options.EnsureDefaults()
	var err error
	if d.db, err = pebble.Open(dir, d.options); err != nil {
		return nil, fmt.Errorf("open the database in %s: %w", dir, blameContent(err))
	}
	compactions.open()
	return d, nil
}

// Level 0 is merged once it is compactAt files deep, at full speed from hurryAt, and takes no more at stallAt.
const (
	compactAt = 6
	hurryAt   = 8
	stallAt   = 20
)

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
		BytesPerSync:          syncEvery,
		MaxManifestFileSize:   4 << 20,
		L0CompactionThreshold: 2 * compactAt, // Pebble counts each layer twice
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         256 << 20,
	}
	if mode == Inspect {
		o.Cache, o.CacheSize, o.DisableTableStats = nil, 256<<10, true
	}
	// A filter is read whole, so the files that have one are small. The last level's has none:
	// it would not fit in the cache, and to read it again costs as much as hundreds of blocks.
	o.TargetFileSizes = [len(o.Levels)]int64{16 << 20, 8 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20}
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.Experimental.ReadSamplingMultiplier = -1
	o.Levels[0] = pebble.LevelOptions{
		BlockSize:      4 << 10,
		IndexBlockSize: 32 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	return o
}

// Close waits for compactions under way. Nothing else may be using the database.
func (d *DB) Close() error {
	d.closing.Store(true)
	return d.db.Close()
}

// Checkpoint makes a copy of the database in a new folder, mostly of hard links.
func (d *DB) Checkpoint(dir string) error { return blameContent(d.db.Checkpoint(dir)) }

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
	return errors.Join(blameContent(r.ValidateBlockChecksums()), r.Close())
}

// WaitForRoom returns once compactions have caught up enough for another Batch.
// Pebble itself does not hold back ingestion.
func (d *DB) WaitForRoom(ctx context.Context) error {
	for {
		if d.depth.Store(d.db.Metrics().Levels[0].Sublevels); d.depth.Load() < stallAt {
			return nil
		}
		select {
		case <-d.compacted:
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

// HoldsData reports whether a file in a database's folder has keys in it.
func HoldsData(name string) bool { return strings.HasSuffix(name, ".sst") }
