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
	// A firewall may let in only what its client has asked for. So at first the session's node sends its own copy of a
	// relayed answer too, until the client has said of so many in a row that they came from elsewhere.
	trials = 3
	// Afterwards each check that finds a relayed answer missing adds missWeight to the doubt, and each that has arrived takes one off.
	missWeight = 20
	mostDoubt  = 30
	// After a failure none is relayed for firstRelayRest, and twice as long each time. Then the trials begin again.
	firstRelayRest = time.Second
	mostRelayRests = 10
)

// relayRecord is how well other nodes reach a client.
type relayRecord struct {
	// possible says that the client's address is the same for all nodes.
	possible bool
	// passed counts the trials. trying says that the parcel with the serial trial is one, and has no verdict yet.
	trying        bool
	passed, rests uint8
	trial         serial
	// arrivals counts the answers since the last rest, up to soundAfter.
	doubt, arrivals int16
	// restsUntil is nil unless it rests.
	restsUntil *time.Time
}

func (r *relayRecord) allows() bool {
	if r.restsUntil != nil && time.Now().After(*r.restsUntil) {
		r.restsUntil = nil
	}
	return r.possible && !r.trying && r.restsUntil == nil
}

// entrusted notes a parcel that it has allowed.
func (r *relayRecord) entrusted(p parcel) {
	if r.passed < trials {
		r.trying, r.trial = true, p.serial()
		p.set(doubled)
	}
}

// judge takes what a client's parcel says of other nodes, once the outbox has its acknowledgement.
func (r *relayRecord) judge(heardOthers bool, o *outbox) {
	switch {
	case !r.trying:
	case heardOthers:
		r.trying, r.passed = false, r.passed+1
	case o.stateOf(r.trial) == nil:
		r.rest()
	}
}

func (r *relayRecord) arrived(n int) {
	r.doubt, r.arrivals = max(r.doubt-int16(n), 0), min(r.arrivals+int16(n), soundAfter)
}

func (r *relayRecord) missed() {
	if r.passed < trials {
		return
	}
	if r.doubt += missWeight; r.doubt > mostDoubt {
		r.rest()
	}
}

func (r *relayRecord) rest() {
	if r.arrivals == soundAfter {
		r.rests = 0
	}
	*r = relayRecord{possible: r.possible, rests: min(r.rests+1, mostRelayRests), restsUntil: new(time.Now().Add(firstRelayRest << r.rests))}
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
	s.relay.entrusted(p)
	b = s.proved.append(binary.LittleEndian.AppendUint16(b, uint16(recordOverhead+parcelHeader+size)))
	return s.sealer.seal(b, p.content(s.got, s.outbox.orderOf(p))), Ticket{s, p.serial()}
}

// Release says that the frame may arrive, and that the other node has sent it.
func (t Ticket) Release() { t.settle(0) }

// Reclaim says that it may arrive, and that this node is to send it. The client gets it only once.
func (t Ticket) Reclaim() { t.settle(doubled) }

// Void says that this node is never to send it.
func (t Ticket) Void() { t.settle(void) }

func (t Ticket) settle(outcome state) {
	s, byStream := t.session, false
	s.mu.Lock()
	if p := s.outbox.stateOf(t.serial); p != nil {
		p.unset(held)
		if p.set(outcome); p.is(doubled) {
			p.set(unsent)
		}
		if byStream = p.is(void) || p.is(unsent) && !s.path.Sends(); byStream {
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
