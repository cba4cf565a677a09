// Package wire encodes the requests and replies that pass between the Go
// client and the nodes. Decoding allocates nothing that the caller did not
// provide: what it returns points into the input.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports bytes that no encoder writes.
var ErrMalformed = errors.New("malformed message")

// Decoder reads fields from a buffer. After the first failure it is empty and
// every read returns zero, so a caller checks Err once, at the end.
type Decoder struct {
	buf    []byte
	at     int
	failed bool
}

// NewDecoder reads from b.
func NewDecoder(b []byte) Decoder { return Decoder{buf: b} }

// More reports whether any bytes are left.
func (d *Decoder) More() bool { return d.at < len(d.buf) }

// Len is the number of bytes that are left.
func (d *Decoder) Len() int { return len(d.buf) - d.at }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.at, d.failed = len(d.buf), true }

// Err returns ErrMalformed if any read has failed.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Byte reads one byte.
func (d *Decoder) Byte() byte {
	if d.at >= len(d.buf) {
		d.Fail()
		return 0
	}
	d.at++
	return d.buf[d.at-1]
}

// Uvarint reads what binary.AppendUvarint wrote.
func (d *Decoder) Uvarint() uint64 {
	if d.at < len(d.buf) && d.buf[d.at] < 0x80 {
		d.at++
		return uint64(d.buf[d.at-1])
	}
	v, n := binary.Uvarint(d.buf[d.at:])
	if n <= 0 {
		d.Fail()
		return 0
	}
	d.at += n
	return v
}

// Varint reads what binary.AppendVarint wrote.
func (d *Decoder) Varint() int64 {
	u := d.Uvarint()
	return int64(u>>1) ^ -int64(u&1)
}

// Fixed reads n bytes.
func (d *Decoder) Fixed(n uint64) []byte {
	if n > uint64(len(d.buf)-d.at) {
		d.Fail()
		return nil
	}
	start := d.at
	d.at += int(n)
	return d.buf[start:d.at:d.at]
}

// Bytes reads what AppendBytes wrote.
func (d *Decoder) Bytes() []byte {
	if rest := d.buf[d.at:]; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		d.at += end
		return rest[1:end:end]
	}
	return d.Fixed(d.Uvarint())
}

// Unread returns all that is left, without reading it.
func (d *Decoder) Unread() []byte { return d.buf[d.at:] }

// Bool reads what AppendBool wrote.
func (d *Decoder) Bool() bool { return d.Byte() != 0 }

// Rest reads all that is left.
func (d *Decoder) Rest() []byte { return d.Fixed(uint64(len(d.buf) - d.at)) }

// AppendBytes appends s behind its length.
func AppendBytes[S ~string | ~[]byte](b []byte, s S) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// AppendBool appends one byte.
func AppendBool(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendList encodes a list of strings.
func AppendList[S string | []byte](b []byte, list []S) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, s := range list {
		b = AppendBytes(b, s)
	}
	return b
}

// DecodeList reads what AppendList wrote.
func DecodeList[S string | []byte](d *Decoder) (list []S) {
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		list = append(list, S(d.Bytes()))
	}
	return list
}
