package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// flushSlots bounds the flushes that run at once. On a slow disk each takes about as long whatever its size,
// so a slot goes to the flush whose shard has held the most memory for the longest. Every flush gets its turn.
type flushSlots struct {
	mu sync.Mutex
	// free is zero while any flush waits.
	free    int
	waiting []*waitingFlush
}

type waitingFlush struct {
	shard   *Tenant
	since   time.Time
	granted chan struct{}
}

// claim is the product of bytes and time. A flush that holds up its chain's
// entries, a snapshot, a checksum or the log counts as having all the tables.
func (w *waitingFlush) claim(now time.Time) float64 {
	m, use := &w.shard.env.Memory, &w.shard.Use
	bytes := max(use.Dirty(), leastMemtable)
	if use.starved.Load() && bytes > m.part() || w.shard.Database().tasksWait() {
		bytes = m.Tables()
	}
	return float64(bytes) * float64(now.Sub(w.since))
}

// acquire waits for a slot. Unless it fails, release must follow.
func (f *flushSlots) acquire(ctx context.Context, s *Tenant) error {
	f.mu.Lock()
	if f.free > 0 {
		f.free--
		f.mu.Unlock()
		return nil
	}
	w := &waitingFlush{s, time.Now(), make(chan struct{})}
	f.waiting = append(f.waiting, w)
	f.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.removeLocked(w) {
		f.passOnLocked()
	}
	return ctx.Err()
}

func (f *flushSlots) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.passOnLocked()
}

func (f *flushSlots) passOnLocked() {
	if len(f.waiting) == 0 {
		f.free++
		return
	}
	now := time.Now()
	next := slices.MaxFunc(f.waiting, func(a, b *waitingFlush) int { return cmp.Compare(a.claim(now), b.claim(now)) })
	f.removeLocked(next)
	close(next.granted)
}

func (f *flushSlots) removeLocked(w *waitingFlush) (waited bool) {
	i := slices.Index(f.waiting, w)
	if i >= 0 {
		f.waiting = slices.Delete(f.waiting, i, i+1)
	}
	return i >= 0
}
