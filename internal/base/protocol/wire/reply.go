package wire

import "encoding/binary"

// Status is the type of an outcome. The numbers are stored with request IDs.
type Status byte

// The statuses. A read that succeeds is Applied.
const (
	Applied Status = iota + 1
	Refused
	Conflict
	Invalid
	Retryable // nothing happened
	Unknown   // send the same ID again
	TooOld
)

// Reason refines a status. The numbers are stored with request IDs.
type Reason byte

// Why a request was refused, or a guard failed.
const (
	ReasonNone Reason = iota
	ReasonMissing
	ReasonExists
	ReasonVersionDiffers
	ReasonValueDiffers
	ReasonBelowFloor
	ReasonAboveCeiling
	ReasonOverflow
	ReasonWrongKind
	ReasonRangeChanged
	ReasonCancelled // by Resolve
	ReasonNoOutcome // what a peek has found, as a conflict
)

// Why a request was invalid.
const (
	ReasonBadRequest Reason = iota + 32
	ReasonIDReused          // the ID is known, with another body
	ReasonClockAhead        // the expiring ID is from the head's future
	ReasonRewound           // a consumer of the change feed has seen a lost history
	ReasonNoFeed            // the change feed is off
)

// Why a request may be retried.
const (
	ReasonWrongNode   Reason = iota + 64 // the node does not have that role; fetch the map
	ReasonOverloaded                     // back off
	ReasonDeadline                       // the request's time ran out while it was queued
	ReasonDiskFull                       // a member of the chain has no room; the message names it
	ReasonFrozen                         // an operator has stopped all writes
	ReasonNotRestored                    // the shard serves no call until a restore has finished, or has ceded to a standby
	ReasonMoved                          // the shard does not own the partition; see AppendMoved
	ReasonLongAnswer                     // the read needs another connection; see AskForShortAnswers
	ReasonHeld                           // a commit over several partitions holds what the read names; see Queue
)

// Lasts reports whether a retryable outcome waits for an operator, so that the client should end the call.
func (r Reason) Lasts() bool {
	return r == ReasonDiskFull || r == ReasonFrozen || r == ReasonNotRestored
}

// Version is a commit's number within its shard, and so the version of each
// key that it wrote. Zero is the version of a missing key.
type Version uint64

// Outcome starts every reply. If it is applied, one result for each query follows.
type Outcome struct {
	Status Status
	// Replay is set if the outcome was recorded by an earlier request.
	Replay bool

	// Version is set when applied. For a read it is the newest commit in the snapshot.
	Version Version
	// Counters has the new value for each add and set-counter, in order, when applied.
	Counters []int64
	// Got is those results, encoded, for a commit. Append writes them, and Decode leaves them unread.
	Got []byte

	Reason Reason
	// Op is the index of the refused operation, or of the guard in conflict.
	Op int
	// Message explains an invalid request.
	Message string
}

// ReplayBit, set in the first byte of an encoded outcome, marks it as a replay.
const ReplayBit = 0x80

// Append encodes o.
func (o *Outcome) Append(b []byte) []byte {
	first := byte(o.Status)
	if o.Replay {
		first |= ReplayBit
	}
	b = append(b, first)
	if o.Status != Applied {
		return AppendBytes(binary.AppendUvarint(append(b, byte(o.Reason)), uint64(o.Op)), o.Message)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(o.Version)), uint64(len(o.Counters)))
	for _, n := range o.Counters {
		b = binary.AppendVarint(b, n)
	}
	return append(b, o.Got...)
}

// Decode reads an outcome into o, reusing the space of o.Counters.
func (o *Outcome) Decode(d *Decoder) {
	first := d.Byte()
	*o = Outcome{Status: Status(first &^ ReplayBit), Replay: first&ReplayBit != 0, Counters: o.Counters[:0]}
	if o.Status < Applied || o.Status > TooOld {
		d.Fail()
	}
	if o.Status != Applied {
		o.Reason, o.Op, o.Message = Reason(d.Byte()), int(d.Uvarint()), string(d.Bytes())
		return
	}
	o.Version = Version(d.Uvarint())
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		o.Counters = append(o.Counters, d.Varint())
	}
}

// Peek returns the status of an encoded outcome, and its reason if it has one.
func Peek(reply []byte) (Status, Reason) {
	d := NewDecoder(reply)
	if status := Status(d.Byte() &^ ReplayBit); status != Applied {
		return status, Reason(d.Byte())
	}
	return Applied, ReasonNone
}

// ValueKind is what a key holds.
type ValueKind byte

// The kinds of value.
const (
	Missing ValueKind = iota
	Bytes
	Counter
)

// Value is a key's content. The result of a get is one Value.
type Value struct {
	Kind     ValueKind
	Version  Version
	Bytes    []byte
	Counter  int64
	Deadline Deadline
}

// Append encodes v.
func (v *Value) Append(b []byte) []byte {
	b = AppendKind(b, v.Kind, v.Deadline)
	switch v.Kind {
	case Bytes:
		return AppendBytes(binary.AppendUvarint(b, uint64(v.Version)), v.Bytes)
	case Counter:
		return binary.AppendVarint(binary.AppendUvarint(b, uint64(v.Version)), v.Counter)
	default:
		return b
	}
}

// Decode reads a value into v.
func (v *Value) Decode(d *Decoder) {
	*v = Value{}
	v.Kind, v.Deadline = d.Kind()
	switch v.Kind {
	case Bytes:
		v.Version, v.Bytes = Version(d.Uvarint()), d.Bytes()
	case Counter:
		v.Version, v.Counter = Version(d.Uvarint()), d.Varint()
	case Missing:
	default:
		d.Fail()
	}
}

// PageEnd closes the result of a scan. That result is each key (AppendBytes)
// with its Value, then an empty key, then this. A count has a uvarint in place of the keys.
type PageEnd struct {
	// Next is where the next page starts, or for a reverse scan ends. It is empty if the range is exhausted.
	Next []byte
	// Digest covers the scan's range, less what is left for further pages.
	Digest Digest
}

// Append encodes the empty key and p.
func (p *PageEnd) Append(b []byte) []byte {
	return append(AppendBytes(append(b, 0), p.Next), p.Digest[:]...)
}

// Decode reads what follows the empty key.
func (p *PageEnd) Decode(d *Decoder) {
	p.Next = d.Bytes()
	copy(p.Digest[:], d.Fixed(uint64(len(p.Digest))))
}
