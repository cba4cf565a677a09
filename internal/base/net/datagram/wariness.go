package datagram

import (
	"sync/atomic"
	"time"
)

// A check costs more than a call, and a node's stall makes the calls of all clients late at once. So
// a client is quick to check only while it has reason to expect a loss (journal/calls-in-datagrams.md).
const (
	// troubledCheckAfter follows a loss on the same path. On a busy stream TCP finds one as soon, by the packets behind it.
	troubledCheckAfter = time.Millisecond
	// waryCheckAfter is as long as TCP waits on a sparse stream.
	waryCheckAfter = 20 * time.Millisecond
	// soundCheckAfter outlasts most stalls.
	soundCheckAfter = 100 * time.Millisecond
	// waryFor is the answers for which a client is wary, at its start and after a loss.
	waryFor = 500
)

// wariness is for how many more answers a Socket is wary. An update that is lost in a race does no harm.
type wariness struct{ answers atomic.Int32 }

// add leaves room to take back a loss that was none.
func (w *wariness) add(answers int) {
	was := w.answers.Load()
	if now := min(max(was+int32(answers), 0), 2*waryFor); now != was {
		w.answers.Store(now)
	}
}

// CheckAfter is the least time for which a call should be unanswered before Check.
func (s *Session) CheckAfter() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.trouble > 0:
		return troubledCheckAfter
	case s.wary.answers.Load() > 0:
		return waryCheckAfter
	}
	return soundCheckAfter
}
