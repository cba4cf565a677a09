package spares

import (
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
)

// Files returns the file system that feeds the pool. What is removed with RemoveAll
// is only freed, and never used again: it may be a damaged database, or a file with a bad block.
func (p *Pool) Files() vfs.FS { return files{p.fs, p} }

type files struct {
	vfs.FS
	pool *Pool
}

func (f files) Unwrap() vfs.FS { return f.FS }

func (f files) Remove(path string) error {
	if kind := f.pool.kindOf(path); kind != Other && f.pool.keep(path, kind) {
		return nil
	}
	return f.FS.Remove(path)
}

func (f files) RemoveAll(path string) error {
	f.keepAll(path)
	return f.FS.RemoveAll(path)
}

func (f files) keepAll(path string) {
	if f.pool.kindOf(path) != Other {
		f.pool.keep(path, Waste)
		return
	}
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return
	}
	names, _ := f.List(path) // RemoveAll meets the same error
	for _, name := range names {
		f.keepAll(f.PathJoin(path, name))
	}
}

// Open counts the readers of the files that may become spares.
func (f files) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || f.pool.kindOf(path) == Other {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	inode, _ := durable.Identify(info)
	f.pool.countReader(inode, 1)
	r := reader{file, sync.OnceFunc(func() { f.pool.countReader(inode, -1) })}
	// The file may have been removed and taken before this reader was counted. No name is used twice.
	if _, err := f.Stat(path); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

type reader struct {
	vfs.File
	leave func()
}

func (r reader) Close() error {
	defer r.leave()
	return r.File.Close()
}

func (p *Pool) countReader(inode uint64, change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.readers[inode] += change; p.readers[inode] == 0 {
		delete(p.readers, inode)
	}
}
