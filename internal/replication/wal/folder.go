package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
)

// folder is where a log's files are. It never changes, so its methods need no lock.
type folder struct {
	fs  vfs.FS
	dir string
}

func (d *folder) draftPath(id draftID) string { return d.fs.PathJoin(d.dir, id.name()) }

func (d *folder) path(f *file) string { return d.fs.PathJoin(d.dir, f.name()) }

// recycle gives a dead segment f's name, and returns its length. It returns zero, and leaves
// neither name, if the file is not the log's to write over, or is not as the log left it. A stuck one stays.
func (d *folder) recycle(old, f *file) (int64, error) {
	if err := d.fs.Rename(d.path(old), d.path(f)); errors.Is(err, fs.ErrNotExist) || durable.Stuck(d.fs, err, d.path(old)) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	info, err := d.fs.Stat(d.path(f))
	if err != nil {
		return 0, err
	}
	if _, links := durable.Identify(info); links > 1 || info.Size() < int64(old.size) {
		return 0, d.fs.RemoveAll(d.path(f))
	}
	return int64(old.size), nil
}

// checkInPlace fails unless a start would find the segment. One that has been removed
// or replaced, alone or with the whole folder, takes writes and syncs as before.
func (d *folder) checkInPlace(f *file) error {
	inode, err := inodeAt(d.fs, f.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && inode != f.inode {
		return fmt.Errorf("%s is in use, but it or its folder has been removed, moved or replaced", f.name())
	}
	return err
}

// load returns the first n bytes of f, or as many as it has. buf is nil or an
// earlier result, which it may reuse. With errUnreadable it still returns the
// content, in which the bad blocks are zeros.
func (d *folder) load(f *file, n uint32, buf []byte) ([]byte, error) {
	if f.unsized != nil {
		return buf[:0], f.unsized
	}
	h, err := d.fs.Open(d.path(f))
	if err != nil {
		return buf[:0], blame(f.name(), err)
	}
	block := bypassCache(h)
	blocks := roundUp(int(n), block)
	if cap(buf) < blocks {
		buf = alignedBuffer(blocks)
	}
	buf = buf[:blocks]
	var got int
	var unreadable error
	for step := len(buf); got < len(buf) && err == nil; {
		part := buf[got:min(got+step, len(buf))]
		var read int
		read, err = h.ReadAt(part, int64(got))
		switch {
		case durable.Unreadable(err) && step > block:
			// A large read fails as a whole, so the rest is taken block by block.
			step, read, err = block, read&^(block-1), nil
		case durable.Unreadable(err):
			clear(part)
			unreadable, read, err = blame(f.name(), err), len(part), nil
		case read%block != 0:
			// Direct I/O may refuse to look past an end that is inside a block.
			err = io.EOF
		}
		got += read
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buf[:min(got, int(n))], cmp.Or(err, h.Close(), unreadable)
}

func (d *folder) removeFiles(files []*file, drafts ...draftID) error {
	if len(files)+len(drafts) == 0 {
		return nil
	}
	for _, f := range files {
		remove := d.fs.Remove
		if !f.spill && !f.reusable() {
			// That keeps it from becoming a spare.
			remove = d.fs.RemoveAll
		}
		if err := d.unlink(remove, d.path(f)); err != nil {
			return err
		}
	}
	for _, id := range drafts {
		if err := d.unlink(d.fs.Remove, d.draftPath(id)); err != nil {
			return err
		}
	}
	return durable.SyncDir(d.fs, d.dir)
}

// unlink leaves a file whose inode is unreadable.
func (d *folder) unlink(remove func(string) error, path string) error {
	if err := remove(path); !errors.Is(err, fs.ErrNotExist) && !durable.Stuck(d.fs, err, path) {
		return err
	}
	return nil
}

// syncFile makes durable what a killed process left in the page cache.
func (d *folder) syncFile(f *file) error {
	h, err := d.fs.Open(d.path(f))
	if err != nil {
		return err
	}
	return errors.Join(h.Sync(), h.Close())
}

func (d *folder) removeBookmarks(bookmarks []bookmark) error {
	if len(bookmarks) == 0 {
		return nil
	}
	for _, b := range bookmarks {
		if err := d.fs.RemoveAll(d.fs.PathJoin(d.dir, b.name())); err != nil {
			return err
		}
	}
	return durable.SyncDir(d.fs, d.dir)
}
