package datagram

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
)

const (
	// A probe that has no echo is sent again after firstProbeWait, and then at twice the distance each time.
	firstProbeWait = 100 * time.Millisecond
	// A path that loses too much rests for firstRest, and twice as long each time, until it has carried soundAfter answers.
	firstRest   = time.Second
	longestRest = time.Minute
	soundAfter  = 1000
	// Each check that shows a loss adds lossWeight to the trouble, and each answer takes one off. So three losses in
	// a row are too much, and in the long run one call in 200, which keeps losses out of the slowest hundredth.
	// TCP mends them sooner on a busy stream. A socket that overflows in a stall is only one loss.
	lossWeight  = 200
	mostTrouble = 500
	// longestCheck bounds the time between checks. When a report takes longer the calls take the stream, so that datagrams hide no dead one.
	longestCheck = 500 * time.Millisecond
	// So many answers that show a gap bring a check, as three acknowledgements do in TCP. Fewer may only have passed a datagram.
	gapSigns = 3
)

// A parcel that is found missing after this long ends the stream instead. Its calls have most likely been given up,
// and their callers would not expect them to run now. Any that still wait are sent again, as after any such end.
var longestRepair = 2 * time.Second

// Session is the client's end. Any goroutine may call its methods. A nil one takes no frames.
type Session struct {
	end
	udp  *udp
	node address
	// touches is what the owner needs to receive.
	touches [2]prefetch.Extent
	// usable says that the path has carried a probe and its echo, and has not failed since.
	usable bool
	// unchecked says that something may be lost which no check has asked about, and checking that a report has yet to come.
	unchecked, checking bool
	// The last check was made at checkedAt, before the parcel with the serial checked.
	checked   serial
	checkedAt uint32
	// wanted says that frames have been turned away since the last probe, and dormant that the next waits for that.
	wanted, dormant bool
	// putOff says that the last call of Check has left it to the next.
	putOff bool
	// flags are those of the next parcel.
	flags byte
	// gaps counts the answers that have shown one, since the last check and the last answer that showed none.
	gaps uint8
	// trouble weighs the recent losses, and answers counts those that have come since the last rest.
	trouble, answers int
	wary             *wariness
	// overtaken counts the parcels that were all that the last report showed as lost, and whose datagrams have not come since.
	overtaken int
	// It came at overtakenAt, and wasBehind says that datagrams then lay unread.
	overtakenAt uint32
	wasBehind   bool
	// unraced counts the parcels since the last race.
	unraced uint16

	// own is the address that the client believes it has.
	own             address
	sessions        *table[Session]
	prober          *time.Timer
	probeWait, rest time.Duration
}

var (
	errLongLost = errors.New("a datagram was lost long ago")
	started     = time.Now()
)

// millis wraps around.
func millis() uint32 { return uint32(time.Since(started).Milliseconds()) }

func between(from, to uint32) time.Duration { return time.Duration(to-from) * time.Millisecond }

var idleRecords = sync.Pool{New: func() any { return new([maxDatagram]byte) }}

// Send reports whether the session has taken the frames. If not, the stream must. It never blocks.
func (s *Session) Send(frames []byte) bool {
	if s == nil || len(frames) > MaxFrames || !s.path.Sends() {
		return false
	}
	s.mu.Lock()
	s.sealer.prefetch()
	prefetch.WriteSlice(s.outbox.bytes[:min(cap(s.outbox.bytes), len(s.outbox.bytes)+len(frames))])
	prefetch.Write(s.udp)
	now := millis()
	if !s.usable || s.checking && between(s.checkedAt, now) > longestCheck || s.closed {
		s.wantLocked()
		s.mu.Unlock()
		return false
	}
	if !s.outbox.begin(len(frames), 0) {
		// The answers have taken the stream, or one was lost whose call has ended.
		check := s.checkLocked()
		s.mu.Unlock()
		s.send(check)
		return false
	}
	s.outbox.bytes = append(s.outbox.bytes, frames...)
	room := idleRecords.Get().(*[maxDatagram]byte)
	defer idleRecords.Put(room)
	p := s.outbox.end()
	binary.LittleEndian.PutUint32(p.stamp(), now)
	number, record := p.serial(), s.sealer.seal(room[:0], p.content(s.got, s.flags))
	s.unchecked, s.flags = true, 0
	s.raceLocked(number)
	s.mu.Unlock()
	if !s.udp.sendTo(record, &s.node) {
		s.repair(number, s.troubleLocked)
	}
	return true
}

// Check has what was lost in either direction sent again on the stream. Call it again and again while calls are late, with the
// age of the youngest. It does nothing if a check was made in the last two thirds of that, so a slow call brings ever fewer.
func (s *Session) Check(age time.Duration) {
	if s == nil {
		return
	}
	var check []byte
	s.mu.Lock()
	if s.unchecked && !s.checking && !s.closed && between(s.checkedAt, millis()) >= min(age*2/3, longestCheck) {
		// An answer that lies unread shows that this process is late.
		if s.putOff = !s.putOff && s.udp.hasUnread(); !s.putOff {
			check = s.checkLocked()
		}
	}
	s.mu.Unlock()
	s.send(check)
}

// Checking reports whether a check waits for the node's answer on the stream.
func (s *Session) Checking() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checking
}

// HasUnread reports whether datagrams have come for the session's Socket, and only wait for its reader.
func (s *Session) HasUnread() bool { return s != nil && s.udp.hasUnread() }

// checkLocked returns nil while another check is under way.
func (s *Session) checkLocked() []byte {
	if s.checking {
		return nil
	}
	s.unchecked, s.checking, s.gaps, s.checked, s.checkedAt = false, true, 0, s.outbox.next, millis()
	return binary.LittleEndian.AppendUint32(s.got.append([]byte{controlCheck}), uint32(s.outbox.next))
}

// Control takes the body of a frame for ControlShard.
func (s *Session) Control(body []byte) {
	if s == nil {
		return
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	if s.closed {
		return
	}
	err := errMalformed
	switch {
	case len(body) > 1+receiptsSize && body[0] == controlReport:
		err = s.takeReport(receiptsIn(body[1:]), body[1+receiptsSize] != 0, body[2+receiptsSize:])
	case len(body) > 0 && body[0] == controlRepair:
		_, err = s.takeStreamed(body[1:])
	case len(body) == 1 && body[0] == controlMoved:
		s.mu.Lock()
		s.stopLocked(0)
		s.mu.Unlock()
		err = nil
	}
	if err != nil {
		s.owner.Fail(err)
	}
}

func (s *Session) takeReport(node receipts, goesOn bool, parcels []byte) error {
	lostAnswers, err := s.takeStreamed(parcels)
	if err != nil {
		return err
	}
	s.mu.Lock()
	_, err = s.acknowledgeLocked(node.next)
	repair := []byte{controlRepair}
	for p := range s.outbox.all() {
		if p.serial().before(s.checked) && !node.has(p.serial()) && !p.is(streamed) {
			if repair = p.appendStreamed(repair); between(binary.LittleEndian.Uint32(p.stamp()), millis()) > longestRepair {
				err = errLongLost
			}
		}
	}
	if s.overtaken = lostAnswers; len(repair) > 1 {
		s.overtaken = 0
	}
	s.overtakenAt, s.wasBehind = millis(), s.overtaken > 0 && s.udp.hasUnread()
	// A parcel that the node lacks may yet come as a datagram, even before an earlier repair, and be answered so.
	s.unchecked = s.unchecked || goesOn || node.next.before(s.checked)
	// After a failure no check may follow, since the node would then ask for nothing.
	if s.checking = err != nil; lostAnswers > 0 || len(repair) > 1 {
		s.troubleLocked()
	}
	s.mu.Unlock()
	if err == nil && len(repair) > 1 {
		s.owner.SendControl(repair)
	}
	return err
}

// answeredLocked takes a parcel that has come in a datagram. A report that has only passed its datagrams, as in a late process, has shown no loss.
func (s *Session) answeredLocked(isNew bool) {
	less, forgotten := 1, 1
	if !isNew && s.overtaken > 0 && (s.wasBehind || between(s.overtakenAt, millis()) <= headStart) {
		if s.overtaken--; s.overtaken == 0 {
			less, forgotten = lossWeight, waryFor
		}
	}
	s.trouble, s.answers = max(s.trouble-less, 0), min(s.answers+1, soundAfter)
	s.wary.add(-forgotten)
}

func (s *Session) troubleLocked() {
	s.wary.add(waryFor)
	if s.trouble += lossWeight; s.trouble <= mostTrouble || !s.usable {
		return
	}
	if s.answers >= soundAfter {
		s.rest = 0
	}
	s.rest = min(max(2*s.rest, firstRest), longestRest)
	s.stopLocked(s.rest - rand.N(s.rest/2))
}

// stopLocked leaves all frames to the stream, and probes after the wait.
func (s *Session) stopLocked(wait time.Duration) {
	if s.usable {
		s.usable, s.trouble, s.answers, s.probeWait = false, 0, 0, 0
		s.prober.Reset(wait)
	}
}

func (s *Session) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.prober, s.checkedAt = time.AfterFunc(0, s.probe), millis()-uint32(longestCheck.Milliseconds())
}

func (s *Session) wantLocked() {
	if s.wanted = true; s.dormant && !s.closed {
		s.dormant = false
		s.prober.Reset(0)
	}
}

// probe fills a datagram, so that a path for small ones only is never used.
func (s *Session) probe() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.usable {
		return
	}
	// An idle client sends nothing.
	if s.dormant = s.probeWait > 0 && !s.wanted; s.dormant {
		return
	}
	s.wanted = false
	content := make([]byte, maxDatagram-recordOverhead)
	s.own.append(binary.BigEndian.AppendUint64(append(content[:0], kindProbe), s.id))
	if s.path.Sends() {
		s.udp.sendTo(s.sealer.seal(nil, content), &s.node)
	}
	s.probeWait = min(max(2*s.probeWait, firstProbeWait), longestRest)
	s.prober.Reset(s.probeWait)
}

// take accepts a record from anywhere, since another node may have relayed it.
func (s *Session) take(record []byte, from address, now time.Time) {
	s.reading.Lock()
	defer s.reading.Unlock()
	s.opener.prefetch()
	prefetch.Set(s.touches[:]).Read()
	var err error
	switch content := s.open(record); {
	case content == nil:
	case isParcel(content):
		err = s.takeParcel(content, from != s.node, now)
	case content[0] == kindEcho && len(record) == maxDatagram:
		s.takeEcho(content[1:][:cookieSize])
	default:
		err = errMalformed
	}
	if err != nil {
		s.owner.Fail(err)
	}
}

func (s *Session) takeParcel(content []byte, byRelay bool, now time.Time) error {
	number, acknowledged, frames := parcelIn(content)
	s.mu.Lock()
	isNew, err := s.noteLocked(number, frames)
	if err == nil {
		_, err = s.acknowledgeLocked(acknowledged)
	}
	if byRelay {
		s.flags |= afterRelay
	}
	s.answeredLocked(isNew)
	var check []byte
	if isNew && s.showsLossLocked(number, content[0]) {
		check = s.checkLocked()
	}
	s.mu.Unlock()
	s.send(check)
	if isNew && err == nil {
		s.owner.Receive(frames, now)
	}
	return err
}

// showsLossLocked takes a new parcel. Unlike a late answer, a gap cannot come from a node that is slow.
func (s *Session) showsLossLocked(number serial, flags byte) bool {
	switch {
	case s.checking || flags&lacking == 0 && s.got.beyond == 0:
		s.gaps = 0
	case flags&lacking != 0 || flags&inOrder != 0 && s.got.next.before(number):
		s.gaps++
	}
	return s.gaps >= gapSigns
}

func (s *Session) takeEcho(cookie []byte) {
	s.mu.Lock()
	// One that comes late must not end a rest.
	awaited := !s.usable && s.probeWait > 0
	if awaited {
		s.usable, s.dormant = true, false
		s.prober.Stop()
	}
	s.mu.Unlock()
	if awaited {
		s.owner.SendControl(append([]byte{controlProof}, cookie...))
	}
}

// Close follows the stream's end, once. The owner gets no frames afterwards. Receive must not call it.
func (s *Session) Close() {
	if s != nil {
		s.close()
		s.prober.Stop()
		s.sessions.set(s.id, nil)
	}
}
