package datagram

import (
	"encoding/binary"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// A node may seal an answer before it is true, and leave it to the node that will know first. That one needs no key. The
// session still owes the answer, and repairs it as any other once it has been released.

const (
	// Each check that finds a relayed answer missing adds missWeight to the doubt, and each that has arrived takes one off.
	missWeight = 20
	mostDoubt  = 30
	// Then none is relayed for firstRelayRest, and twice as long each time. A firewall may let in only what the client has asked for.
	firstRelayRest = 4 * time.Second
	mostRelayRests = 10
)

// relayRecord is how well other nodes reach a client.
type relayRecord struct {
	// possible says that the client's address is the same for all nodes.
	possible bool
	rests    uint8
	doubt    int16
	// arrivals counts those since the last rest, up to soundAfter.
	arrivals int16
	// restsUntil is nil unless it rests.
	restsUntil *time.Time
}

func (r *relayRecord) allows() bool {
	if r.restsUntil != nil && time.Now().After(*r.restsUntil) {
		r.restsUntil = nil
	}
	return r.possible && r.restsUntil == nil
}

func (r *relayRecord) arrived(n int) {
	r.doubt, r.arrivals = max(r.doubt-int16(n), 0), min(r.arrivals+int16(n), soundAfter)
}

func (r *relayRecord) missed(now time.Time) {
	if r.restsUntil != nil {
		return
	}
	if r.doubt += missWeight; r.doubt <= mostDoubt {
		return
	}
	if r.arrivals == soundAfter {
		r.rests = 0
	}
	r.restsUntil = new(now.Add(firstRelayRest << r.rests))
	r.rests, r.doubt, r.arrivals = min(r.rests+1, mostRelayRests), mostDoubt, 0
}

// Ticket names a frame that has been entrusted. One of its methods must be called, once. The zero value names none.
type Ticket struct {
	session *Served
	serial  serial
}

// IsZero reports whether it names none.
func (t Ticket) IsZero() bool { return t.session == nil }

// Entrust is Send for a frame that may not arrive yet. It appends what Hub.Relay takes on any node. If it cannot, the ticket is zero.
func (s *Served) Entrust(b []byte, shard cluster.ShardID, body []byte) ([]byte, Ticket) {
	size := transport.FrameSize(body)
	if s == nil || size > MaxFrames {
		return b, Ticket{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealer.prefetch()
	if !s.answers || s.closed || !s.relay.allows() || !s.outbox.begin(size, held|relayed) {
		return b, Ticket{}
	}
	s.outbox.bytes = transport.AppendFrame(s.outbox.bytes, shard, body)
	p := s.outbox.end()
	b = s.proved.append(binary.LittleEndian.AppendUint16(b, uint16(recordOverhead+parcelHeader+size)))
	return s.sealer.seal(b, p.content(s.got)), Ticket{s, p.serial()}
}

// Release says that the frame may arrive, and that the other node has sent it.
func (t Ticket) Release() { t.settle(0) }

// Reclaim says that it may arrive, and that this node is to send it. The client gets it only once.
func (t Ticket) Reclaim() { t.settle(reclaimed | unsent) }

// Void says that this node is never to send it.
func (t Ticket) Void() { t.settle(void | wanted) }

func (t Ticket) settle(outcome state) {
	s, byStream := t.session, false
	s.mu.Lock()
	if p := s.outbox.stateOf(t.serial); p != nil {
		p.unset(held)
		p.set(outcome)
		if byStream = p.is(wanted) || p.is(unsent) && !s.path.Sends(); byStream {
			p.unset(unsent)
		} else if p.is(unsent) {
			s.scheduleLocked()
		}
	}
	s.mu.Unlock()
	if byStream {
		s.repair(t.serial, nil)
	}
}
