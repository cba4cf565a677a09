package wal

import (
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/storage/diskmeter"
)

// runDrafter makes the spare drafts. The keeper would let them run out while it fills a segment with
// zeros. Entries would then be logged whole, and the next segment be needed all the sooner.
func (l *Log) runDrafter() {
	for {
		select {
		case <-l.drafts.lacking:
		case <-l.witness.stopped:
			return
		}
		l.mu.Lock()
		if err := l.prepareDraftsLocked(); err != nil {
			l.failLocked(err)
		}
		l.mu.Unlock()
	}
}

// prepareDraftsLocked makes spares, whose names are durable before any record refers to them.
func (l *Log) prepareDraftsLocked() error {
	if !l.lacksDraftsLocked() {
		return nil
	}
	made, size := make([]*draft, spareDrafts-len(l.drafts.spare)), l.spareSizeLocked()
	err := l.unlocked(func() error {
		for i := range made {
			made[i] = &draft{id: draftID(rand.Uint64())}
			if err := l.makeDraft(made[i], size); err != nil {
				return err
			}
		}
		return durable.SyncDir(l.fs, l.dir)
	})
	if err != nil {
		return err
	}
	for _, d := range made {
		l.drafts.all[d.id], l.drafts.spare = true, append(l.drafts.spare, d)
	}
	return nil
}

func (l *Log) makeDraft(d *draft, size uint32) error {
	// A record has the checksum of each of its values, so no stale block can pass for one.
	path := l.draftPath(d.id)
	d.size = uint32(l.takeSpare(path, int64(size)))
	f, err := l.fs.OpenReadWrite(path, diskmeter.Packs)
	if err != nil {
		return err
	}
	d.allocated = l.allocateDraft(f, d, size)
	return f.Close()
}

// allocateDraft gives a new draft blocks for that size, unless it ends with its spare. It returns how far it has them.
func (l *Log) allocateDraft(f vfs.File, d *draft, size uint32) uint32 {
	if d.size >= min(size, l.roomOf(d)) {
		return d.size
	}
	// A file system that cannot preallocate has no reserve either, so nothing is lost by going on.
	if reached, err := l.allocator.Allocate(f.Preallocate, int64(d.size), int64(size)); durable.RanOut(err) {
		return uint32(reached)
	}
	return size
}

// LacksDrafts reports whether the drafter has spare drafts to make. Until it has made them, an entry may find none.
func (l *Log) LacksDrafts() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lacksDraftsLocked()
}

func (l *Log) lacksDraftsLocked() bool {
	return l.err == nil && l.drafts.wanted && len(l.drafts.spare) < spareDrafts
}

// dropSparesLocked has spares replaced by some that suit the present load and target.
func (l *Log) dropSparesLocked(unfit func(*draft) bool) {
	before := len(l.drafts.spare)
	l.drafts.spare = slices.DeleteFunc(l.drafts.spare, unfit)
	if len(l.drafts.spare) < before {
		l.callKeeperLocked()
		l.drafts.lacking.Raise()
	}
}
