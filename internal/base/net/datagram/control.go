package datagram

import (
	"encoding/binary"
	"time"
)

// The body of a control frame starts with its kind.
const (
	// A check has the client's receipts, and the serial of its next parcel. The node answers with a report.
	controlCheck = iota + 1
	// A report has the node's receipts, a byte that is 1 if further answers may come by datagram, and the parcels that the client lacks.
	// The client answers with a repair, if the node lacks any.
	controlReport
	// A repair has parcels, each with its serial and its length.
	controlRepair
	// A proof has the cookie of an echo, which shows that the client gets what is sent to that address.
	controlProof
	// controlMoved tells the client that its datagrams come from an address that it has not proved.
	controlMoved
)

const (
	receiptsSize = 4 + 8
	cookieSize   = 16
)

func (r receipts) append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b, uint32(r.next)), r.beyond)
}

func receiptsIn(b []byte) receipts {
	return receipts{serial(binary.LittleEndian.Uint32(b)), binary.LittleEndian.Uint64(b[4:])}
}

// appendStreamed appends the parcel for a report or a repair.
func (p parcel) appendStreamed(b []byte) []byte {
	p.set(streamed)
	p.unset(unsent)
	b = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(b, uint32(p.serial())), uint16(len(p.frames())))
	return append(b, p.frames()...)
}

// takeStreamed hands on the parcels of a report or a repair that are new, and counts them. It needs e.reading.
func (e *end) takeStreamed(b []byte) (fresh int, _ error) {
	const head = 4 + 2
	if len(b) > mostKeptBytes {
		return 0, errMalformed
	}
	for len(b) > 0 {
		if len(b) < head {
			return 0, errMalformed
		}
		s, size := serial(binary.LittleEndian.Uint32(b)), head+int(binary.LittleEndian.Uint16(b[4:]))
		if size > min(len(b), head+MaxFrames) {
			return 0, errMalformed
		}
		frames := b[head:size:size]
		e.mu.Lock()
		isNew, err := e.noteLocked(s, frames)
		e.mu.Unlock()
		if b = b[size:]; err != nil {
			return 0, err
		}
		if isNew && len(frames) > 0 {
			fresh++
			e.owner.Receive(frames, time.Now())
		}
	}
	return fresh, nil
}

// repair sends a parcel on the stream, unless the other side has it or will. noteLocked may be nil, and is called if it does.
func (e *end) repair(s serial, noteLocked func()) {
	var repair []byte
	e.mu.Lock()
	if p, kept := e.outbox.find(s); kept && !p.is(streamed) {
		if repair = p.appendStreamed([]byte{controlRepair}); noteLocked != nil {
			noteLocked()
		}
	}
	e.mu.Unlock()
	e.send(repair)
}

// send takes the body of a control frame, or nil. Its caller does not hold e.mu.
func (e *end) send(control []byte) {
	if control != nil {
		e.owner.SendControl(control)
	}
}
