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

// The upper bits of a parcel's first byte are flags.
const (
	// afterRelay says that the client has had a record from another node since its last parcel.
	afterRelay = 0x10 << iota
	// lacking says that the sender has a parcel, and not an earlier one.
	lacking
	// inOrder says that all of the node's earlier parcels have left in datagrams, or been acknowledged.
	inOrder
)

func isParcel(content []byte) bool { return content[0]&0x0f == kindParcel }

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

// state is that of a parcel in an outbox.
type state byte

const (
	// unsent waits for the node's round to end. More frames may join it.
	unsent state = 1 << iota
	// held must not leave this node yet, though another may send it.
	held
	// relayed was left to another node.
	relayed
	// doubled was, and is sent by this one too. No frame may join it, since the client may have it already.
	doubled
	// streamed has gone on the stream, and so cannot be lost.
	streamed
	// void goes without its frames.
	void
)

func (s *state) is(some state) bool { return *s&some != 0 }
func (s *state) set(some state)     { *s |= some }
func (s *state) unset(some state)   { *s &^= some }

// parcel is one in an outbox.
type parcel struct {
	*state
	// kept is two bytes of length, four for the owner's note of the time, and the content of the parcel's records.
	kept []byte
}

const keptHeader = 2 + 4

func (p parcel) serial() serial { return serial(binary.LittleEndian.Uint32(p.kept[keptHeader+1:])) }
func (p parcel) stamp() []byte  { return p.kept[2:keptHeader] }

func (p parcel) frames() []byte {
	if p.is(void) {
		return nil
	}
	return p.kept[keptHeader+parcelHeader:]
}

func (p parcel) content(got receipts, flags byte) []byte {
	if got.beyond != 0 {
		flags |= lacking
	}
	p.kept[keptHeader] = kindParcel | flags
	binary.LittleEndian.PutUint32(p.kept[keptHeader+5:], uint32(got.next))
	return p.kept[keptHeader:]
}

// outbox keeps the parcels from first up to next, one after the other.
type outbox struct {
	bytes       []byte
	first, next serial
	// last is where the newest begins.
	last int
	// states lie apart, so that most acknowledgements and releases need not fetch the bytes.
	states [mostKept]state
	// borrowed is the buffer of bytes while they are more than ownBytes. lease, which may be nil, holds it.
	borrowed *buffer.Buffer
	account  *ledger.Account
	lease    *ledger.Lease
}

func (o *outbox) count() int { return int(o.next - o.first) }

// stateOf returns nil for a parcel that has been acknowledged.
func (o *outbox) stateOf(s serial) *state {
	if s-o.first >= o.next-o.first {
		return nil
	}
	return &o.states[s%mostKept]
}

// orderOf returns inOrder or no flag.
func (o *outbox) orderOf(p parcel) byte {
	for s, end := o.first, p.serial(); s != end; s++ {
		if o.states[s%mostKept].is(unsent | held | streamed) {
			return 0
		}
	}
	return inOrder
}

func (o *outbox) sizeAt(start int) int { return int(binary.LittleEndian.Uint16(o.bytes[start:])) }

func (o *outbox) all() iter.Seq[parcel] {
	return func(yield func(parcel) bool) {
		for start, s := 0, o.first; s != o.next && yield(parcel{o.stateOf(s), o.bytes[start : start+o.sizeAt(start)]}); s++ {
			start += o.sizeAt(start)
		}
	}
}

func (o *outbox) find(s serial) (_ parcel, kept bool) {
	for p := range o.all() {
		if p.serial() == s {
			return p, true
		}
	}
	return parcel{}, false
}

// begin adds a parcel with no frames, if there is room for so many bytes of them. The caller appends those to bytes, and calls end.
func (o *outbox) begin(frames int, first state) bool {
	if frames > MaxFrames || o.count() == mostKept || !o.makeRoom(keptHeader+parcelHeader+frames) {
		return false
	}
	o.last, o.states[o.next%mostKept] = len(o.bytes), first
	o.bytes = append(binary.LittleEndian.AppendUint32(append(o.bytes, 0, 0, 0, 0, 0, 0, kindParcel), uint32(o.next)), 0, 0, 0, 0)
	o.next++
	return true
}

// reopen is begin for the newest parcel, if that is unsent and nothing else.
func (o *outbox) reopen(frames int) bool {
	return o.count() > 0 && *o.stateOf(o.next - 1) == unsent &&
		len(o.bytes)-o.last+frames <= keptHeader+parcelHeader+MaxFrames && o.makeRoom(frames)
}

func (o *outbox) end() parcel {
	binary.LittleEndian.PutUint16(o.bytes[o.last:], uint16(len(o.bytes)-o.last))
	return parcel{o.stateOf(o.next - 1), o.bytes[o.last:]}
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
	for s := o.first; s != next; s++ {
		if *o.stateOf(s)&(relayed|doubled|streamed) == relayed {
			byRelay++
		}
	}
	if next == o.next {
		o.clear()
		return byRelay
	}
	start := 0
	for ; o.first != next; o.first++ {
		start += o.sizeAt(start)
	}
	o.bytes, o.last = o.bytes[:copy(o.bytes, o.bytes[start:])], o.last-start
	return byRelay
}

func (o *outbox) clear() {
	if o.bytes, o.first, o.last = o.bytes[:0], o.next, 0; o.borrowed != nil {
		o.borrowed.Release()
		o.lease.Release()
		o.bytes, o.borrowed = nil, nil
	}
}
