package node

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/catena/internal/base/diskuse"
	"example.com/catena/internal/storage/folder"
)

// sizePatience is how long a scrape waits for the folders to be measured.
const sizePatience = 100 * time.Millisecond

// diskUse tells how much of the disk the databases and the log take, without waiting for a disk that has stalled.
type diskUse struct {
	walks          singleflight.Group
	databases, log atomic.Int64
}

// measure returns the sizes that the last walk found, if a new one does not end in time.
// A file that both have counts for the databases.
func (u *diskUse) measure(f *folder.Folder) (databases, log int64) {
	walked := u.walks.DoChan("", func() (any, error) {
		counter := diskuse.Counter{}
		u.databases.Store(counter.Allocated(f.ShardsDir()))
		u.log.Store(counter.Allocated(f.LogDir()))
		return nil, nil
	})
	select {
	case <-walked:
	case <-time.After(sizePatience):
	}
	return u.databases.Load(), u.log.Load()
}
