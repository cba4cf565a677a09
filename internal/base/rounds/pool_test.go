package rounds

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// bothPaces runs test on a pool that follows events, and on one that follows its clock.
func bothPaces(t *testing.T, cores int, test func(*testing.T, *Pool)) {
	for name, calls := range map[string]int{"quiet": 0, "busy": 1000} {
		t.Run(name, func(t *testing.T) {
			p, err := Start(cores)
			if err != nil {
				t.Fatal(err)
			}
			defer p.Close()
			p.AddCalls(calls)
			for clocked := false; calls > 0 && !clocked; time.Sleep(time.Millisecond) {
				p.NewTask(func(time.Time) {}).Wake()
				p.mu.Lock()
				clocked = p.period > 0
				p.mu.Unlock()
			}
			test(t, p)
		})
	}
}

func TestEveryWakeIsFollowedByARunAndRunsDoNotOverlap(t *testing.T) {
	bothPaces(t, 3, func(t *testing.T, p *Pool) {
		var wakers sync.WaitGroup
		for range 8 {
			var asked, seen, running atomic.Int64
			ran := make(chan struct{}, 1)
			task := p.NewTask(func(time.Time) {
				if running.Add(1) > 1 {
					t.Error("a task runs twice at once")
				}
				seen.Store(asked.Load())
				select {
				case ran <- struct{}{}:
				default:
				}
				running.Add(-1)
			})
			wakes := []func(){task.Wake, task.WakeLast}
			wakers.Go(func() {
				for i := range 900 {
					asked.Add(1)
					for wakes[i%2](); i%3 == 0 && seen.Load() < asked.Load(); {
						<-ran
					}
				}
			})
		}
		wakers.Wait()
	})
}

// This is what makes one write to a stream serve all replicas.
func TestATaskThatManyWakeRunsOnceAfterThem(t *testing.T) {
	// No loop is free to begin another round meanwhile.
	p, err := Start(0)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	var order []string
	note := func(name string, then ...func()) *Task {
		return p.NewTask(func(time.Time) {
			order = append(order, name)
			for _, f := range then {
				f()
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			p.began = time.Now().Add(time.Hour)
		})
	}
	done := make(chan struct{})
	write, log := note("write"), note("log", func() { close(done) })
	note("read", note("a", log.WakeLast, write.Wake).Wake, note("b", log.WakeLast, write.Wake).Wake).Wake()
	if <-done; !slices.Equal(order, []string{"read", "a", "b", "write", "log"}) {
		t.Fatalf("the tasks ran in the order %v", order)
	}
}

func TestATaskThatBlocksHoldsUpNoOther(t *testing.T) {
	bothPaces(t, 1, func(_ *testing.T, p *Pool) {
		freed, done := make(chan struct{}), make(chan struct{})
		var blocker *Task
		blocker = p.NewTask(func(time.Time) {
			p.NewTask(func(time.Time) { close(freed) }).Wake()
			blocker.Block(func() { <-freed })
			close(done)
		})
		blocker.Wake()
		<-done
	})
}

func TestLoopsThatAreAllStuckAreRelieved(t *testing.T) {
	bothPaces(t, 1, func(t *testing.T, p *Pool) {
		const stuck = 5
		var begun atomic.Int64
		freed := make(chan struct{})
		for range stuck {
			p.NewTask(func(time.Time) {
				begun.Add(1)
				<-freed
			}).Wake()
		}
		for ; begun.Load() < stuck; time.Sleep(time.Millisecond) {
			p.Relieve()
		}
		close(freed)
		for extra := true; extra; time.Sleep(time.Millisecond) {
			p.mu.Lock()
			extra = p.alive > len(p.loops) || p.working != 0
			p.mu.Unlock()
		}
	})
}

func TestATaskThatAlwaysHasMoreStarvesNoOther(t *testing.T) {
	bothPaces(t, 0, func(_ *testing.T, p *Pool) {
		var greedy *Task
		greedy = p.NewTask(func(time.Time) { greedy.Wake() })
		defer greedy.Stop()
		greedy.Wake()
		done := make(chan struct{})
		p.NewTask(func(time.Time) { close(done) }).WakeLast()
		<-done
	})
}

func TestOnlyManyCallsAreClocked(t *testing.T) {
	var p pace
	now := time.Unix(0, 0)
	after := func(calls, streams int) (period time.Duration) {
		for range 1000 {
			now = now.Add(100 * time.Microsecond)
			period = p.next(now, calls, streams)
		}
		return period
	}
	for _, c := range []struct {
		calls, streams int
		want           time.Duration
	}{{1, 1000, 0}, {10000, 1000, longestPeriod}, {10000, 5, leastFullPeriod}, {4, 5, 0}} {
		if period := after(c.calls, c.streams); period != c.want {
			t.Errorf("the period for %+v is %v", c, period)
		}
	}
	after(10000, 1000)
	if period := p.next(now.Add(time.Second), 1, 1000); period != 0 {
		t.Errorf("after an idle second the period for a lone call is %v", period)
	}
}
