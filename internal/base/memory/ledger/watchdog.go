package ledger

import (
	"io"
	"sync"
	"time"
)

const (
	// Piece is how much of a large transfer counts as progress. If any byte did, a trickle could keep memory for ever.
	Piece = 64 << 10
	// longestTransfer is how long one that makes progress may go on while others lack memory.
	longestTransfer = 30 * time.Second
)

// Watchdog ends a transfer that holds an account's memory while others lack some,
// once it has not moved by a Piece for its patience, or has kept them waiting for longestTransfer.
type Watchdog struct {
	account  *Account
	patience time.Duration

	mu sync.Mutex
	// timer is nil once it has been stopped, or has cut.
	timer *time.Timer
	// moved is the bytes since the last progress, and shortages the account's count at that time or the last look.
	moved     int
	shortages int64
	movedAt   time.Time
	// hindered is the time between progresses in which others lacked memory.
	hindered time.Duration
}

// Watch starts a watchdog, which calls cut at most once.
func (a *Account) Watch(patience time.Duration, cut func()) *Watchdog {
	w := &Watchdog{account: a, patience: patience, movedAt: time.Now(), shortages: a.Shortages()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(patience, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		before := w.shortages
		w.shortages = a.Shortages()
		switch {
		case w.timer == nil:
		case w.shortages > before || a.Awaited():
			w.timer = nil
			cut()
		default:
			w.timer.Reset(patience)
		}
	})
	return w
}

// Moved notes that so many bytes have passed. The watchdog may be nil.
func (w *Watchdog) Moved(bytes int) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.moved += bytes; w.timer == nil || w.moved < Piece || w.hindered >= longestTransfer {
		return
	}
	now, shortages := time.Now(), w.account.Shortages()
	if shortages > w.shortages || w.account.Awaited() {
		w.hindered += min(now.Sub(w.movedAt), w.patience)
	}
	w.moved, w.movedAt, w.shortages = 0, now, shortages
	w.timer.Reset(w.patience)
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

// Write writes p under a watchdog.
func (a *Account) Write(to io.Writer, p []byte, patience time.Duration, cut func()) (written int, err error) {
	w := a.Watch(patience, cut)
	defer w.Stop()
	for written < len(p) && err == nil {
		var n int
		n, err = to.Write(p[written:min(written+Piece, len(p))])
		written += n
		w.Moved(n)
	}
	return written, err
}
