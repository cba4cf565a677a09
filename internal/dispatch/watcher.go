package dispatch

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
)

// watcher is the client's clock. It ticks the lanes that have calls, which ends
// pauses and overdue calls, and it asks for the map when they wait too long.
// Lanes say when they next need a tick: after doubtAfter while all is well.
type watcher struct {
	owner *Dispatcher
	// ticking guards lanes, which are those to visit, and sweepAt.
	ticking sync.Mutex
	lanes   []*lane
	// sweepAt is when the lanes next look at every call.
	sweepAt instant
	// dueAt is when timer fires, or never. Both change under mu.
	dueAt atomic.Int64
	timer *time.Timer
	// restUntil follows a tick by as long as that came late. A process that is short of CPU has
	// late answers in all lanes of all its clients, and ticking those would keep it so.
	restUntil atomic.Int64
	// calls counts those that were in progress at the last tick.
	calls atomic.Int64
	// cancelled says that the context of some blocking call has ended. The next tick is then searching all lanes for it.
	cancelled, searching atomic.Bool

	mu    sync.Mutex
	added []*lane
}

const (
	// Ticks fall on multiples of tickPeriod, so that lanes share them.
	tickPeriod = 5 * time.Millisecond
	// worryAfter is a long time for a lane to go without a final answer.
	worryAfter = 50 * time.Millisecond
	// After doubtAfter that puts the map in doubt. No silent node is replaced sooner, and a crowd's polls would lengthen each stall of a sound one.
	doubtAfter = 2 * worryAfter
	// Thorough sweeps are this far apart for each call in progress, which
	// bounds the share of a core that they take however long the queues are.
	sweepGapPerCall = 4 * time.Microsecond
	// tickGapPerLane does the same for all ticks, however many shards have calls.
	tickGapPerLane = 6 * time.Microsecond

	never = instant(math.MaxInt64)
)

func (w *watcher) start(owner *Dispatcher) {
	w.owner, w.timer = owner, time.AfterFunc(never, w.fire)
	w.dueAt.Store(int64(never))
}

// stop follows the end of the client's life, and waits for a tick that is under way.
func (w *watcher) stop() {
	w.ticking.Lock()
	defer w.ticking.Unlock()
	w.timer.Stop()
}

func (w *watcher) add(l *lane) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.added = append(w.added, l)
}

// tickBy asks for the first tick after due, or the next one if that has passed.
func (w *watcher) tickBy(due, now instant) {
	if due < instant(w.dueAt.Load()) {
		w.tickAt(max(due, now, instant(w.restUntil.Load())).Truncate(tickPeriod)+tickPeriod, now)
	}
}

// tickAt plans a tick, unless one comes sooner. Each tick asks the lanes afresh when the next is due.
func (w *watcher) tickAt(at, now instant) {
	if at >= instant(w.dueAt.Load()) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if at < instant(w.dueAt.Load()) {
		w.dueAt.Store(int64(at))
		w.timer.Reset(at - now)
	}
}

// fire gets a goroutine whose stack is in the cache, which one that had waited since the last tick would not be.
func (w *watcher) fire() {
	w.ticking.Lock()
	defer w.ticking.Unlock()
	if w.owner.life.Err() == nil {
		w.lanes = w.tick(w.lanes)
	}
}

// tick visits the lanes and those that were added, and returns the ones to visit again.
func (w *watcher) tick(lanes []*lane) []*lane {
	w.mu.Lock()
	lanes, w.added = append(lanes, w.added...), w.added[:0]
	planned := instant(w.dueAt.Swap(int64(never)))
	w.mu.Unlock()

	now, busy, due := w.owner.now(), lanes[:0], never
	w.restUntil.Store(int64(now + min(max(now-planned, time.Duration(len(lanes))*tickGapPerLane), worryAfter)))
	w.searching.Store(w.cancelled.Swap(false))
	thorough := now >= w.sweepAt
	if thorough {
		w.sweepAt = now
	}
	for _, l := range lanes {
		prefetch.Write(l)
	}
	var trouble worry
	var calls, visited int
	var slack time.Duration
	for _, l := range lanes {
		report := l.tick(now, thorough)
		if report.dropped {
			continue
		}
		calls += report.calls
		if busy, due = append(busy, l), min(due, report.due); thorough {
			w.sweepAt += time.Duration(report.calls) * sweepGapPerCall
		}
		if report.worried {
			trouble.add(report.link, report.quiet)
			trouble.failover = trouble.failover || report.misrouted && report.quiet < failoverLasts
		}
		if report.late {
			report.link.datagramSession().Check(report.lateAge)
		}
		if report.link != nil {
			report.link.dropIfSilent(report.inFlight, now)
			slack, visited = slack+report.link.toldSlack(), visited+1
		}
		if len(report.overdue) > 0 {
			w.endOverdue(report.overdue, l.explain(report.link), now)
		}
		switch d := w.owner; {
		case !thorough || l == d.unrouted:
		case l == d.astray:
			d.sendScouts(now)
		case report.quiet >= worryAfter:
			d.relocate(l, now)
		}
	}
	w.calls.Store(int64(calls))
	// Calls that are all late need no finer clock.
	w.restUntil.Store(max(w.restUntil.Load(), int64(now+slack/time.Duration(max(visited, 1)))))
	w.owner.poller.consider(&trouble, now)
	w.tickBy(due, w.owner.now())
	return busy
}

// endOverdue finishes calls. If another cluster has taken the place of the client's, that is their cause.
func (w *watcher) endOverdue(calls []*Call, detail string, now instant) {
	mismatch := w.owner.poller.wrongCluster(now)
	for _, k := range calls {
		cause := k.overdue(now)
		if mismatch != nil && cause != nil {
			k.giveUp(fmt.Errorf("%w: %w", cause, mismatch), "")
		} else {
			k.giveUp(cause, detail)
		}
	}
}
