package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Deadline is when a key expires, in milliseconds since the Unix epoch. Zero is never.
type Deadline int64

const (
	// MaxLifetime is 100 years, in milliseconds.
	MaxLifetime = 36525 * 24 * 60 * 60 * 1000
	// MinDeadline is in the year 2001. Clients refuse any before it, such as a time in seconds.
	MinDeadline Deadline = 1e12
	// MaxDeadline is the end of the year 9999.
	MaxDeadline Deadline = 253402300799999
)

// Before reports whether the key expires earlier than at, which may be never too.
func (d Deadline) Before(at Deadline) bool { return uint64(d-1) < uint64(at-1) }

// Earlier returns whichever of the two comes first.
func (d Deadline) Earlier(other Deadline) Deadline {
	if d.Before(other) {
		return d
	}
	return other
}

// HasDeadline is a bit of the byte that has a value's kind. The deadline follows that byte.
const HasDeadline = 0x40

// AppendKind appends the start of an encoded value.
func AppendKind(b []byte, kind ValueKind, d Deadline) []byte {
	if d == 0 {
		return append(b, byte(kind))
	}
	return appendDeadline(b, kind, d)
}

// appendDeadline is apart so that AppendKind is inlined.
//
//go:noinline
func appendDeadline(b []byte, kind ValueKind, d Deadline) []byte {
	return binary.AppendUvarint(append(b, byte(kind)|HasDeadline), uint64(d))
}

// Kind reads what AppendKind wrote.
func (d *Decoder) Kind() (ValueKind, Deadline) { return d.KindFrom(ValueKind(d.Byte())) }

// KindFrom is Kind for a caller that has read the first byte, and so can spare most values the call.
func (d *Decoder) KindFrom(kind ValueKind) (ValueKind, Deadline) {
	if kind&HasDeadline == 0 {
		return kind, 0
	}
	deadline := Deadline(d.Uvarint())
	if kind &^= HasDeadline; kind == Missing || deadline <= 0 || deadline > MaxDeadline {
		d.Fail()
	}
	return kind, deadline
}

// SetsDeadline reports whether the operation gives a key a deadline, or takes it away.
func (c OpCode) SetsDeadline() bool { return c >= OpPutFor && c <= OpExpireAt }

func (o *Op) checkLifetime() error {
	switch {
	case o.Code != OpExpireAt && o.N == 0:
		return errors.New("the lifetime is under 1 ms")
	case o.Code != OpExpireAt && (o.N < 1 || o.N > MaxLifetime):
		return fmt.Errorf("the lifetime of %d ms is not between 1 ms and 100 years", o.N)
	case o.N < 0 || Deadline(o.N) > MaxDeadline:
		return fmt.Errorf("the deadline %d, in milliseconds, is not between the years 1970 and 9999", o.N)
	}
	return nil
}
