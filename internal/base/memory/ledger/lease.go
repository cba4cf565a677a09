package ledger

import (
	"context"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// Lease is one holder's bytes on an account. It is not safe for concurrent use, and must not be copied once it holds any.
type Lease struct {
	account *Account
	// over is the part of held that overdraws the account.
	held, over  int
	overdrawing bool
}

// Lease returns a lease that holds nothing.
func (a *Account) Lease() Lease { return Lease{account: a} }

// Held is the lease's bytes. A nil lease has none.
func (l *Lease) Held() int {
	if l == nil {
		return 0
	}
	return l.held
}

// Overdraws reports whether the lease has the account's overdraft, and so could grow without bound.
func (l *Lease) Overdraws() bool { return l.overdrawing }

// Fit has the lease hold at least total bytes, if that leaves as many free.
func (l *Lease) Fit(total int) bool {
	more := total - l.held
	if more <= 0 {
		return true
	}
	if l.overdrawing {
		l.Set(total)
		return true
	}
	if l.account.Free()-more < total {
		return false
	}
	l.account.add(more)
	l.held = total
	return true
}

// Reserve is Fit, but overdraws the account if no other lease does.
func (l *Lease) Reserve(total int) bool {
	if l.Fit(total) {
		return true
	}
	a := l.account
	a.mu.Lock()
	defer a.mu.Unlock()
	return l.reserveLocked(total)
}

func (l *Lease) reserveLocked(total int) bool {
	if l.overdrawLocked(total) {
		return true
	}
	l.account.shortages.Add(1)
	return false
}

func (l *Lease) overdrawLocked(total int) bool {
	a := l.account
	if a.overdraft {
		return false
	}
	a.add(-l.held)
	a.overdrawn.Store(int64(total))
	a.overdraft, l.overdrawing, l.held, l.over = true, true, total, total
	return true
}

// Await is Reserve, but waits. After an error the lease holds what it held before.
func (l *Lease) Await(ctx context.Context, total int) error {
	if l.Fit(total) {
		return nil
	}
	a := l.account
	a.mu.Lock()
	if l.reserveLocked(total) {
		a.mu.Unlock()
		return nil
	}
	w := &waiter{l, total, make(chan struct{})}
	a.line = append(a.line, w)
	a.waiting.Add(1)
	a.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.Index(a.line, w)
	if i < 0 {
		return nil
	}
	a.line = slices.Delete(a.line, i, i+1)
	a.waiting.Add(-1)
	return context.Cause(ctx)
}

// Set has the lease hold exactly total bytes. It is for giving some back, and for bytes
// that the holder cannot refuse, which then take the room of those that can wait.
func (l *Lease) Set(total int) {
	a, change := l.account, total-l.held
	if change == 0 {
		return
	}
	if l.held = total; l.overdrawing {
		// The overdraft is paid back first, so a holder that keeps getting other leases' bytes does not keep it.
		ordinary := min(l.over+change, 0)
		l.over += change - ordinary
		a.add(ordinary)
		if a.overdrawn.Store(int64(l.over)); change < 0 && 2*l.over <= a.Free() {
			l.EndOverdraft()
		}
		return
	}
	if a.add(change); change < 0 && a.Awaited() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.grantLocked()
	}
}

// Track is Set for an amount that changes with every message. It counts only whole multiples
// of wire.Large, so a holder that keeps up with its work never touches the shared counters.
func (l *Lease) Track(total int) { l.Set(total &^ (wire.Large - 1)) }

// Release gives all bytes back. The lease may be nil, and may be used again.
func (l *Lease) Release() {
	if l != nil {
		l.Set(0)
	}
}

// EndOverdraft lets another lease overdraw. This one's bytes then take room like any others.
func (l *Lease) EndOverdraft() {
	if !l.overdrawing {
		return
	}
	a := l.account
	a.mu.Lock()
	defer a.mu.Unlock()
	a.add(l.over)
	a.overdrawn.Store(0)
	a.overdraft, l.overdrawing, l.over = false, false, 0
	a.grantLocked()
}

// Take moves the bytes of another lease of the same account to l. Those that took room go on taking it.
func (l *Lease) Take(from *Lease) {
	l.held, l.over, l.overdrawing = l.held+from.held, l.over+from.over, l.overdrawing || from.overdrawing
	from.held, from.over, from.overdrawing = 0, 0, false
}
