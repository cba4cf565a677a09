package ledger

import (
	"io"
	"sync"
	"time"
)

// Watchdog ends a transfer that holds an account's memory, once it has stood still for its patience while others lack some.
type Watchdog struct {
	patience time.Duration

	mu sync.Mutex
	// timer is nil once it has been stopped, or has cut.
	timer *time.Timer
}

// Watch starts a watchdog, which calls cut at most once.
func (a *Account) Watch(patience time.Duration, cut func()) *Watchdog {
	w, shortages := &Watchdog{patience: patience}, a.Shortages()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(patience, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		before := shortages
		shortages = a.Shortages()
		switch {
		case w.timer == nil:
		case shortages > before || a.Awaited():
			w.timer = nil
			cut()
		default:
			w.timer.Reset(patience)
		}
	})
	return w
}

// Moved notes progress. The watchdog may be nil.
func (w *Watchdog) Moved() {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Reset(w.patience)
	}
}

// Stop is for the end of the transfer. The watchdog may be nil.
func (w *Watchdog) Stop() {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}

// piece is how much of a large write must be taken for the watchdog to see progress.
const piece = 64 << 10

// Write writes p under a watchdog.
func (a *Account) Write(to io.Writer, p []byte, patience time.Duration, cut func()) (written int, err error) {
	w := a.Watch(patience, cut)
	defer w.Stop()
	for written < len(p) && err == nil {
		var n int
		n, err = to.Write(p[written:min(written+piece, len(p))])
		written += n
		w.Moved()
	}
	return written, err
}
