package mesh

import (
	"net"
	"time"

	"example.com/catena/internal/base/net/transport"
)

// When most of a node's links are late, its packets stand in queues, and fewer would pass sooner.
// So it then works in longer rounds, and acknowledges less often (journal/sparse-streams.md).
const (
	// delayMemory is about the number of ticks over which the delay is averaged. None counts for more than longestDelay.
	delayMemory  = 8
	longestDelay = 25 * time.Millisecond
	// A stream goes one way, so each acknowledgement is a packet. From a delay of fewAcksFrom, readsPerAck share one.
	// On quicker links it would show that a sender whose window a loss has shrunk must wait for it.
	fewAcksFrom = 4 * time.Millisecond
	readsPerAck = 4
)

// delay returns how much longer the link's round trip is than its quickest, if it has been measured lately.
func (q *quality) delay(now time.Duration) (_ time.Duration, ok bool) {
	trip, _, ok := q.read(now)
	q.mu.Lock()
	defer q.mu.Unlock()
	if ok && (q.quickest == 0 || trip < q.quickest) {
		q.quickest = trip
	}
	return trip - q.quickest, ok
}

// followDelay goes by the delay that more than half of the links have, as Quality does.
func (m *Mesh) followDelay() {
	delays, now := make([]time.Duration, 0, 32), m.clock()
	for _, l := range *m.links.Load() {
		if delay, ok := l.quality.delay(now); ok {
			delays = append(delays, delay)
		}
	}
	var usual time.Duration
	if len(delays) >= 2 {
		usual = min(lowerMedian(delays), longestDelay)
	}
	m.delay.Add(int64(usual-m.Delay()) / delayMemory)
}

// Delay returns by how much most links' round trips have lately been longer than their quickest.
func (m *Mesh) Delay() time.Duration { return time.Duration(m.delay.Load()) }

// acks is an incoming stream's part in that.
type acks struct {
	conn net.Conn
	// reads counts those since the links have been late.
	reads int
}

func (a *acks) afterRead(delay time.Duration) {
	if delay < fewAcksFrom {
		if a.reads > 0 {
			a.reads = 0
			transport.Ack(a.conn)
		}
		return
	}
	if a.reads++; a.reads%readsPerAck == 0 {
		transport.Ack(a.conn)
	}
	transport.DelayAck(a.conn)
}
