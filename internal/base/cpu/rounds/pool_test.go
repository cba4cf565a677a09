package rounds

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/cpu/cores"
)

// bothPaces runs test on a pool that follows events, and on one that follows its clock, each with and without seats.
func bothPaces(t *testing.T, count int, test func(*testing.T, *Pool)) {
	for name, is := range map[string]struct{ clocked, seated bool }{
		"quiet": {}, "clocked": {clocked: true}, "seated": {seated: true}, "clocked and seated": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			p, err := Start(count)
			if err != nil {
				t.Fatal(err)
			}
			defer p.Close()
			if own := cores.Allowed(); is.seated {
				p.SetLoad(Load{Cores: own, Seats: min(count, len(own))})
			}
			if is.clocked {
				startClock(p)
			}
			test(t, p)
		})
	}
}

// startClock gives a new pool many calls and streams.
func startClock(p *Pool) {
	p.AddCalls(1000 * CallWeight)
	p.poller.census.began = time.Now().Add(time.Hour)
	p.poller.census.counted.Store(100)
	for clocked := false; !clocked; time.Sleep(time.Millisecond) {
		p.NewTask(func(time.Time) {}).Wake()
		p.mu.Lock()
		clocked = p.period > 0
		p.mu.Unlock()
	}
}

// prolongRound keeps a loop that is slow from beginning the next.
func prolongRound(p *Pool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.began = time.Now().Add(time.Hour)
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
			wakes := []func(){task.Wake, task.WakeLast, task.WakeToSend, task.WakeToAnswer, task.WakeToBlock}
			wakers.Go(func() {
				for i := range 900 {
					asked.Add(1)
					for wakes[i%len(wakes)](); i%3 == 0 && seen.Load() < asked.Load(); {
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
			prolongRound(p)
		})
	}
	for brief, want := range map[bool][]string{
		false: {"read", "a", "b", "send", "log", "answer", "last"},
		true:  {"read", "a", "b", "log", "send", "answer", "last"},
	} {
		done := make(chan struct{})
		log := note("log")
		log.brief.Store(brief)
		wakes := []func(){note("last", func() { close(done) }).WakeLast, note("answer").WakeToAnswer, log.WakeToBlock, note("send").WakeToSend}
		order = nil
		note("read", note("a", wakes...).Wake, note("b", wakes...).Wake).Wake()
		if <-done; !slices.Equal(order, want) {
			t.Errorf("the tasks ran in the order %v", order)
		}
	}
}

func TestABriefBlockThatStallsHoldsUpOthersOnlyUntilRelief(t *testing.T) {
	bothPaces(t, 1, func(_ *testing.T, p *Pool) {
		freed := make(chan struct{})
		var done atomic.Bool
		var blocker *Task
		blocker = p.NewTask(func(time.Time) {
			p.NewTask(func(time.Time) { close(freed) }).WakeToSend()
			blocker.Block(func() { <-freed })
			done.Store(true)
		})
		blocker.brief.Store(true)
		for blocker.WakeToBlock(); !done.Load(); time.Sleep(time.Millisecond) {
			p.Relieve()
		}
	})
}

func TestSlowBlocksAreNotTakenForBrief(t *testing.T) {
	bothPaces(t, 1, func(t *testing.T, p *Pool) {
		ran := make(chan struct{})
		var blocker *Task
		blocker = p.NewTask(func(time.Time) {
			blocker.Block(func() { time.Sleep(longestPeriod) })
			ran <- struct{}{}
		})
		blocker.blocks = 0
		for range 4 {
			blocker.WakeToBlock()
			<-ran
		}
		if blocker.brief.Load() {
			t.Error("messages would wait for the next block")
		}
	})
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

func TestOnlyManyCallsOnManyStreamsAreClocked(t *testing.T) {
	p := pace{cores: 2}
	now := time.Unix(0, 0)
	after := func(weight, streams int) (period time.Duration) {
		for range 1000 {
			now = now.Add(100 * time.Microsecond)
			period = p.next(now, weight, streams)
		}
		return period
	}
	for _, c := range []struct {
		weight, streams int
		want            time.Duration
	}{
		{CallWeight, 1000, 0}, {20 * CallWeight, 1000, longestPeriod}, {20 * AwaitedCallWeight, 1000, 0}, {1000 * AwaitedCallWeight, 1000, longestPeriod},
		{1000 * CallWeight, 20, 10 * periodPerStream}, {1000 * CallWeight, 4, 0},
	} {
		if period := after(c.weight, c.streams); period != c.want {
			t.Errorf("the period for %+v is %v", c, period)
		}
	}
	if p.busy = true; after(1000*CallWeight, 4) != busyPeriod || after(64*AwaitedCallWeight, 4) != 0 {
		t.Error("a busy node with few streams must have a clock, unless its callers wait")
	}
	if p.seats, p.inUse = 2, 1.1; after(1000*CallWeight, 1000) != longestPeriod {
		t.Error("a second seat that is hardly needed has shortened the period")
	}
	if p.inUse = 1.7; after(1000*CallWeight, 1000) != busyPeriod || after(1000*CallWeight, 4) != busyPeriod {
		t.Error("several seats must shorten the longest period, and no other")
	}
	for delay, want := range map[time.Duration]time.Duration{3 * longestPeriod: busyPeriod, 10 * longestPeriod: 4 * longestPeriod, time.Hour: latePeriod} {
		if p.delay = delay; after(1000*CallWeight, 1000) != want || after(0, 1000) != 0 {
			t.Errorf("with a delay of %v the period must be %v, unless no call is in progress", delay, want)
		}
	}
	p.delay = 0
	after(10000, 1000)
	if period := p.next(now.Add(time.Second), CallWeight, 1000); period != 0 {
		t.Errorf("after an idle second the period for a lone call is %v", period)
	}
}
