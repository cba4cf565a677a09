package mesh

import (
	"net"
	"time"

	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/net/transport"
)

// A stream goes one way, so each of TCP's acknowledgements is a packet, which costs two thirds as much as the write that it answers.
// While the node's rounds have a clock, TCP is told to wait with them. It then answers every second packet (journal/cost-of-saves.md).
const (
	// A stream that falls silent is acknowledged in the first round after this long. TCP would take
	// 20 ms or more, which the sender would count into its time-outs, or spend waiting for its window.
	ackSilence = 1500 * time.Microsecond
	// From a delay of fewAcksFrom such a wait costs less than a packet, and only every readsPerAck-th read ends it.
	fewAcksFrom = 4 * time.Millisecond
	readsPerAck = 4
)

// acks has the incoming streams that the next round must look at.
type acks struct {
	// nextRound has sweep called then, and is false if no clock is to begin one.
	nextRound func() bool

	mu spin.Mutex
	// watched is empty unless a sweep is to come. swept is the sweep's own.
	watched, swept []*ackedStream
}

// ackedStream is an incoming stream.
type ackedStream struct {
	conn net.Conn

	mu spin.Mutex
	// holds says that TCP has been told to keep acknowledgements back.
	holds  bool
	readAt time.Time
	// lateReads counts those while the links were late.
	lateReads int
	// watched says that a sweep will come to it.
	watched bool
}

func (a *acks) afterRead(s *ackedStream, now time.Time, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch s.readAt = now; {
	case delay >= fewAcksFrom:
		if s.lateReads++; s.lateReads%readsPerAck == 0 {
			s.release()
		}
		// TCP may have ended the holding itself.
		s.hold()
	case !a.watch(s):
		s.release()
	case !s.holds:
		s.hold()
	}
}

// watch reports whether a sweep will come to s, which is locked.
func (a *acks) watch(s *ackedStream) bool {
	if !s.watched {
		a.mu.Lock()
		defer a.mu.Unlock()
		if s.watched = len(a.watched) > 0 || a.nextRound(); s.watched {
			a.watched = append(a.watched, s)
		}
	}
	return s.watched
}

// sweep acknowledges the streams that have fallen silent, or all once the clock has stopped.
func (a *acks) sweep(now time.Time) {
	a.mu.Lock()
	a.swept, a.watched = a.watched, a.swept[:0]
	a.mu.Unlock()
	for _, s := range a.swept {
		s.mu.Lock()
		if s.watched = false; !s.holds || now.Sub(s.readAt) >= ackSilence || !a.watch(s) {
			s.release()
		}
		s.mu.Unlock()
	}
	clear(a.swept)
}

func (s *ackedStream) hold() {
	s.holds = true
	transport.DelayAck(s.conn)
}

// release sends an acknowledgement that waits, and has TCP send the next ones at once.
func (s *ackedStream) release() {
	if s.holds {
		s.holds = false
		transport.Ack(s.conn)
	}
}
