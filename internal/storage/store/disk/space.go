package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/catena/internal/storage/diskmeter"
	"example.com/catena/internal/storage/spares"
)

// mergeAgainAfter is the pause after a merge that found no space. Pebble has removed its output.
const mergeAgainAfter = 250 * time.Millisecond

// LimitMerges has merges run one at a time unless fit says that the disk has
// room for so many. It must be called before any database is opened.
func (s *Shared) LimitMerges(fit func(merges int64) bool) { s.slots.fit = fit }

// LimitFiles gives batches the size that their next file can have, or zero for any. It must be called before any database is opened.
func (s *Shared) LimitFiles(largest func() int64) { s.largestFile = largest }

// FileRoom is how much content the batch's next file should have at most. The rest is for what ends it.
func (b *Batch) FileRoom() int64 {
	// A collection that wrote small packs would only have to merge them again.
	if largest := b.db.shared.largestFile(); largest > 0 && b.packWork != diskmeter.Collection {
		return largest - largest/8
	}
	return math.MaxInt64
}

// MayEndFile ends the file if it has no room left. No later key or range may begin before key, and no earlier key lie at or after it.
func (b *Batch) MayEndFile(key []byte) error {
	if b.file == nil || b.room == math.MaxInt64 || int64(b.file.Raw().EstimatedSize()) < b.room {
		return nil
	}
	// Files must not overlap, so a range that goes on is divided between them.
	var rest pebble.KeyRange
	if bytes.Compare(b.lastRange.End, key) > 0 {
		rest = pebble.KeyRange{Start: bytes.Clone(key), End: b.lastRange.End}
		b.lastRange.End = rest.Start
	}
	err := b.EndFile()
	b.lastRange = rest
	return err
}

// Reuse has tables written over the pool's files. It must be called before any database is opened.
func (s *Shared) Reuse(pool *spares.Pool) { s.spares = pool }

// SetFull says whether writes are being refused for want of space.
func (s *Shared) SetFull(full bool) { s.full.Store(full) }

// Full returns what SetFull was given.
func (s *Shared) Full() bool { return s.full.Load() }

// deepest is the depth at which level 0 takes no batch that has waited so long. While its merge does not fit
// a full disk, only further deletes can change that. So they go in, the more slowly the deeper it is.
func (d *DB) deepest(waited time.Duration) int64 {
	if d.shared.full.Load() && d.gate.ranOut.Load() {
		return stallAt + int64(waited/mergeAgainAfter)
	}
	return stallAt
}

// cramped reports whether the disk lacks room for all the merges that may run at once.
func (s *slots) cramped() bool { return s.fit != nil && !s.fit(compactionSlots()) }

// Cramped reports whether the disk is nearly full.
func (d *DB) Cramped() bool { return d.shared.slots.cramped() }

// Passing returns the bytes that a merge has written so far, or has replaced and not yet removed.
func (d *DB) Passing() int64 {
	m := d.db.Metrics()
	return m.Compact.InProgressBytes + int64(m.Table.ObsoleteSize) + d.images.removed.Load()
}

// LargestMerge is about the most that one merge of level 0 would write now. One that is ordered takes all its layers, however large.
func (d *DB) LargestMerge() int64 { return d.gate.debt.Load() + d.shared.baseSize }

// discard gives back the space of a batch that has failed.
func (b *Batch) discard() (err error) {
	for _, path := range b.paths {
		if removed := b.db.options.FS.Remove(path); !errors.Is(removed, fs.ErrNotExist) {
			err = errors.Join(err, removed)
		}
	}
	return err
}
