package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache asks for direct I/O, which saves the copy into the page cache, and
// returns the size of the blocks in which f must then be read and written.
// Where that is refused, the same writes are just as correct through the cache.
func bypassCache(f vfs.File) (block int) {
	var stat unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) != nil {
		return blockSize
	}
	// Not every file system gives the alignment, but none has blocks smaller than its sectors.
	sector := stat.Blksize
	if stat.Mask&unix.STATX_DIOALIGN != 0 {
		sector = max(stat.Dio_offset_align, stat.Dio_mem_align)
	}
	if sector == 0 || maxBlockSize%sector != 0 {
		return blockSize
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return max(int(sector), blockSize)
}

// Apply implements vfs.OpenOption. Pages that wait to be written stay.
func (Uncached) Apply(f vfs.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
