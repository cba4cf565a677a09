package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"example.com/catena/internal/storage/spares"
)

// batchPrefix starts the name of a file that is being written for ingestion.
const batchPrefix = "batch-"

// mergeAgainAfter is the pause after a merge that found no space. Pebble has removed its output.
const mergeAgainAfter = 250 * time.Millisecond

// IsBatch reports whether a file belongs to a Batch.
func IsBatch(path string) bool { return strings.HasPrefix(filepath.Base(path), batchPrefix) }

// LimitMerges has merges run one at a time unless fit says that the disk has
// room for so many. It must be called before any database is opened.
func (s *Shared) LimitMerges(fit func(merges int64) bool) { s.slots.fit = fit }

// Reuse has tables written over the pool's files. It must be called before any database is opened.
func (s *Shared) Reuse(pool *spares.Pool) { s.spares = pool }

// SetFull says whether writes are being refused for want of space.
func (s *Shared) SetFull(full bool) { s.full.Store(full) }

// cramped reports whether the disk lacks room for all the merges that may run at once.
func (s *slots) cramped() bool { return s.fit != nil && !s.fit(compactionSlots()) }

// Cramped reports whether the disk is nearly full.
func (d *DB) Cramped() bool { return d.shared.slots.cramped() }

// Passing returns the bytes that a merge has written so far, or has replaced and not yet removed.
func (d *DB) Passing() int64 {
	m := d.db.Metrics()
	return m.Compact.InProgressBytes + int64(m.Table.ObsoleteSize)
}

// discard gives back the space of a batch that has failed.
func (b *Batch) discard() (err error) {
	for _, path := range b.paths {
		if removed := b.db.options.FS.Remove(path); !errors.Is(removed, fs.ErrNotExist) {
			err = errors.Join(err, removed)
		}
	}
	return err
}
