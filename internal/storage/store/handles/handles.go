// Package handles keeps a node's databases within its limit on open files.
//
// Pebble keeps a table open for as long as any reader uses it, and a reader uses
// one in every layer, so no size of its cache bounds them. But a table never
// changes. So its file can be closed between two reads, and opened again by name.
package handles

import (
	"container/list"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/quota"
)

// databaseFiles is what is held open for each database: Pebble's lock, manifest and log, its folder five times, and its shard's draft.
const databaseFiles = 9

// FS is a file system on which only so many tables are really open, beside those being read at that instant.
type FS struct {
	vfs.FS
	isTable func(name string) bool
	room    func() int

	mu sync.Mutex
	// open lists each *table that has a file, in the order in which they are considered for closing.
	open list.List
}

// New wraps fs. isTable picks the files that never change.
func New(fs vfs.FS, isTable func(name string) bool) *FS {
	return &FS{FS: fs, isTable: isTable, room: func() int { return quota.OpenFiles().Tables() }}
}

// Unwrap returns the file system underneath.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// Lock is called once for each open database, and sets its files aside.
func (fs *FS) Lock(name string) (io.Closer, error) {
	held, err := fs.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	return lock{held, quota.SetAside(databaseFiles)}, nil
}

type lock struct {
	io.Closer
	release func()
}

func (l lock) Close() error {
	defer l.release()
	return l.Closer.Close()
}

// Open opens a file for reading.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !fs.isTable(name) {
		return fs.FS.Open(name, options...)
	}
	t := &table{fs: fs, name: name, options: options}
	if err := t.use(func(vfs.File) error { return nil }); err != nil {
		return nil, err
	}
	return t, nil
}

// makeRoom closes tables until one more fits, or all that are left are being read.
func (fs *FS) makeRoom() {
	for idle := fs.takeIdle(); idle != nil; idle = fs.takeIdle() {
		_ = idle.Close() // it was only read
	}
}

// takeIdle passes over a table once if it has been read since it was last considered.
func (fs *FS) takeIdle() vfs.File {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.open.Len() < fs.room() {
		return nil
	}
	for range 2 * fs.open.Len() {
		t := fs.open.Front().Value.(*table)
		fs.open.MoveToBack(t.place)
		if !t.used.Swap(false) && t.mu.TryLock() {
			defer t.mu.Unlock()
			return t.detachLocked()
		}
	}
	return nil
}
