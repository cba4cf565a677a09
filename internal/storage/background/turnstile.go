package background

import (
	"math"
	"slices"
	"sync"
	"time"
)

// A disk may serve its requests in order, and a round of the log makes up to three, each behind all that the disk has been given by then.
// A rate does not bound that, so the writers that no call waits for also take turns at one turnstile (journal/one-lane.md).

// jobPatience is longer than that of saves, so jobs mostly fill the gaps between those.
const jobPatience = 20 * time.Millisecond

// longestTurn is when a writer that hangs stops counting.
const longestTurn = 100 * time.Millisecond

// Turnstile has one writer at a time while that is enough. A writer that has waited for its patience joins one other, and
// after twice that, four. So a disk that is slow to answer gets more at once.
type Turnstile struct {
	mu     sync.Mutex
	inside int
	// waiting is in the order in which their patience ends.
	waiting []*turnstileWaiter
	alarm   *time.Timer
}

type turnstileWaiter struct {
	since    time.Time
	patience time.Duration
	entered  chan struct{}
}

// joins returns when the waiter enters beside so many others.
func (w *turnstileWaiter) joins(others int) time.Time {
	return w.since.Add(time.Duration(float64(w.patience) * math.Sqrt(float64(others))))
}

// Enter waits for a turn, for bytes that have waited since then. It enters at once if it can receive from hurry.
func (l *Turnstile) Enter(since time.Time, patience time.Duration, hurry <-chan struct{}) (leave func()) {
	w := &turnstileWaiter{since, patience, make(chan struct{})}
	l.mu.Lock()
	i, _ := slices.BinarySearchFunc(l.waiting, w, func(a, b *turnstileWaiter) int { return a.joins(1).Compare(b.joins(1)) })
	l.waiting = slices.Insert(l.waiting, i, w)
	l.admitLocked()
	l.mu.Unlock()
	select {
	case <-w.entered:
	case <-hurry:
		l.mu.Lock()
		l.letInLocked(w)
		l.mu.Unlock()
	}
	overdue := time.AfterFunc(longestTurn, l.leave)
	return func() {
		if overdue.Stop() {
			l.leave()
		}
	}
}

func (l *Turnstile) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inside--
	l.admitLocked()
}

func (l *Turnstile) admitLocked() {
	if l.inside == 0 && len(l.waiting) > 0 {
		l.letInLocked(l.waiting[0])
	}
	for len(l.waiting) > 0 {
		next := slices.MinFunc(l.waiting, func(a, b *turnstileWaiter) int { return a.joins(l.inside).Compare(b.joins(l.inside)) })
		if wait := time.Until(next.joins(l.inside)); wait > 0 {
			l.admitAfterLocked(wait)
			return
		}
		l.letInLocked(next)
	}
}

func (l *Turnstile) admitAfterLocked(wait time.Duration) {
	if l.alarm != nil {
		l.alarm.Reset(wait)
		return
	}
	l.alarm = time.AfterFunc(wait, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.admitLocked()
	})
}

func (l *Turnstile) letInLocked(w *turnstileWaiter) {
	if i := slices.Index(l.waiting, w); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		l.inside++
		close(w.entered)
	}
}

// InTurn runs use in the job's turn. That should give the disk about one Burst, and wait until it is done.
func (j *Job) InTurn(use func() error) error {
	leave := j.class.scheduler.Turnstile.Enter(time.Now(), time.Duration(float64(jobPatience)/j.boost), j.ctx.Done())
	defer leave()
	return use()
}
