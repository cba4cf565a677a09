package ledger

import (
	"io"
	"sync/atomic"
	"time"
)

// patience is how long a connection may hold memory that others lack, without moving any of it.
const patience = 500 * time.Millisecond

// Watchdog ends a transfer that holds an account's memory, once it stands still while others lack some.
type Watchdog struct {
	moved, stopped atomic.Bool
}

// Watch starts a watchdog, which calls cut at most once.
func (a *Account) Watch(cut func()) *Watchdog {
	w, shortages := new(Watchdog), a.Shortages()
	var look func()
	look = func() {
		before := shortages
		shortages = a.Shortages()
		switch moved := w.moved.Swap(false); {
		case w.stopped.Load():
		case !moved && (shortages > before || a.waiting.Load() > 0):
			cut()
		default:
			time.AfterFunc(patience, look)
		}
	}
	time.AfterFunc(patience, look)
	return w
}

// Moved notes progress. The watchdog may be nil.
func (w *Watchdog) Moved() {
	if w != nil {
		w.moved.Store(true)
	}
}

// Stop is for the end of the transfer. The watchdog may be nil.
func (w *Watchdog) Stop() {
	if w != nil {
		w.stopped.Store(true)
	}
}

// piece is how much of a large write must be taken for the watchdog to see progress.
const piece = 64 << 10

// Write writes p under a watchdog.
func (a *Account) Write(to io.Writer, p []byte, cut func()) (written int, err error) {
	w := a.Watch(cut)
	defer w.Stop()
	for written < len(p) && err == nil {
		var n int
		n, err = to.Write(p[written:min(written+piece, len(p))])
		written += n
		w.Moved()
	}
	return written, err
}
