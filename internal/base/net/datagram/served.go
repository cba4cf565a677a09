package datagram

import (
	"crypto/subtle"
	"encoding/binary"
	"net"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// Gate is the owner of a node's end.
type Gate interface {
	Owner
	// Admits reports whether it takes more frames now. A parcel that it does not comes again on the stream.
	Admits() bool
	// Prefetch asks for the gate's own memory, and PrefetchMore for what else Admits and Receive need.
	Prefetch()
	PrefetchMore()
}

// Served is the node's end of a session. Any goroutine may call its methods. A nil one takes no frames.
//
// It takes datagrams only from the IP address of its stream, which TCP's handshake has proved. To a port of that address it
// sends one echo for each probe, of the same size, and all else only once the client has shown on the stream that it got an echo there.
type Served struct {
	end
	gate Gate
	out  *outlet
	// proved is where answers go. remote and local are the stream's addresses.
	proved        address
	remote, local [16]byte
	// answers says that they go by datagram, since the last calls have come so.
	answers bool
	// due says that the outlet has the session on its list. It then owes what is unsent, and perhaps an echo.
	due, owesEcho bool
	// toldMoved says that controlMoved has been sent since the last proof.
	toldMoved bool
	relay     relayRecord

	// rare has what calls and answers do not need.
	rare *rare
}

type rare struct {
	// candidate is the source of the last probe, and cookie is what its echo carries. direct says that no NAT has changed that address.
	candidate address
	cookie    []byte
	direct    bool
	// inlet has read the last probe, and so reads the parcels.
	inlet *inlet
	// report is nil unless a check awaits it. It then has its parcels, and room for the rest.
	report []byte
}

// Start makes a session from Grant take datagrams. It comes before any other call but Close.
func (s *Served) Start(conn net.Conn, gate Gate) {
	if s == nil {
		return
	}
	s.owner, s.gate, s.path, s.rare = gate, gate, fault.PathOf(conn), new(rare)
	s.remote, s.local = addressFrom(addressOf(conn.RemoteAddr())).ip, addressFrom(addressOf(conn.LocalAddr())).ip
	s.out.hub.sessions.set(s.id, s)
}

// Close follows the stream's end, once. The gate gets no frames afterwards. Receive must not call it.
func (s *Served) Close() {
	if s == nil {
		return
	}
	s.close()
	if s.out.hub.sessions.set(s.id, nil); s.proved != (address{}) {
		s.out.hub.countProved(s.proved.ip, -1)
	}
}

// Prefetch asks for what Send needs.
func (s *Served) Prefetch() {
	if s != nil {
		prefetch.Write(s)
	}
}

// Send reports whether the session has taken a frame, which then leaves in this round. If not, the stream must take it.
func (s *Served) Send(shard cluster.ShardID, body []byte) bool {
	size := transport.FrameSize(body)
	if s == nil || size > MaxFrames || !s.path.Sends() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.answers || s.closed || !s.outbox.reopen(size) && !s.outbox.begin(size, unsent) {
		return false
	}
	s.outbox.bytes = transport.AppendFrame(s.outbox.bytes, shard, body)
	s.outbox.end()
	s.scheduleLocked()
	return true
}

// AnswerOnStream says that calls have come there. Their answers then carry TCP's acknowledgements, and share its packets.
func (s *Served) AnswerOnStream() {
	if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.answers = false
	}
}

func (s *Served) scheduleLocked() {
	if !s.due {
		s.due = true
		s.out.add(s)
	}
}

func (s *Served) prepareToSeal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealer.prefetch()
	prefetch.WriteSlice(s.outbox.bytes[s.outbox.last:])
}

// write adds what is due to the outlet's batch, and reports whether that had room for it all.
func (s *Served) write(o *outlet) (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	done = s.closed || s.sealLocked(o)
	s.due = !done
	return done
}

func (s *Served) sealLocked(o *outlet) (done bool) {
	if s.owesEcho {
		if o.batch.isFull() {
			return false
		}
		content := make([]byte, maxDatagram-recordOverhead)
		content[0], s.owesEcho = kindEcho, false
		copy(content[1:], s.rare.cookie)
		o.seal(s, content, &s.rare.candidate, Ticket{})
	}
	for p := range s.outbox.all() {
		if p.is(unsent) {
			if o.batch.isFull() {
				return false
			}
			p.unset(unsent)
			o.seal(s, p.content(s.got, s.outbox.orderOf(p)), &s.proved, Ticket{s, p.serial()})
		}
	}
	return true
}

// Control takes the body of a frame for ControlShard.
func (s *Served) Control(body []byte) {
	s.reading.Lock()
	defer s.reading.Unlock()
	err := errMalformed
	switch counts := &s.out.hub.Counts; {
	case s.closed:
		return
	case len(body) == 1+receiptsSize+4 && body[0] == controlCheck:
		counts.Checks.Add(1)
		err = s.takeCheck(receiptsIn(body[1:]), serial(binary.LittleEndian.Uint32(body[1+receiptsSize:])))
	case len(body) > 0 && body[0] == controlRepair:
		// The path has lost these calls, and may lose their answers too.
		s.AnswerOnStream()
		var fresh int
		fresh, err = s.takeStreamed(body[1:])
		counts.Repaired.Add(uint64(fresh))
	case len(body) == 1+cookieSize && body[0] == controlProof:
		s.takeProof(body[1:])
		err = nil
	}
	if err != nil {
		s.owner.Fail(err)
	}
}

// takeCheck changes nothing in how answers go. Most checks come when the node is behind, and a stream would cost it twice as much.
func (s *Served) takeCheck(client receipts, next serial) error {
	s.mu.Lock()
	byRelay, err := s.acknowledgeLocked(client.next)
	if err != nil || s.rare.report != nil {
		s.mu.Unlock()
		return errMalformed
	}
	s.relay.arrived(byRelay)
	s.rare.report = s.appendMissingLocked(make([]byte, 2+receiptsSize), client)
	in, lacks := s.rare.inlet, s.got.next.before(next)
	s.mu.Unlock()
	if lacks && in != nil {
		in.reportAfterReading(s)
	} else {
		s.report()
	}
	return nil
}

// appendMissingLocked leaves what has not left yet to a later check.
func (s *Served) appendMissingLocked(b []byte, client receipts) []byte {
	missed := false
	for p := range s.outbox.all() {
		if !client.has(p.serial()) && !p.is(unsent|held|streamed) {
			b, missed = p.appendStreamed(b), missed || p.is(relayed) && !p.is(doubled)
			s.out.hub.Counts.Repaired.Add(1)
		}
	}
	if missed {
		s.relay.missed()
	}
	return b
}

func (s *Served) report() {
	s.mu.Lock()
	report, goesOn := s.rare.report, s.answers
	for p := range s.outbox.all() {
		goesOn = goesOn || !p.is(streamed)
	}
	if s.got.append(append(report[:0], controlReport)); goesOn {
		report[1+receiptsSize] = 1
	}
	s.rare.report = nil
	s.mu.Unlock()
	s.send(report)
}

// takeProof ignores the cookie of an earlier address. The client then hears that it has moved.
func (s *Served) takeProof(cookie []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.rare
	if s.toldMoved = false; subtle.ConstantTimeCompare(cookie, r.cookie) == 0 {
		r.cookie = nil
		return
	}
	if s.proved == (address{}) {
		s.out.hub.countProved(r.candidate.ip, 1)
	}
	s.proved, s.relay.possible = r.candidate, r.direct && s.out.hub.mayRelayTo(&r.candidate)
}

func (s *Served) prepareToTake() {
	if s.reading.TryLock() {
		s.opener.prefetch()
		s.reading.Unlock()
	}
	s.gate.PrefetchMore()
}

// take reports whether a record has passed.
func (s *Served) take(record []byte, from address, in *inlet, now time.Time) bool {
	if from.ip != s.remote || !s.gate.Admits() {
		return false
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	var err error
	switch content := s.open(record); {
	case content == nil:
		return false
	case isParcel(content):
		err = s.takeParcel(content, from, now)
	case content[0] == kindProbe && len(record) == maxDatagram:
		s.takeProbe(idOf(content[1:]), addressIn(content[1+idSize:]), from, in)
	default:
		err = errMalformed
	}
	if err != nil {
		s.owner.Fail(err)
	}
	return err == nil
}

func (s *Served) takeParcel(content []byte, from address, now time.Time) error {
	number, acknowledged, frames := parcelIn(content)
	s.mu.Lock()
	isNew, err := s.noteLocked(number, frames)
	if !isNew {
		s.mu.Unlock()
		return err
	}
	byRelay, err := s.acknowledgeLocked(acknowledged)
	s.relay.arrived(byRelay)
	s.relay.judge(content[0]&afterRelay != 0, &s.outbox)
	s.answers = from == s.proved
	// The proof of a candidate may be on its way.
	moved := from != s.proved && !s.toldMoved && (from != s.rare.candidate || s.rare.cookie == nil)
	s.toldMoved = s.toldMoved || moved
	s.mu.Unlock()
	if moved {
		s.owner.SendControl([]byte{controlMoved})
	}
	if err == nil {
		s.owner.Receive(frames, now)
	}
	return err
}

func (s *Served) takeProbe(id uint64, own, from address, in *inlet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.rare
	if r.inlet = in; from != r.candidate || r.cookie == nil {
		r.candidate, r.cookie = from, randomBytes(cookieSize)
	}
	if s.sealer.to, r.direct = id, own == from; s.path.Sends() {
		s.owesEcho = true
		s.scheduleLocked()
	}
}
