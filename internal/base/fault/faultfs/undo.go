//go:build faults

package faultfs

import (
	"bufio"
	"errors"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
)

// sector is the unit that a disk writes whole or not at all.
const sector = 512

// undoLog knows how to take back everything that has not been synced.
type undoLog struct {
	// power is held for reading by each change to the disk, and for good by powerOff.
	power sync.RWMutex
	// trash keeps removed and replaced files until their removal is durable.
	trash string

	mu      sync.Mutex
	inodes  map[uint64]*inode
	names   []func() error // undo the changes of names, oldest first
	trashed []string
	serial  int
}

// inode is a file that is open, or has unsynced writes. Its descriptor follows
// it through renames, and is free of the flags that the node sets on its own.
type inode struct {
	number  uint64
	handle  *os.File
	opens   int
	writes  []write // unsynced, oldest first
	retired int     // counts the writes that came before those
	attic   attic
}

type write struct {
	offset, end int64
	oldSize     int64
	old         *io.SectionReader // what it overwrote
}

func newUndoLog(trash string) *undoLog {
	if err := errors.Join(os.RemoveAll(trash), os.MkdirAll(trash, 0o700)); err != nil {
		log.Fatalf("make a volatile disk: %v", err)
	}
	return &undoLog{trash: trash, inodes: map[uint64]*inode{}}
}

// open returns nil for a directory.
func (u *undoLog) open(name string) (*inode, error) {
	handle, err := os.OpenFile(name, os.O_RDWR, 0)
	if errors.Is(err, syscall.EISDIR) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	info, err := handle.Stat()
	if err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	number := info.Sys().(*syscall.Stat_t).Ino
	u.mu.Lock()
	defer u.mu.Unlock()
	n := u.inodes[number]
	if n == nil {
		n = &inode{number: number, handle: handle, attic: attic{dir: u.trash}}
		u.inodes[number] = n
	} else {
		err = handle.Close()
	}
	n.opens++
	return n, err
}

func (u *undoLog) close(n *inode) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n.opens--; n.opens == 0 && len(n.writes) == 0 {
		u.forgetLocked(n)
	}
}

func (u *undoLog) forgetLocked(n *inode) {
	delete(u.inodes, n.number)
	_ = n.handle.Close()
	n.attic.close()
}

func (u *undoLog) write(n *inode, offset int64, length int, op func() (int, error)) (int, error) {
	u.power.RLock()
	defer u.power.RUnlock()
	info, err := n.handle.Stat()
	if err != nil {
		return 0, err
	}
	w := write{offset: offset, end: offset + int64(length), oldSize: info.Size()}
	if w.old, err = n.attic.keep(n.handle, offset, max(0, min(w.end, w.oldSize)-offset)); err != nil {
		return 0, err
	}
	written, err := op()
	u.mu.Lock()
	defer u.mu.Unlock()
	n.writes = append(n.writes, w)
	return written, err
}

// syncData makes durable only the writes that ended before it began.
func (u *undoLog) syncData(n *inode, op func() error) error {
	u.mu.Lock()
	covered := n.retired + len(n.writes)
	u.mu.Unlock()
	if err := op(); err != nil {
		return err
	}
	// A sync that the loss of power interrupts never returns.
	u.power.RLock()
	defer u.power.RUnlock()
	u.mu.Lock()
	defer u.mu.Unlock()
	if covered > n.retired {
		n.attic.release(covered - n.retired)
		n.writes, n.retired = slices.Delete(n.writes, 0, covered-n.retired), covered
	}
	return nil
}

func (u *undoLog) syncNames(op func() error) error {
	var trashed []string
	err := u.changeNames(func() error {
		trashed, u.trashed, u.names = u.trashed, nil, nil
		for _, n := range u.inodes {
			if n.opens > 0 {
				continue
			}
			if info, err := n.handle.Stat(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
				u.forgetLocked(n)
			}
		}
		return nil
	})
	for _, name := range trashed {
		err = errors.Join(err, os.RemoveAll(name))
	}
	return errors.Join(err, op())
}

// changeNames runs f so that the log has the order in which the disk changed.
func (u *undoLog) changeNames(f func() error) error {
	u.power.RLock()
	defer u.power.RUnlock()
	u.mu.Lock()
	defer u.mu.Unlock()
	return f()
}

// trashLocked saves name by a link or a rename, and logs how to bring it back.
func (u *undoLog) trashLocked(name string, save func(from, to string) error) error {
	u.serial++
	saved := filepath.Join(u.trash, strconv.Itoa(u.serial))
	if err := save(name, saved); err != nil {
		return err
	}
	u.trashed = append(u.trashed, saved)
	u.names = append(u.names, func() error { return os.Rename(saved, name) })
	return nil
}

// replace runs op, which may take name away from an existing file.
func (u *undoLog) replace(name string, op, undo func() error) error {
	return u.changeNames(func() error {
		if info, err := os.Lstat(name); err == nil && !info.IsDir() {
			if err := u.trashLocked(name, os.Link); err != nil {
				return err
			}
		}
		if err := op(); err != nil {
			return err
		}
		u.names = append(u.names, undo)
		return nil
	})
}

func (u *undoLog) bind(name string, op func() error) error {
	return u.replace(name, op, func() error { return os.RemoveAll(name) })
}

func (u *undoLog) rename(from, to string) error {
	return u.replace(to, func() error { return os.Rename(from, to) }, func() error { return os.Rename(to, from) })
}

func (u *undoLog) remove(name string) error {
	return u.changeNames(func() error { return u.trashLocked(name, os.Rename) })
}

// powerOff blocks all later changes, and undoes the unsynced ones. With a seed,
// some survive: the oldest changes of names, the start of what was appended to
// each file, and any of the sectors that were overwritten.
func (u *undoLog) powerOff(tearSeed uint64) (writes, names int, err error) {
	u.power.Lock()
	u.mu.Lock()
	random := rand.New(rand.NewPCG(tearSeed, 0))
	surviving := func(of int64) int64 {
		if tearSeed == 0 {
			return 0
		}
		return random.Int64N(of + 1)
	}
	for _, number := range slices.Sorted(maps.Keys(u.inodes)) {
		if n := u.inodes[number]; len(n.writes) > 0 {
			writes += len(n.writes)
			err = errors.Join(err, n.undo(surviving))
		}
	}
	for _, undo := range slices.Backward(u.names[surviving(int64(len(u.names))):]) {
		names++
		err = errors.Join(err, undo())
	}
	return writes, names, err
}

func (n *inode) undo(surviving func(of int64) int64) error {
	synced, size := n.writes[0].oldSize, n.writes[0].oldSize
	old, buffer := bufio.NewReader(nil), make([]byte, sector)
	for _, w := range slices.Backward(n.writes) {
		size = max(size, w.end)
		old.Reset(w.old)
		for at, end := w.offset, w.offset+w.old.Size(); at < end; {
			part := buffer[:min(end-at, sector-at%sector)]
			if _, err := io.ReadFull(old, part); err != nil {
				return err
			}
			if surviving(1) == 0 {
				if _, err := n.handle.WriteAt(part, at); err != nil {
					return err
				}
			}
			at += int64(len(part))
		}
	}
	return n.handle.Truncate(synced + surviving(size-synced))
}
