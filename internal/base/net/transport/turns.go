package transport

import (
	"container/list"
	"sync"
	"time"
)

const (
	// longestTurn lets others go on if a turn's work blocks, as on the files of the certificates.
	longestTurn = 20 * time.Millisecond
	// longestLine leaves a caller that got its first turn half of the time for its greeting.
	longestLine = 5 * time.Second
)

// turns lets only a few of a port's new connections compute at once. A handshake costs as much as dozens of calls, and
// Go's scheduler would give thousands of them the cores, ahead of the calls and heartbeats of those who are connected.
//
// A connection that has had a turn goes before those that have not, so that work which is begun gets finished.
// Of the others the newest goes first. In a long line the oldest is about to give up, and all work would be for such callers.
type turns struct {
	mu   sync.Mutex
	free int
	// These list channels to close, the next first.
	begun, fresh list.List
}

// await returns the function that ends the turn, or nil if none came within longestLine.
func (t *turns) await(first bool) (end func()) {
	if !t.take(first) {
		return nil
	}
	overdue := time.AfterFunc(longestTurn, t.passOn)
	return func() {
		if overdue.Stop() {
			t.passOn()
		}
	}
}

func (t *turns) take(first bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		return true
	}
	line, join := &t.begun, t.begun.PushBack
	if first {
		line, join = &t.fresh, t.fresh.PushFront
	}
	given := make(chan struct{})
	place := join(given)
	t.mu.Unlock()
	select {
	case <-given:
	case <-time.After(longestLine):
	}
	t.mu.Lock()
	select {
	case <-given:
		return true
	default:
		line.Remove(place)
		return false
	}
}

func (t *turns) passOn() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, line := range []*list.List{&t.begun, &t.fresh} {
		if next := line.Front(); next != nil {
			close(line.Remove(next).(chan struct{}))
			return
		}
	}
	t.free++
}

// awaitTurn follows each read before a caller's first request. It reports whether the bytes are still worth the work.
func (a *accepted) awaitTurn(first, startsTLS bool) bool {
	end := a.port.turns.await(first)
	if end == nil {
		return false
	}
	a.turn.Store(&end)
	return !startsTLS || !a.hasHungUp()
}

func (a *accepted) endTurn() {
	if a.turn.Load() == nil {
		return
	}
	if end := a.turn.Swap(nil); end != nil {
		(*end)()
	}
}
