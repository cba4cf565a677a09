package backup

import (
	"sync"
	"time"
)

// flight bounds the bytes of a restore that are under way. Its batches share the command's link, and each has callTimeout
// however steadily it moves, so too many would all run out of time together. The bound starts small and grows while they are quick.
type flight struct {
	landed *sync.Cond
	// A batch may begin while underWay is below most.
	underWay, most int
}

func newFlight() *flight { return &flight{landed: sync.NewCond(new(sync.Mutex)), most: minBatch} }

// run makes one attempt in its turn. It needs no context, since those that it waits for end with theirs.
func (f *flight) run(bytes int, attempt func() error) error {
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
	case took >= callTimeout:
		f.most = max(f.most/2, minBatch)
	case err == nil && took < callTimeout/4 && f.underWay >= f.most:
		f.most += bytes
	}
	f.underWay -= bytes
	f.landed.Broadcast()
	return err
}
