package space

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/owned"
)

// The reserve is given up in pieces, since another program may take whatever a write leaves over.
const pieces = 32

// reserveNames are the numbers below pieces, and the blanks.
var reserveNames = owned.Matching(`[12]?[0-9]|3[01]|` + blankPattern)

// PieceSize is that of the reserve's files on a disk of that size. Where freed blocks are withheld, no larger file can be made.
func PieceSize(diskSize int64) int64 { return reserveSize(diskSize) / pieces }

func reserveSize(diskSize int64) int64 { return min(diskSize/partsInDisk, maxReserve) }

// reserve is empty files with blocks allocated to them.
type reserve struct {
	fs  vfs.FS
	dir string
	// The files numbered below count exist. Once they are known to have their blocks, each has pieceSize.
	count, pieceSize atomic.Int64
	// withheld says that the file system has kept the last blocks that were freed, and has had no space for us since.
	withheld atomic.Bool

	// mu guards changes to the files.
	mu sync.Mutex
	// allocated counts the pieces that this run has given blocks. A copied folder has the files without them.
	allocated int64
	// blanks has the names of the blanks, by size. stocked has the sizes whose files this run has given blocks.
	blanks  map[int64][]string
	stocked map[int64]bool
}

// find takes over the pieces of an earlier run, which a start on a full disk needs.
func (r *reserve) find(fs vfs.FS, dataDir string) {
	r.fs, r.dir = fs, fs.PathJoin(dataDir, "reserve")
	names, _ := reserveNames.List(fs, r.dir) // without the folder there is no reserve
	r.enterLocked(names)
}

func (r *reserve) enterLocked(names []string) {
	r.allocated = 0
	r.count.Store(int64(min(len(names)-r.findBlanks(names), pieces)))
}

// forgetRemoved notices files that another program has removed, so that they are made again.
func (r *reserve) forgetRemoved() {
	recount(r.fs, r.dir, reserveNames, &r.mu, r.filesLocked, r.enterLocked)
}

func (r *reserve) filesLocked() int {
	files := int(r.count.Load())
	for _, names := range r.blanks {
		files += len(names)
	}
	return files
}

func (r *reserve) path(piece int64) string { return r.fs.PathJoin(r.dir, fmt.Sprint(piece)) }

// sizes returns the bytes that the reserve has, and should have.
func (r *reserve) sizes() (held, wanted int64) {
	return r.count.Load() * r.pieceSize.Load(), pieces * r.pieceSize.Load()
}

// refill brings the reserve towards its size, and returns how much of the free space that took.
func (r *reserve) refill(size, free int64) (taken int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	piece := size / pieces
	r.pieceSize.Store(piece)
	for r.allocated < pieces {
		isNew := r.allocated == r.count.Load()
		// What a write has just been given must not be taken back from it.
		if isNew && free-taken < 4*piece {
			break
		}
		// A piece that cannot be made is missing, which the account counts against the room.
		if err := allocate(r.fs, r.path(r.allocated), piece); err != nil && isNew {
			_ = r.fs.Remove(r.path(r.allocated))
			break
		}
		if r.allocated++; isNew {
			r.count.Add(1)
			taken += piece
		}
	}
	return taken
}

// recount passes enter the names in dir if there are fewer than expected. It calls both with mu held.
func recount(fs vfs.FS, dir string, ours owned.Names, mu *sync.Mutex, expected func() int, enter func(names []string)) {
	// The first look holds no lock, since a measurement must not wait for the disk.
	names, _ := ours.List(fs, dir)
	mu.Lock()
	defer mu.Unlock()
	if len(names) >= expected() {
		return
	}
	if names, err := ours.List(fs, dir); (err == nil || errors.Is(err, os.ErrNotExist)) && len(names) < expected() {
		enter(names)
	}
}

// allocate gives a file blocks, and makes it and its folder if need be.
func allocate(fs vfs.FS, path string, size int64) error {
	if err := fs.MkdirAll(fs.PathDir(path), 0o750); err != nil {
		return err
	}
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Preallocate(0, size), f.Close())
}

// giveUp frees a piece, unless only keep are left. It reports whether it has.
func (r *reserve) giveUp(keep int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count.Load() <= keep {
		return false
	}
	// If this frees nothing, the write fails again and takes the next.
	_ = r.fs.Remove(r.takeLastLocked())
	return true
}

func (r *reserve) takeLastLocked() (path string) {
	last := r.count.Add(-1)
	r.allocated = min(r.allocated, last)
	return r.path(last)
}
