package mesh

import (
	"cmp"
	"encoding/binary"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// A link's two ends measure it with echoes. An echo is sent in the link's own tick, so on an idle link it shares
// the beat's packet. It has the sender's clock, and the receiver's last one moved on by the time for which the
// sender kept it. What that is behind the receiver's clock is a round trip, whenever the echo was sent.

const (
	// echoShard marks a frame as an echo.
	echoShard cluster.ShardID = math.MaxUint32
	// lossMemory is how many earlier packets count in a link's loss. With fewer, one lost packet would be a high rate.
	lossMemory = 200
	// An echo describes its link for this long: over two rounds, but too briefly for one late echo to pass for a lasting condition.
	echoLasts = 400 * time.Millisecond
	// witnesses is how many links a node on trial goes on measuring.
	witnesses = 5
)

// echo is a frame's body. Runs may follow it; see hearsay.go.
type echo struct {
	Clock, Returned time.Duration
	// Loss is the share of the sender's packets that were lost.
	Loss float32
	// Answer asks for an echo, from a peer that may be no neighbour.
	Answer bool
	// Unheard is for how many ticks the sender has had no byte from the receiver.
	Unheard uint16
	// Trouble is zero while the service hears the sender.
	Trouble cluster.Trouble
}

// quality is what is known of a link's speed.
type quality struct {
	mu sync.Mutex
	// last is the peer's latest echo, which came at heardAt. Times are on the mesh's clock.
	last          echo
	heardAt, trip time.Duration
	// quickest is the shortest trip on the present stream.
	quickest time.Duration

	// conn is the outgoing stream, and counted what it had sent at the last echo.
	conn       net.Conn
	counted    transport.Packets
	sent, lost float64
	// broken is set by a silence. What TCP resends during one is no lasting loss.
	broken bool
}

func (m *Mesh) clock() time.Duration { return time.Since(m.began) }

func (q *quality) setStream(conn net.Conn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.conn, q.counted, q.quickest = conn, transport.Packets{}, 0
}

func (q *quality) lossLocked() float64 { return max(q.lost, 0) / max(q.sent, lossMemory) }

// next returns the echo to send now, if there is a stream, and one is scheduled or the link owes an answer.
func (q *quality) next(now time.Duration, scheduled bool) (e echo, due bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.conn == nil || !scheduled && !q.last.Answer {
		return e, false
	}
	packets, kept := transport.CountPackets(q.conn), lossMemory/max(q.sent, lossMemory)
	q.sent = q.sent*kept + float64(max(packets.Sent-q.counted.Sent, 0))
	q.lost = q.lost*kept + float64(packets.Lost-q.counted.Lost)
	if q.broken || now-q.heardAt >= echoLasts {
		q.sent, q.lost = 0, 0
	}
	q.counted, q.last.Answer, q.broken = packets, false, false
	e = echo{Clock: now, Loss: float32(q.lossLocked())}
	if q.heardAt > 0 {
		e.Returned = q.last.Clock + now - q.heardAt
	}
	return e, true
}

func (q *quality) hear(now time.Duration, e echo) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.broken = q.broken || now-q.heardAt >= echoLasts
	if q.last, q.heardAt, q.trip = e, now, 0; e.Returned > 0 {
		q.trip = max(now-e.Returned, 1)
	}
}

// read returns the round trip and the loss in the worse direction, if they have been measured lately.
func (q *quality) read(now time.Duration) (trip time.Duration, loss float64, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.trip, max(q.lossLocked(), float64(q.last.Loss)), q.trip > 0 && now-q.heardAt < echoLasts
}

func (l *link) sendEcho() {
	watched := l.mesh.ticks < l.watchedTill || l.checked() || l.way.asks()
	scheduled := l.witness || watched || l.neighbour && (l.mesh.ticks+l.phase)%l.mesh.round == 0
	if e, due := l.quality.next(l.mesh.clock(), scheduled); due {
		e.Answer, e.Unheard, e.Trouble = l.witness || watched, uint16(l.way.unheard), l.mesh.trouble
		l.sender.SendLater(echoShard, func(b []byte) []byte {
			b, _ = binary.Append(b, binary.LittleEndian, e) // it fails only for a type of no fixed size
			return appendRuns(b, l.mesh.untold)
		})
	}
}

func (m *Mesh) hearEcho(from cluster.Peer, body []byte) {
	var e echo
	size, err := binary.Decode(body, binary.LittleEndian, &e)
	if err != nil {
		return
	}
	if l := (*m.links.Load())[from]; l != nil || e.Answer {
		l = m.link(from)
		l.heard.Store(true)
		l.way.echo.Store(&heardEcho{e, decodeRuns(body[size:])})
		l.quality.hear(m.clock(), e)
	}
}

// SetOnTrial has some links measured in every tick, also after their peers have ceased to be neighbours.
// A node that has lost its chains for being slow could not otherwise show that it is well.
func (m *Mesh) SetOnTrial(onTrial bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if onTrial == m.onTrial {
		return
	}
	m.onTrial = onTrial
	chosen := 0
	for _, l := range *m.links.Load() {
		if l.witness = onTrial && l.streaming.Load() && chosen < witnesses; l.witness {
			chosen++
		}
	}
}

// Quality returns a round trip and a loss that more than half of the links have or exceed. So a bad
// peer, which has one of them, does not make this node look bad. One link alone says nothing of either end.
func (m *Mesh) Quality() (trip time.Duration, loss float64, ok bool) {
	var trips []time.Duration
	var losses []float64
	for _, l := range *m.links.Load() {
		if trip, loss, ok := l.quality.read(m.clock()); ok {
			trips, losses = append(trips, trip), append(losses, loss)
		}
	}
	if len(trips) < 2 {
		return 0, 0, false
	}
	return lowerMedian(trips), lowerMedian(losses), true
}

// lowerMedian sorts the readings, and returns the one that more than half of them reach.
func lowerMedian[T cmp.Ordered](readings []T) T {
	slices.Sort(readings)
	return readings[(len(readings)-1)/2]
}

// Slowest returns the link with the longest round trip, and the next longest, if two have been measured lately.
func (m *Mesh) Slowest() (peer cluster.Peer, trip, next time.Duration, ok bool) {
	for p, l := range *m.links.Load() {
		if t, _, known := l.quality.read(m.clock()); known && t > trip {
			peer, trip, next = p, t, trip
		} else if known {
			next = max(next, t)
		}
	}
	return peer, trip, next, next > 0
}

// Watch has a link measured for some seconds more, also if its peer ceases to be a
// neighbour. Two nodes that were parted for a slow link could not otherwise tell when it is well.
func (m *Mesh) Watch(peer cluster.Peer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := (*m.links.Load())[peer]; l != nil {
		l.watchedTill = m.ticks + unusedTicks
	}
}
