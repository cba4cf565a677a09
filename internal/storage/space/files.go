package space

import (
	"io"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/files/gather"
	"example.com/catena/internal/base/sleep"
)

// Files returns a file system in which an operation that finds no space is given the spare files, the backing, and then some of the reserve.
//
// Merges and temporary copies must leave the backing that is needed, since they can wait for the flushes.
// Tables may take only half of the reserve, and then fail. Temporary copies may take all,
// and then fail, since they would otherwise wait for what they hold themselves.
// Everything else is small and cannot be left half done, so it may take all, and
// then waits for space. To the rest of the node that is a stalled disk. A sync that fails,
// for whatever cause and file, returns a durable.SyncFailure and is passed to Fatal.
func (a *Account) Files() vfs.FS { return files{a.FS, a} }

// insist repeats an operation on the named file for as long as it may.
func (a *Account) insist(name string, op func() error) error {
	return a.insistOrMove(name, op, func(int64, bool) bool { return false })
}

// insistOrMove is insist for a write, which can also be helped by a move into the reserve that leaves keep pieces, or for a flush into the backing.
func (a *Account) insistOrMove(name string, op func() error, move func(keep int64, flush bool) bool) error {
	for waited := false; ; {
		err := op()
		if err == nil || !durable.RanOut(err) {
			return err
		}
		a.due.Raise()
		table, keep := a.IsTable(name), int64(0)
		if table {
			keep = pieces / 2
		}
		mayFail := table || a.IsCopy != nil && a.IsCopy(name)
		flush := a.IsFlush != nil && a.IsFlush(name)
		giveUp := func() bool { return a.backing.giveUp(!mayFail || flush) || a.reserve.giveUp(keep) }
		if a.Spares.Yield() || a.unlessWithheld(giveUp) || move(keep, flush) {
			continue
		}
		a.noteRanOut()
		if mayFail {
			return err
		}
		if !waited {
			waited = true
			a.Logger.Error("the disk is full and the reserve is used up; waiting for space", "file", name)
		}
		if !sleep.For(a.ctx, measureEvery) {
			return err
		}
	}
}

type files struct {
	vfs.FS
	account *Account
}

func (s files) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f := &file{account: s.account, name: name}
	err := s.account.insist(name, func() (err error) {
		f.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (s files) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return s.open(name, func() (vfs.File, error) { return s.FS.Create(name, c) })
}

func (s files) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return s.open(name, func() (vfs.File, error) { return s.FS.OpenReadWrite(name, c, opts...) })
}

func (s files) ReuseForWrite(oldname, newname string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return s.open(newname, func() (vfs.File, error) { return s.FS.ReuseForWrite(oldname, newname, c) })
}

func (s files) OpenDir(name string) (vfs.File, error) {
	return s.open(name, func() (vfs.File, error) { return s.FS.OpenDir(name) })
}

// Lock makes the file if there is none.
func (s files) Lock(name string) (lock io.Closer, err error) {
	err = s.account.insist(name, func() (err error) {
		lock, err = s.FS.Lock(name)
		return err
	})
	return lock, err
}

// Link and Rename add no more than a name, so they go by the folder, even if the name is a table's.
func (s files) Link(oldname, newname string) error {
	return s.account.insist(s.PathDir(newname), func() error { return s.FS.Link(oldname, newname) })
}

func (s files) Rename(oldname, newname string) error {
	return s.account.insist(s.PathDir(newname), func() error { return s.FS.Rename(oldname, newname) })
}

func (s files) MkdirAll(dir string, perm os.FileMode) error {
	return s.account.insist(dir, func() error { return s.FS.MkdirAll(dir, perm) })
}

func (s files) Unwrap() vfs.FS { return s.FS }

type file struct {
	vfs.File
	account *Account
	name    string

	// moving is held shared during a write, and guards broken: the error of a move that was left half done.
	moving sync.RWMutex
	broken error
}

// write runs op, which needs blocks up to the place that end returns. end is given the file's length, and returns zero if the file must not move.
func (f *file) write(op func() error, end func(length int64) int64) error {
	attempt := func() error {
		f.moving.RLock()
		defer f.moving.RUnlock()
		if f.broken != nil {
			return f.broken
		}
		return op()
	}
	return f.account.insistOrMove(f.name, attempt, func(keep int64, flush bool) bool {
		f.moving.Lock()
		defer f.moving.Unlock()
		info, err := f.Stat()
		return err == nil && f.moveIntoReserve(end(info.Size()), keep, flush)
	})
}

func (f *file) Write(p []byte) (written int, err error) {
	err = f.write(func() error {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		return err
	}, func(length int64) int64 { return length + int64(len(p)-written) })
	return written, err
}

// WriteAt repeats the whole write, which keeps it aligned for direct I/O.
func (f *file) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.write(func() (err error) {
		written, err = f.File.WriteAt(p, offset)
		return err
	}, ifEmpty(offset+int64(len(p))))
	return written, err
}

// WritePartsAt implements gather.Writer.
func (f *file) WritePartsAt(parts [][]byte, offset int64) error {
	return f.write(func() error { return gather.WriteAt(f.File, parts, offset) }, ifEmpty(offset+int64(gather.Size(parts))))
}

// ifEmpty is the end of a write at an offset. Others may be reading what
// such a file has, or rely on its inode, so only an empty one moves.
func ifEmpty(end int64) func(length int64) int64 {
	return func(length int64) int64 {
		if length > 0 {
			return 0
		}
		return end
	}
}

func (f *file) Sync() error     { return f.synced(f.File.Sync()) }
func (f *file) SyncData() error { return f.synced(f.File.SyncData()) }

// SyncTo takes the error of earlier writes, which the last sync would then not report.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	fullSync, err = f.File.SyncTo(length)
	return fullSync, f.synced(err)
}

func (f *file) synced(err error) error {
	if err == nil {
		return nil
	}
	err = durable.SyncFailure{Name: f.name, Cause: err}
	if fatal := f.account.Fatal; fatal != nil {
		fatal(err)
	}
	return err
}
