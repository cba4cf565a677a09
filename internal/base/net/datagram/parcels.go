package datagram

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
)

// A record's content starts with its kind.
const (
	// A parcel goes on with its serial, the serial below which its sender has all of the other direction, and its frames.
	kindParcel = iota + 1
	// A probe goes on with the client's ID for the session, and its own address. The echo goes on with a cookie. Both fill a datagram.
	kindProbe
	kindEcho
)

const (
	parcelHeader = 1 + 4 + 4
	// A sender has at most so many parcels, and so many of their bytes, that are not acknowledged. More frames take the stream.
	mostKept      = 64
	mostKeptBytes = 16 << 10
	// An outbox has up to so many bytes for good, as part of what a connection costs.
	ownBytes = 2 << 10
)

// serial numbers the parcels of one direction, and wraps around.
type serial uint32

func (s serial) before(t serial) bool { return int32(s-t) < 0 }

// receipts says which parcels have come: all before next, and next+i for each bit i of beyond.
type receipts struct {
	next   serial
	beyond uint64
}

func (r receipts) has(s serial) bool { return s.before(r.next) || r.beyond&(1<<(s-r.next)) != 0 }

// allows reports whether a sender that keeps to mostKept can have sent the parcel.
func (r receipts) allows(s serial) bool { return s.before(r.next + mostKept) }

// add takes a parcel that r allows and does not have.
func (r *receipts) add(s serial) {
	r.beyond |= 1 << (s - r.next)
	run := bits.TrailingZeros64(^r.beyond)
	r.next, r.beyond = r.next+serial(run), r.beyond>>run
}

// parcel is one in an outbox: two bytes of length, its state, and the content of its records.
type parcel []byte

const keptHeader = 3

// The bits of a parcel's state.
const (
	// unsent waits for the node's round to end. More frames may join it.
	unsent = 1 << iota
	// held must not leave this node yet, though another may send it.
	held
	// wanted is held, and a check has shown that the client lacks it.
	wanted
	// relayed was left to another node.
	relayed
	// streamed has gone on the stream, and so cannot be lost.
	streamed
	// void goes without its frames.
	void
)

func (p parcel) is(state byte) bool { return p[2]&state != 0 }
func (p parcel) set(state byte)     { p[2] |= state }
func (p parcel) unset(state byte)   { p[2] &^= state }
func (p parcel) serial() serial     { return serial(binary.LittleEndian.Uint32(p[keptHeader+1:])) }

func (p parcel) frames() []byte {
	if p.is(void) {
		return nil
	}
	return p[keptHeader+parcelHeader:]
}

func (p parcel) content(got receipts) []byte {
	binary.LittleEndian.PutUint32(p[keptHeader+5:], uint32(got.next))
	return p[keptHeader:]
}

// outbox keeps the parcels from first up to next, one after the other.
type outbox struct {
	bytes       []byte
	first, next serial
	// last is where the newest begins.
	last int
	// borrowed is the buffer of bytes while they are more than ownBytes. lease, which may be nil, holds it.
	borrowed *buffer.Buffer
	account  *ledger.Account
	lease    *ledger.Lease
}

func (o *outbox) count() int { return int(o.next - o.first) }

func (o *outbox) at(start int) parcel {
	return o.bytes[start : start+int(binary.LittleEndian.Uint16(o.bytes[start:]))]
}

func (o *outbox) all() iter.Seq[parcel] {
	return func(yield func(parcel) bool) {
		for start := 0; start < len(o.bytes) && yield(o.at(start)); {
			start += len(o.at(start))
		}
	}
}

// find returns nil for a parcel that has been acknowledged.
func (o *outbox) find(s serial) parcel {
	for p := range o.all() {
		if p.serial() == s {
			return p
		}
	}
	return nil
}

// begin adds a parcel with no frames, if there is room for so many bytes of them. The caller appends those to bytes, and calls end.
func (o *outbox) begin(frames int, state byte) bool {
	if frames > MaxFrames || o.count() == mostKept || !o.makeRoom(keptHeader+parcelHeader+frames) {
		return false
	}
	o.last = len(o.bytes)
	o.bytes = append(binary.LittleEndian.AppendUint32(append(o.bytes, 0, 0, state, kindParcel), uint32(o.next)), 0, 0, 0, 0)
	o.next++
	return true
}

// reopen is begin for the newest parcel, if that is unsent.
func (o *outbox) reopen(frames int) bool {
	return len(o.bytes) > 0 && o.at(o.last)[2] == unsent && len(o.at(o.last).frames())+frames <= MaxFrames && o.makeRoom(frames)
}

func (o *outbox) end() parcel {
	binary.LittleEndian.PutUint16(o.bytes[o.last:], uint16(len(o.bytes)-o.last))
	return o.bytes[o.last:]
}

func (o *outbox) makeRoom(more int) bool {
	switch need := len(o.bytes) + more; {
	case need > mostKeptBytes:
		return false
	case need <= cap(o.bytes):
	case need <= ownBytes:
		o.bytes = append(make([]byte, 0, max(256, 1<<bits.Len(uint(need-1)))), o.bytes...)
	case o.reserve():
		room, borrowed := buffer.New(mostKeptBytes)
		o.bytes, o.borrowed = append(room, o.bytes...), borrowed
	default:
		return false
	}
	return true
}

// reserve leaves most of the account to others, since a client that falls idle acknowledges nothing.
func (o *outbox) reserve() bool {
	if o.account == nil {
		return true
	}
	if o.lease == nil {
		o.lease = new(o.account.Lease())
	}
	return o.account.Free() > 4*o.account.Reserved() && o.lease.Fit(mostKeptBytes)
}

// acknowledge drops the parcels before next, which is not after o.next. It counts those that came by another node.
func (o *outbox) acknowledge(next serial) (byRelay int) {
	if !o.first.before(next) {
		return 0
	}
	start := 0
	for ; o.first != next; o.first++ {
		p := o.at(start)
		if start += len(p); p.is(relayed) && !p.is(streamed) {
			byRelay++
		}
	}
	if o.bytes, o.last = o.bytes[:copy(o.bytes, o.bytes[start:])], o.last-start; len(o.bytes) == 0 {
		o.clear()
	}
	return byRelay
}

func (o *outbox) clear() {
	if o.bytes, o.first, o.last = o.bytes[:0], o.next, 0; o.borrowed != nil {
		o.borrowed.Release()
		o.lease.Release()
		o.bytes, o.borrowed = nil, nil
	}
}
