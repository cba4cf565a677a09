package node

import (
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"
)

// sizePatience is how long a scrape waits for a folder to be measured.
const sizePatience = 100 * time.Millisecond

// folderSize tells how much of the disk a folder takes, without waiting for a disk that has stalled.
type folderSize struct {
	walks singleflight.Group
	last  atomic.Int64
}

// measure returns the size that the last walk found, if a new one does not end in time.
func (f *folderSize) measure(dir string) int64 {
	walked := f.walks.DoChan(dir, func() (any, error) {
		f.last.Store(allocatedBytes(dir))
		return nil, nil
	})
	select {
	case <-walked:
	case <-time.After(sizePatience):
	}
	return f.last.Load()
}

// allocatedBytes counts a file with several links once. Files come and go
// during the walk, so it passes over those that it cannot examine.
func allocatedBytes(dir string) (total int64) {
	const blockSize = 512
	seen := map[uint64]bool{}
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		err := syscall.Stat(path, &stat)
		if err == nil && !seen[stat.Ino] {
			seen[stat.Ino] = true
			total += stat.Blocks * blockSize
		}
		return nil
	})
	return total
}
