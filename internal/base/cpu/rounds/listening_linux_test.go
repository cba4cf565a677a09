package rounds

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The runtime takes a turn away after 10 ms at the earliest, so some turn must outlast a node's.
func TestAListenerKeepsItsTurnWhileItHasTasks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p, err := StartListening(1)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	var turns atomic.Int64
	var ended atomic.Bool
	var rivals sync.WaitGroup
	defer rivals.Wait()
	defer ended.Store(true)
	for range 4 {
		rivals.Go(func() {
			for ; !ended.Load(); runtime.Gosched() {
				turns.Add(1)
			}
		})
	}
	const each = longestRun / 4
	kept, seen, inRow := make(chan struct{}), int64(0), 0
	var task *Task
	task = p.NewTask(func(time.Time) {
		if now := turns.Load(); now != seen {
			seen, inRow = now, 0
		}
		for began := time.Now(); time.Since(began) < each; {
		}
		if inRow++; inRow == 14 {
			close(kept)
		} else {
			task.Wake()
		}
	})
	task.Wake()
	select {
	case <-kept:
	case <-time.After(30 * time.Second):
		t.Fatal("the loop always gave way")
	}
}
