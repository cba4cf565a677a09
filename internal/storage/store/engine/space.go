package engine

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store/disk"
)

// IsTable reports whether the store can do without writing this file for now.
func IsTable(path string) bool { return disk.HoldsData(path) || disk.IsBatch(path) }

// IsFlush reports whether the file is a table that changes a database, as opposed to the output of a merge.
func IsFlush(path string) bool { return disk.IsBatch(path) }

// IsCopy reports whether path is the folder of a checkpoint or of a snapshot being received, or a file in one.
func IsCopy(path string) bool {
	return strings.HasPrefix(filepath.Base(path), scratchPrefix) || strings.HasPrefix(filepath.Base(filepath.Dir(path)), scratchPrefix)
}

// writeAgainAfter is the pause after a write that found no space.
const writeAgainAfter = time.Second

// whenItFits repeats background work until the disk has space for it.
func (d *Database) whenItFits(work func() error) error {
	for {
		if err := work(); !durable.RanOut(err) {
			return err
		}
		if d.heldUp.Raise(); !sleep.For(d.ctx, writeAgainAfter) {
			return d.ctx.Err()
		}
	}
}

// leastUnflushed is the budget for changes on the fullest disk.
const leastUnflushed = 16 << 20

// Fit keeps unflushed changes to about so many bytes, by the means that keep them
// within memory. They take space in the log as well, so a burst would otherwise
// fill a small disk with half of what it can hold. Zero lifts that limit.
func (e *Env) Fit(bytes int64) {
	if bytes > 0 {
		bytes = max(bytes, leastUnflushed)
	}
	e.Memory.DiskLimit.Store(bytes)
}

// LimitFiles has flushes keep each file under the size that largest returns, unless that is zero. It must come before any shard is opened.
func (e *Env) LimitFiles(largest func() int64) { e.Disk.LimitFiles(largest) }

// SetFull has dead data removed with more effort while writes are refused for want of space.
func (e *Env) SetFull(full bool) { e.Disk.SetFull(full) }

// changeLimit is the budget of which changes may take a part.
func (m *Memory) changeLimit() int64 { return min(cmp.Or(m.DiskLimit.Load(), m.Limit), m.Tables()) }

// Unflushed is about the bytes that the shards have applied and have yet to write.
func (e *Env) Unflushed() int64 { return e.Memory.Dirty() }

// Promised is about the bytes that the shards' holds will take in the log and again in a database. No full disk may stop those.
func (e *Env) Promised() (bytes int64) {
	e.Memory.mu.Lock()
	defer e.Memory.mu.Unlock()
	for _, s := range e.Memory.shards {
		bytes += 2 * s.pendingSize.Load()
	}
	return bytes
}

// Survey measures the databases of all open shards.
func (e *Env) Survey() space.Survey {
	e.Memory.mu.Lock()
	shards := slices.Clone(e.Memory.shards)
	e.Memory.mu.Unlock()
	survey := space.Survey{Shards: map[cluster.ShardID]int64{}}
	for _, s := range shards {
		lasting, passing := s.Size()
		survey.Shards[s.ID] = lasting
		survey.Passing += passing
		survey.Merge = max(survey.Merge, s.Database().largestMerge())
	}
	return survey
}

func (d *Database) largestMerge() int64 {
	if d.Disk == nil {
		return 0
	}
	return d.Disk.LargestMerge()
}

// Size returns the bytes that the database will take once it is flushed, and
// those that a merge takes for now. Any goroutine but the owner may call it.
func (s *Tenant) Size() (lasting, passing int64) {
	d := s.Database()
	if d.Enter() {
		defer d.Leave()
		if d.Disk != nil {
			passing = d.Disk.Passing()
		}
	}
	return max(s.env.SizeOf(d.Dir)-passing, 0) + s.Use.Dirty(), passing
}

// SizeOf passes over what it cannot examine, since files come and go meanwhile.
func (e *Env) SizeOf(path string) (bytes int64) {
	info, err := e.FS.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := e.FS.List(path)
	for _, name := range names {
		bytes += e.SizeOf(e.FS.PathJoin(path, name))
	}
	return bytes
}
