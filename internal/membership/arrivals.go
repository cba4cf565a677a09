package membership

import (
	"cmp"
	"time"

	"example.com/catena/internal/membership/feed"
)

// The streams' readers only queue what they get, with its time, and the planner's goroutine takes it in
// batches. So a long decision makes no node look late, and no queue of thousands forms at the mutex.

// maxArrivals is over a second of heartbeats. Beyond it the readers wait.
const maxArrivals = 4096

type arrival struct {
	from *stream
	// up is nil if the stream has ended.
	up *feed.Up
	at time.Duration
}

func (a arrival) isHello() bool { return a.up != nil && a.up.Hello != nil }

// arrive returns from a hello only once that has been taken, so that nothing which follows passes one that is held.
func (s *service) arrive(from *stream, up *feed.Up) {
	a := arrival{from, up, s.now()}
	select {
	case s.arrivals <- a:
	case <-s.stopped:
	}
	if a.isHello() {
		select {
		case <-from.greeted:
		case <-s.stopped:
		}
	}
}

// takeArrivalsLocked takes those that are waiting now.
func (s *service) takeArrivalsLocked() {
	for range len(s.arrivals) {
		s.takeLocked(<-s.arrivals)
	}
}

func (s *service) takeLocked(a arrival) {
	if a.up == nil {
		s.removeLocked(a.at, a.from)
		return
	}
	if a.from.heardAt, a.from.node = time.Now(), cmp.Or(a.up.Node, a.from.node); a.isHello() {
		a.from.node = a.up.Hello.Registration.Node
	}
	// A node that knows more than the leader halts the service. A follower may have applied
	// the change in flight already, and given it to the node, so a hello is judged only after it.
	if a.isHello() && s.inFlight {
		s.held = append(s.held, a)
		return
	}
	if s.receiveLocked(a.at, a.from, a.up); a.isHello() {
		a.from.greeted.Raise()
	}
}

// takeHeld must follow the end of a change, before the next is decided.
func (s *service) takeHeld() {
	if len(s.held) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.held {
		a.at = s.now()
		s.takeLocked(a)
	}
	s.held = nil
}
