package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// The limits of one request or reply.
const (
	MaxPartition = 1 << 10
	MaxKey       = 1 << 10
	MaxValue     = 4 << 20
	MaxOps       = 1000
	MaxMessage   = 8 << 20
	MaxID        = 128
	// MaxGot bounds the encoded results of a commit's gets, which are stored with its ID.
	MaxGot = 4 << 10
	// MaxPartitions counts the home too.
	MaxPartitions = 16
	// MaxPart bounds the keys and values that a commit writes in one guest, and all values that it moves between partitions.
	MaxPart = 1 << 20
)

// Kind is the call that a request makes.
type Kind byte

// The calls. An update is a commit whose ID matches any other update's,
// whatever their bodies, because each run of the caller's function may differ.
const (
	KindCommit Kind = iota + 1
	KindUpdate
	KindResolve
	KindRead
	// KindPeek is a resolve that leaves an ID without an outcome as it is.
	KindPeek
	// KindAdoptID gives a named ID a verdict from elsewhere, unless it has one. KindForgetID deletes one that has that verdict.
	KindAdoptID
	KindForgetID
	// KindReadTrace asks for the trace with a name. Its two counters are when the traced call began and when its ID ends, or zero.
	KindReadTrace
)

// EditsID reports whether the call has a verdict in place of a body.
func (k Kind) EditsID() bool { return k == KindAdoptID || k == KindForgetID }

// AsksForOutcome reports whether the call has only an ID, and matches any body under it.
func (k Kind) AsksForOutcome() bool { return k == KindResolve || k == KindPeek }

// LeastKeep is the Keep that a shorter one counts as, so that a call has the time to end within it.
const LeastKeep = 1000

// UUID is an expiring ID.
type UUID [16]byte

// Millis is the time in the ID, since the Unix epoch.
func (u *UUID) Millis() int64 { return int64(binary.BigEndian.Uint64(u[:]) >> 16) }

// Request is one call.
type Request struct {
	Kind Kind
	// Deliberate vouches for a body that unset values would also make; see CheckIntent.
	// It is outside the body, so a request's fingerprint does not depend on it.
	Deliberate bool
	// Spans says that some operation or guard names a guest, which is any partition but the home.
	Spans bool
	// Queued sends a read to the head, where it waits among the writes. A read that spans always is.
	Queued bool
	// Partition is the home. A write's ID belongs to it.
	Partition []byte
	// Name is the caller's own ID. A write without one has an expiring ID.
	Name     []byte
	Expiring UUID
	// Keep, unless zero, is for how many milliseconds a named ID is remembered at least.
	Keep int64
	// Began goes with a named ID. It is when the call began, in milliseconds since the Unix epoch, and is the same in all
	// its attempts. In a KindForgetID it is a time of the shard at which the ID had its verdict.
	Began int64
	// Undated says that Began is only when this attempt was taken over from a sender who may have made earlier ones.
	Undated bool
	// Sight is that of the caller for whom a gateway makes a write. The ID's outcome is told only if it covers all guests of the commit.
	Sight Sight
	// Verdict is for EditsID. Its Bytes are as a store has them.
	Verdict *Value
	// Guards are encoded conditions that revalidate earlier reads. They are
	// checked first, and one that fails is a conflict, not a refusal.
	Guards []byte
	// Ops are encoded changes and conditions, or for a read, queries.
	Ops []byte
}

// These share a request's first byte with its kind.
const (
	deliberateBit = 0x80
	spansBit      = 0x40
	queuedBit     = 0x20 // of a read
	sightBit      = 0x20 // of a write
	beganBit      = 0x10
	kindBits      = beganBit - 1
)

// Append encodes r.
func (r *Request) Append(b []byte) []byte {
	first := byte(r.Kind)
	if r.Deliberate {
		first |= deliberateBit
	}
	if r.Spans {
		first |= spansBit
	}
	if r.Kind == KindRead && (r.Queued || r.Spans) {
		first |= queuedBit
	}
	if r.Keep != 0 || r.Began != 0 {
		first |= beganBit
	}
	if len(r.Sight) > 0 {
		first |= sightBit
	}
	b = AppendBytes(append(b, first), r.Partition)
	if r.Kind != KindRead {
		if b = AppendBytes(b, r.Name); len(r.Name) == 0 {
			b = append(b, r.Expiring[:]...)
		}
	}
	if first&beganBit != 0 {
		b = AppendBool(binary.AppendVarint(binary.AppendVarint(b, r.Keep), r.Began), r.Undated)
	}
	if len(r.Sight) > 0 {
		b = AppendList(b, r.Sight)
	}
	if r.Kind.EditsID() {
		b = r.Verdict.Append(b)
	}
	return append(AppendBytes(b, r.Guards), r.Ops...)
}

// Decode reads a request, leaving its operations encoded.
func (r *Request) Decode(b []byte) error {
	d := NewDecoder(b)
	first := d.Byte()
	*r = Request{
		Kind: Kind(first & kindBits), Deliberate: first&deliberateBit != 0, Spans: first&spansBit != 0, Partition: d.Bytes(),
	}
	if r.Kind == KindRead {
		r.Queued = first&queuedBit != 0
	} else if r.Name = d.Bytes(); len(r.Name) == 0 {
		copy(r.Expiring[:], d.Fixed(uint64(len(r.Expiring))))
	}
	if first&beganBit != 0 {
		if r.Keep, r.Began, r.Undated = d.Varint(), d.Varint(), d.Bool(); r.Keep == 0 && r.Began == 0 {
			d.Fail()
		}
	}
	if r.Kind != KindRead && first&sightBit != 0 {
		if r.Sight = DecodeList[string](&d); r.Sight == nil {
			d.Fail()
		}
	}
	if r.Kind.EditsID() {
		r.Verdict = new(Value)
		r.Verdict.Decode(&d)
	}
	r.Guards, r.Ops = d.Bytes(), d.Rest()
	if r.Kind < KindCommit || r.Kind > KindReadTrace || r.Kind == KindRead && (r.Deliberate || r.Spans && !r.Queued) {
		d.Fail()
	}
	return d.Err()
}

// PartitionOf returns the partition of an encoded request, which need not be valid.
func PartitionOf(request []byte) []byte {
	d := NewDecoder(request)
	d.Byte()
	return d.Bytes()
}

// Parse checks the request against every rule that needs no data, and appends
// its guards and then its operations to ops. It also returns the number of
// guards. The error is meant for the user.
func (r *Request) Parse(ops []Op) (_ []Op, guards int, err error) {
	if err := r.checkHeader(); err != nil {
		return ops, 0, err
	}
	start, spans := len(ops), r.Spans
	for part, encoded := range [...][]byte{r.Guards, r.Ops} {
		first := len(ops)
		for d := NewDecoder(encoded); d.More(); {
			if len(ops)-start == MaxOps {
				return ops[:start], 0, fmt.Errorf("the request has more than %d operations", MaxOps)
			}
			ops = append(ops, Op{})
			op := &ops[len(ops)-1]
			op.Decode(&d)
			if err = d.Err(); err == nil {
				err, spans = op.check(r.Kind, part == 0), spans || op.Spans()
			} else if op.Code == 0 {
				err = errors.New("the condition was never set")
			}
			if err != nil {
				return ops[:start], 0, errorAt(part == 0, len(ops)-1-first, err)
			}
		}
		if part == 0 {
			guards = len(ops) - start
		}
	}
	if spans {
		if err := r.checkSpan(ops[start:], guards); err != nil {
			return ops[:start], 0, err
		}
	}
	return ops, guards, nil
}

func errorAt(guard bool, index int, err error) error {
	if guard {
		return fmt.Errorf("guard %d: %w", index, err)
	}
	return fmt.Errorf("operation %d: %w", index, err)
}

// Check returns the error that Parse would.
func (r *Request) Check() error {
	var few [8]Op
	_, _, err := r.Parse(few[:0])
	return err
}

// CheckIntent refuses a commit that looks as if a value in the caller's program
// was never set. It takes what Parse returned. Only a head calls it, and only for
// an ID with no outcome, since an ID that is recorded with such a body must replay.
func (r *Request) CheckIntent(ops []Op, guards int) error {
	if r.Deliberate || r.Kind.AsksForOutcome() {
		return nil
	}
	if len(ops) == 0 {
		return errors.New("the commit has no operations and no guards")
	}
	for i := guards; i < len(ops); i++ {
		if ops[i].Code == OpDeletePrefix && len(ops[i].Key) == 0 {
			return fmt.Errorf("operation %d: the prefix is empty; to delete every key, use ClearPartition, clear_partition or `catena clear`", i-guards)
		}
	}
	return nil
}

func (r *Request) checkHeader() error {
	size := len(r.Partition) + len(r.Name) + len(r.Guards) + len(r.Ops)
	switch {
	case len(r.Partition) == 0:
		return errors.New("the partition is empty")
	case len(r.Partition) > MaxPartition:
		return TooLong("partition", len(r.Partition), MaxPartition)
	case len(r.Name) > MaxID:
		return TooLong("request ID", len(r.Name), MaxID)
	case size > MaxMessage:
		return TooLong("request", size, MaxMessage)
	case r.Kind != KindRead && len(r.Name) == 0 && r.Expiring[6]>>4 != 7:
		return errors.New("the expiring ID is not a UUID of version 7")
	case r.Kind.AsksForOutcome() && len(r.Guards)+len(r.Ops) > 0:
		return errors.New("a resolve takes no operations")
	case r.Kind >= KindAdoptID && (len(r.Name) == 0 || len(r.Guards)+len(r.Ops) > 0 || r.Spans || r.Keep != 0):
		return errors.New("the change of an ID takes only its name and its verdict")
	case r.Keep != 0 && len(r.Name) == 0:
		return errors.New("only a named ID can be given a time to be kept")
	case r.Keep < 0 || r.Keep > MaxLifetime:
		return errors.New("an ID is kept for 1 ms to 100 years")
	case (r.Keep != 0 || r.Began != 0) && (Deadline(r.Began) < MinDeadline || Deadline(r.Began) > MaxDeadline):
		return errors.New("the time at which the call began is not between the years 2001 and 9999")
	}
	return nil
}

func (o *Op) check(kind Kind, guard bool) error {
	ranged := o.Code.HasRange()
	// A range's bound may be the key just after a key of the greatest length.
	keyLimit := MaxKey
	if ranged {
		keyLimit++
	}
	switch {
	case guard && !o.Code.IsCondition():
		return errors.New("a guard must be a condition")
	case !guard && kind == KindRead && !o.Code.IsQuery():
		return errors.New("a read takes only gets and scans")
	case !guard && kind != KindRead && o.Code.IsQuery() && o.Code != OpGet:
		return errors.New("a commit takes no scans")
	case len(o.Key) > keyLimit:
		return TooLong("key", len(o.Key), MaxKey)
	case (ranged || o.Code == OpMove) && len(o.Value) > keyLimit:
		return TooLong("key", len(o.Value), MaxKey)
	case len(o.Value) > MaxValue:
		return TooLong("value", len(o.Value), MaxValue)
	case len(o.Key) == 0 && !ranged && o.Code != OpDeletePrefix, o.Code == OpMove && len(o.Value) == 0:
		return errors.New("the key is empty")
	case o.Code == OpAdd && o.Min > o.Max:
		return fmt.Errorf("the floor %d is above the ceiling %d", o.Min, o.Max)
	case o.Code.IsScan() && o.N < 0:
		return fmt.Errorf("the limit %d is negative", o.N)
	case o.Code.SetsDeadline():
		return o.checkLifetime()
	}
	return nil
}

// TooLong returns the error, meant for the user, for a size that is over its limit.
func TooLong(what string, size, limit int) error {
	return fmt.Errorf("the %s has %d bytes, over the limit of %d", what, size, limit)
}
