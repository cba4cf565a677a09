package load

import (
	"sync"
	"time"

	"example.com/catena/internal/backup/retry"
)

// Flight bounds the bytes of a restore that are under way. Its batches share the command's link, and each has CallTimeout
// however steadily it moves, so too many would all run out of time together. The bound starts small and grows while they are quick.
type Flight struct {
	landed *sync.Cond
	// A batch may begin while underWay is below most.
	underWay, most int
}

// NewFlight begins with room for one small batch.
func NewFlight() *Flight { return &Flight{landed: sync.NewCond(new(sync.Mutex)), most: MinBatch} }

// Run makes one attempt in its turn. It needs no context, since those that it waits for end with theirs.
func (f *Flight) Run(bytes int, attempt func() error) error {
	f.landed.L.Lock()
	for f.underWay >= f.most {
		f.landed.Wait()
	}
	f.underWay += bytes
	f.landed.L.Unlock()

	began := time.Now()
	err := attempt()

	f.landed.L.Lock()
	defer f.landed.L.Unlock()
	switch took := time.Since(began); {
	case took >= retry.CallTimeout:
		f.most = max(f.most/2, MinBatch)
	case err == nil && took < retry.CallTimeout/4 && f.underWay >= f.most:
		f.most += bytes
	}
	f.underWay -= bytes
	f.landed.Broadcast()
	return err
}
