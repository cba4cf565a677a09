package spin

import (
	"sync"
	"testing"
	"time"
)

func TestThoseWhoSpinAndThoseWhoParkExcludeEachOther(t *testing.T) {
	AddPinned(1)
	defer AddPinned(-1)
	const goroutines, each = 8, 500
	var m Mutex
	var all sync.WaitGroup
	count := 0
	for range goroutines {
		all.Go(func() {
			for i := range each {
				m.Lock()
				seen := count
				if i%100 == 0 {
					// That outlasts any spinning.
					time.Sleep(2 * time.Millisecond)
				}
				count = seen + 1
				m.Unlock()
			}
		})
	}
	if all.Wait(); count != goroutines*each {
		t.Fatalf("the count is %d, not %d", count, goroutines*each)
	}
}
