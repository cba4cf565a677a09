package membership

import (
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

func (s *service) arrive(from *stream, up *feed.Up) {
	select {
	case s.arrivals <- arrival{from, up, s.now()}:
	case <-s.stopped:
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
	} else {
		a.from.heardAt = time.Now()
		s.receiveLocked(a.at, a.from, a.up)
	}
}
