// Package spares keeps a node's dead files, so that new ones are written over them.
//
// Where a file system discards the blocks that it frees, the log's syncs wait
// meanwhile. And a sync of a file that has grown must write its metadata too. So a
// large file that is removed moves to the folder "spare" instead. If nobody takes it
// there, it is freed in small steps, as background work.
//
// The invariants:
//
//  1. A file is changed only while it has no other name and no reader.
//  2. Nothing reads a spare, so a start may take all that an earlier run has left.
//  3. A file that was taken has stale bytes. Its writer must either Cut them off
//     before its last sync, or be able to tell them from its own.
package spares

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/storage/background"
)

// Kind says what a file can be used for again.
type Kind int

// The kinds. A file of the kind Other is removed at once.
const (
	Other Kind = iota
	// Table is for the databases' tables and the log's drafts.
	Table
	// Segment is for the log's segments. A new one has to be filled with zeros, so an idle node keeps some.
	Segment
	// Waste is for nothing, and is only freed.
	Waste
)

// leastSize is the size below which a file is cheaper to free than to keep.
const leastSize = 256 << 10

// Folder is where the spares wait, in the data folder.
const Folder = "spare"

var spareNames = owned.Matching(`[0-9a-f]{16}`)

// Options configure a pool.
type Options struct {
	// FS must be the real file system, or a wrapper with a method Truncate like that of package os.
	FS vfs.FS
	// Dir is the data folder.
	Dir       string
	KindOf    func(path string) Kind
	Scheduler *background.Scheduler
}

type spare struct {
	path  string
	kind  Kind
	inode uint64
	size  int64
	since time.Time
}

// Pool is safe for concurrent use. A nil pool has no files.
type Pool struct {
	fs       vfs.FS
	dir      string
	kindOf   func(string) Kind
	truncate func(path string, size int64) error
	freeing  *background.Class
	changed  wake.Flag

	mu     sync.Mutex
	limits Limits
	// spares is oldest first.
	spares []*spare
	// bytes counts them, and the one that is being freed.
	bytes int64
	// readers counts the open files by inode.
	readers map[uint64]int
}

// New returns a pool that keeps nothing until it is given Limits.
func New(o Options) *Pool {
	p := &Pool{fs: o.FS, dir: o.FS.PathJoin(o.Dir, Folder), kindOf: o.KindOf, truncate: os.Truncate, changed: wake.New(), readers: map[uint64]int{}}
	if t, ok := o.FS.(interface{ Truncate(string, int64) error }); ok {
		p.truncate = t.Truncate
	}
	p.freeing = o.Scheduler.NewClass(p.need)
	return p
}

// Bytes returns the space that the pool can give back.
func (p *Pool) Bytes() int64 {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes
}

// keep moves a file into the pool, and reports whether it has. Otherwise the file is as it was.
func (p *Pool) keep(path string, kind Kind) bool {
	p.mu.Lock()
	wanted := p.limits.Most > 0
	p.mu.Unlock()
	if !wanted {
		return false
	}
	// If the file has another name, removing this one frees nothing.
	if found, ok := p.examine(path); !ok || found.size < leastSize {
		return false
	}
	own := p.fs.PathJoin(p.dir, fmt.Sprintf("%016x", rand.Uint64()))
	if p.fs.MkdirAll(p.dir, 0o750) != nil || p.fs.Rename(path, own) != nil {
		return false
	}
	p.adopt(own, kind)
	return true
}

// adopt enters a file of the pool's folder. Nobody links to it there, so if it has one name now, it always will.
func (p *Pool) adopt(path string, kind Kind) {
	s, ok := p.examine(path)
	if !ok {
		_ = p.fs.Remove(path) // a later start tries again
		return
	}
	s.kind, s.since = kind, time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spares, p.bytes = append(p.spares, s), p.bytes+s.size
	p.changed.Raise()
}

// examine reports false unless path is a plain file's only name.
func (p *Pool) examine(path string) (*spare, bool) {
	// The target of a symbolic link is not ours to change.
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return nil, false
	}
	inode, links := durable.Identify(info)
	return &spare{path: path, inode: inode, size: info.Size()}, links == 1
}

// PaddedInFile is the part of its size by which a spare may be too long, so that its writer had better pad it.
// A cut makes the disk discard blocks, which holds up the log however few they are.
const PaddedInFile = 8

// Take gives path, which must not exist, to the spare that is nearest to the size, and at most twice as large.
// While the pool can keep a longer one for a file that fills it, it gives none that is too long to pad.
// It returns that file's length, or zero if there is none.
func (p *Pool) Take(path string, size int64) int64 {
	if p == nil {
		return 0
	}
	kind := p.kindOf(path)
	distance := func(s *spare) int64 { return max(s.size-size, size-s.size) }
	p.mu.Lock()
	most := 2 * size
	if kind == Table && p.bytes < p.limits.unfreed()/2 {
		most = size + size/PaddedInFile
	}
	fitting := slices.DeleteFunc(p.unreadLocked(), func(s *spare) bool { return s.kind != kind || s.size > most })
	if len(fitting) == 0 {
		p.mu.Unlock()
		return 0
	}
	s := slices.MinFunc(fitting, func(a, b *spare) int { return cmp.Compare(distance(a), distance(b)) })
	p.withdrawLocked(s)
	p.bytes -= s.size
	p.mu.Unlock()
	if p.fs.Rename(s.path, path) != nil {
		// The caller meets the same trouble when it makes a new file.
		p.adopt(s.path, Waste)
		return 0
	}
	return s.size
}

func (p *Pool) unreadLocked() []*spare {
	return slices.DeleteFunc(slices.Clone(p.spares), func(s *spare) bool { return p.readers[s.inode] > 0 })
}

func (p *Pool) withdrawLocked(s *spare) {
	p.spares = slices.DeleteFunc(p.spares, func(o *spare) bool { return o == s })
}

// Unfreed returns how many dead bytes the node would rather keep than free, since its syncs would wait for that.
func (p *Pool) Unfreed() int64 {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.limits.unfreed()
}

func (l Limits) unfreed() int64 { return min(l.Busy, l.Most) }
