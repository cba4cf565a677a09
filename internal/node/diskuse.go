package node

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/catena/internal/base/diskuse"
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
		f.last.Store(diskuse.Allocated(dir))
		return nil, nil
	})
	select {
	case <-walked:
	case <-time.After(sizePatience):
	}
	return f.last.Load()
}
