package space

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/files/owned"
)

// ext4 keeps a share of its blocks for root. Once a program of root's has used those, freed blocks go to
// make that share up, and a piece that is given up helps nobody. A file that finds no space then moves
// into a file of the reserve, whose blocks it takes over. Each move uses one up, and most files
// are small, so on such a disk the reserve also has blanks: files of other sizes that are only for this.
// A flush moves into the files of the backing, and so ends each table before it outgrows one.

const (
	blankFormat  = "blank-%d-%x"
	blankPattern = `blank-` + owned.Decimal + `-[0-9a-f]{1,16}`
	smallBlank   = 16 << 10
	// A start takes about a dozen small blanks and two for each shard, and a flush takes one or two.
	leastSmallBlanks, smallBlanksForShard = 32, 4
	// A file that is appended to moves as it grows, and again when a start writes it anew.
	largeBlanks = 2
	// A table that begins with less than this part of a piece leaves the backing to larger ones.
	smallTablesInPiece = 8
)

var blankNames = owned.Matching(blankPattern)

// unlessWithheld runs giveUp, which reports whether it has freed a file, unless that is known to be of no use.
func (a *Account) unlessWithheld(giveUp func() bool) bool {
	if a.reserve.withheld.Load() {
		return false
	}
	before, _ := a.FS.GetDiskUsage(a.Dir) // without the figures nothing counts as withheld
	if !giveUp() {
		return false
	}
	after, err := a.FS.GetDiskUsage(a.Dir)
	a.reserve.withheld.Store(err == nil && after.AvailBytes == 0 && after.UsedBytes < before.UsedBytes)
	return true
}

// LargestTable is the size that a flush's next table can have while freed blocks are withheld, and otherwise zero.
func (a *Account) LargestTable() int64 {
	if !a.reserve.withheld.Load() {
		return 0
	}
	b := &a.backing
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.files) == 0 {
		return a.reserve.pieceSize.Load()
	}
	return b.files[len(b.files)-1].size
}

// findBlanks returns how many of the names are those of blanks.
func (r *reserve) findBlanks(names []string) (count int) {
	r.blanks, r.stocked = map[int64][]string{}, map[int64]bool{}
	for _, name := range names {
		if blankNames.Has(name) {
			size := int64(blankNames.Number(name))
			r.blanks[size], count = append(r.blanks[size], name), count+1
		}
	}
	return count
}

// stockBlanks makes up those of one size, while the disk has plenty of space.
func (r *reserve) stockBlanks(size int64, count int, free int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if size == 0 || free < 4*size*int64(count) {
		return
	}
	if !r.stocked[size] {
		r.stocked[size] = true
		for _, name := range r.blanks[size] {
			_ = allocate(r.fs, r.fs.PathJoin(r.dir, name), size) // a file that moves into one without blocks moves again
		}
	}
	for len(r.blanks[size]) < count {
		name := fmt.Sprintf(blankFormat, size, rand.Int64())
		if path := r.fs.PathJoin(r.dir, name); allocate(r.fs, path, size) != nil {
			_ = r.fs.Remove(path) // the next measurement tries again
			return
		}
		r.blanks[size] = append(r.blanks[size], name)
	}
}

func (a *Account) stockBlanks(usage vfs.DiskUsage, free int64) {
	if usage.TotalBytes-usage.UsedBytes <= usage.AvailBytes {
		return
	}
	_, wanted := a.reserve.sizes()
	a.reserve.stockBlanks(smallBlank, leastSmallBlanks+smallBlanksForShard*len(a.Disk().Shards), free)
	a.reserve.stockBlanks(min(a.LongestLog, wanted/largeBlanks), largeBlanks, free)
}

// handOver passes move the smallest file with blocks for so many bytes. It leaves
// keep pieces, and unless that is none, the blanks that a start needs. It reports whether move has succeeded.
func (r *reserve) handOver(bytes, keep int64, move func(path string) bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var path string
	pieceSize := int64(0)
	if r.count.Load() > keep {
		pieceSize = blocksOf(r.fs.Stat(r.path(r.count.Load() - 1)))
	}
	for _, size := range slices.Sorted(maps.Keys(r.blanks)) {
		names := r.blanks[size]
		if size >= bytes && (pieceSize < bytes || size < pieceSize) && len(names) > int(min(keep, 1))*leastSmallBlanks {
			path, r.blanks[size] = r.fs.PathJoin(r.dir, names[0]), names[1:]
			break
		}
	}
	if path == "" && pieceSize < bytes {
		return false
	} else if path == "" {
		path = r.takeLastLocked()
	}
	return move(path)
}

// handOver passes move a file with blocks for so many bytes, and reports whether move has succeeded.
func (b *backing) handOver(bytes int64, move func(path string) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.files) > 0 && b.files[len(b.files)-1].size >= bytes && move(b.takeLastLocked())
}

func blocksOf(info fs.FileInfo, err error) int64 {
	if err != nil {
		return 0
	}
	const blockSize = 512
	stat, _ := info.Sys().(*syscall.Stat_t)
	return cmp.Or(stat, new(syscall.Stat_t)).Blocks * blockSize
}

// moveIntoReserve gives the file blocks up to end if freed ones are withheld, and reports whether it has. No write may be under way.
func (f *file) moveIntoReserve(end, keep int64, flush bool) bool {
	a := f.account
	own, err := f.Stat()
	if err != nil || blocksOf(own, nil) >= end || !a.reserve.withheld.Load() {
		return false
	}
	inode, links := durable.Identify(own)
	// The file may have been put in its place since it was opened.
	for _, name := range []string{f.name, strings.TrimSuffix(f.name, durable.TempSuffix)} {
		if info, err := os.Lstat(name); err == nil && links == 1 {
			if found, _ := durable.Identify(info); found == inode {
				move := func(blank string) bool {
					err := f.moveInto(blank, name)
					if err != nil {
						_ = a.FS.Remove(blank) // it may have a part of the content
					}
					return err == nil
				}
				small := end < a.reserve.pieceSize.Load()/smallTablesInPiece
				return small && a.reserve.handOver(end, keep, move) || flush && a.backing.handOver(end, move) || !small && a.reserve.handOver(end, keep, move)
			}
		}
	}
	return false
}

// moveInto copies the file's content to blank, which then takes its name and its descriptor. A crash leaves one or the other.
func (f *file) moveInto(blank, name string) error {
	from, err := os.Open(name)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(blank, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer to.Close()
	// A crash during a move leaves content in the blank. Cutting that off would free its blocks.
	if info, err := to.Stat(); err != nil || info.Size() > 0 {
		return cmp.Or(err, fs.ErrExist)
	}
	// The kernel's own copy might share the old blocks, in place of filling these.
	if _, err := io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from}); err != nil {
		return err
	}
	if err := f.synced(to.Sync()); err != nil {
		return err
	}
	fd := int(f.Fd())
	offset, seekErr := unix.Seek(fd, 0, io.SeekCurrent)
	flags, flagsErr := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)
	_, setErr := unix.FcntlInt(to.Fd(), unix.F_SETFL, flags)
	_, placeErr := to.Seek(offset, io.SeekStart)
	if err := errors.Join(seekErr, flagsErr, setErr, placeErr); err != nil {
		return err
	}
	fsys := f.account.FS
	if err := fsys.Rename(blank, name); err != nil {
		return err
	}
	// From here on the old file has no name, so no write may go to it.
	err = errors.Join(unix.Dup2(int(to.Fd()), fd), durable.SyncDir(fsys, fsys.PathDir(blank)), durable.SyncDir(fsys, fsys.PathDir(name)))
	f.broken = f.synced(err)
	return nil
}
