package dispatch

import (
	"fmt"
	"sync"
	"time"

	"example.com/catena/internal/base/wake"
)

// watcher is the client's only clock: while any lane has calls it ticks them,
// which ends back-offs and overdue calls, and it asks for the map when they
// wait too long. It sleeps while the client is idle.
type watcher struct {
	owner *Dispatcher
	wake  wake.Flag
	// sweepAt is when the lanes next look at every call.
	sweepAt instant

	mu    sync.Mutex
	added []*lane
}

const (
	tickPeriod = 5 * time.Millisecond
	// worryAfter is how long a lane may go without a final answer before the map is in doubt.
	worryAfter = 50 * time.Millisecond
	// Thorough sweeps are this far apart for each call in progress, which
	// bounds the share of a core that they take however long the queues are.
	sweepGapPerCall = 4 * time.Microsecond
)

func (w *watcher) add(l *lane) {
	w.mu.Lock()
	w.added = append(w.added, l)
	w.mu.Unlock()
	w.wake.Raise()
}

func (w *watcher) run() {
	var lanes []*lane
	ticker := time.NewTicker(tickPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-w.wake:
		case <-w.owner.life.Done():
			return
		}
		for lanes = w.tick(lanes); len(lanes) > 0; lanes = w.tick(lanes) {
			select {
			case <-ticker.C:
			case <-w.owner.life.Done():
				return
			}
		}
	}
}

// tick visits the lanes and those that were added, and returns the ones to visit again.
// One that is idle at its first visit stays for a second, so quick calls cannot wake the watcher each time.
func (w *watcher) tick(lanes []*lane) []*lane {
	w.mu.Lock()
	known := len(lanes)
	lanes, w.added = append(lanes, w.added...), w.added[:0]
	w.mu.Unlock()

	now, busy := w.owner.now(), lanes[:0]
	thorough := now >= w.sweepAt
	if thorough {
		w.sweepAt = now
	}
	var trouble worry
	for i, l := range lanes {
		report := l.tick(now, i < known, thorough)
		if report.dropped {
			continue
		}
		if busy = append(busy, l); thorough {
			w.sweepAt += time.Duration(report.calls) * sweepGapPerCall
		}
		if report.misrouted || report.quiet >= worryAfter {
			trouble.add(report.link, report.quiet)
		}
		if report.link != nil {
			report.link.dropIfSilent(report.inFlight, now)
		}
		if len(report.overdue) > 0 {
			w.endOverdue(report.overdue, l.explain(report.link), now)
		}
	}
	w.owner.poller.consider(&trouble, now)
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
