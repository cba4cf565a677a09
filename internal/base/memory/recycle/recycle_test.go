package recycle

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestObjectsAreReusedAndHaveOneUserAtATime(t *testing.T) {
	const takers, takes = 4, 20_000
	pool := Pool[atomic.Bool]{Soon: func(used *atomic.Bool) {
		if used.Load() {
			t.Error("an object that is in use was about to be handed out")
		}
	}}
	var reused atomic.Int64
	var all sync.WaitGroup
	for range takers {
		passed := make(chan *atomic.Bool, 3*bundleSize)
		all.Go(func() {
			defer close(passed)
			for range takes {
				used := pool.Get()
				if used == nil {
					used = new(atomic.Bool)
				} else {
					reused.Add(1)
				}
				if used.Swap(true) {
					t.Error("an object was handed out twice")
				}
				passed <- used
			}
		})
		all.Go(func() {
			for used := range passed {
				used.Store(false)
				pool.Put(used)
			}
		})
	}
	// Under the race detector a sync.Pool drops a quarter of what it is given.
	if all.Wait(); reused.Load() == 0 {
		t.Error("no object was reused")
	}
}
