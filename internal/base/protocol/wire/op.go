package wire

import (
	"encoding/binary"
	"math"
)

// OpCode says what an operation does. The numbers are part of the stored
// format, since a request's fingerprint covers them.
type OpCode byte

// Changes, with the fields of Op that each uses beside Key.
const (
	OpPut          OpCode = iota + 1 // Value
	OpSetCounter                     // N
	OpDelete                         //
	OpDeletePrefix                   // Key is the prefix; an empty one clears the partition
	OpMove                           // Value is the target key
	OpAdd                            // N, Min, Max
	OpCredit                         // N; an add with no bounds and no result
	OpPutFor                         // Value, and N milliseconds until the key expires
	OpRenew                          // N, likewise, for a key that exists
	OpExpireAt                       // N is the Deadline of a key that exists
)

// Conditions.
const (
	OpExists    OpCode = iota + 16 //
	OpAbsent                       //
	OpVersionIs                    // N; version zero means absent
	OpValueIs                      // Value
	OpAtLeast                      // N
	OpAtMost                       // N
	OpRangeIs                      // the range of OpScan, and Digest
)

// Queries.
const (
	OpGet         OpCode = iota + 32 //
	OpScan                           // from Key up to but not including Value (empty: no end); at most N keys (zero: no limit)
	OpScanReverse                    // as OpScan, from the range's last key down
	OpCount                          // as OpScan, but the result has the number of keys in their place
)

// IsChange reports whether the operation writes.
func (c OpCode) IsChange() bool { return c >= OpPut && c <= OpExpireAt }

// IsCondition reports whether the operation only checks.
func (c OpCode) IsCondition() bool { return c >= OpExists && c <= OpRangeIs }

// IsQuery reports whether the operation returns data.
func (c OpCode) IsQuery() bool { return c == OpGet || c.IsScan() }

// IsScan reports whether the operation returns a page.
func (c OpCode) IsScan() bool { return c >= OpScan && c <= OpCount }

// HasRange reports whether Key and Value are the bounds of a range.
func (c OpCode) HasRange() bool { return c == OpRangeIs || c.IsScan() }

// Digest sums up the keys and versions in a range.
type Digest [16]byte

// MaxGuardedKeyBytes is the length of all keys in a range, beyond which its condition fails.
const MaxGuardedKeyBytes = MaxMessage

// Plus returns the digest of two ranges that share no key. Each half is a sum of hashes.
func (d Digest) Plus(other Digest) Digest {
	for _, at := range [...]int{0, 8} {
		binary.BigEndian.PutUint64(d[at:], binary.BigEndian.Uint64(d[at:])+binary.BigEndian.Uint64(other[at:]))
	}
	return d
}

// The bounds of an add that has none.
const (
	NoFloor   = math.MinInt64
	NoCeiling = math.MaxInt64
)

// Op is one operation.
type Op struct {
	Code     OpCode
	Key      []byte
	Value    []byte
	N        int64
	Min, Max int64
	Digest   Digest
	// Partition is set if it is not the request's. ToPartition is set for a move that leaves the operation's partition.
	Partition, ToPartition []byte
}

// These share an operation's first byte with its code. The partitions that they announce follow it.
const (
	hasPartition   = 0x80
	hasToPartition = 0x40
)

const (
	hasFloor = 1 << iota
	hasCeiling
)

// Append encodes o. Equal operations give equal bytes.
func (o *Op) Append(b []byte) []byte {
	if b = append(b, byte(o.Code)); o.Spans() {
		b = o.appendPartitions(b)
	}
	b = AppendBytes(b, o.Key)
	switch o.Code {
	case OpPut, OpMove, OpValueIs:
		return AppendBytes(b, o.Value)
	case OpSetCounter, OpVersionIs, OpAtLeast, OpAtMost, OpCredit, OpRenew, OpExpireAt:
		return binary.AppendVarint(b, o.N)
	case OpAdd:
		b = append(binary.AppendVarint(b, o.N), 0)
		bounds := len(b) - 1
		if o.Min != NoFloor {
			b[bounds] |= hasFloor
			b = binary.AppendVarint(b, o.Min)
		}
		if o.Max != NoCeiling {
			b[bounds] |= hasCeiling
			b = binary.AppendVarint(b, o.Max)
		}
		return b
	case OpRangeIs:
		return append(AppendBytes(b, o.Value), o.Digest[:]...)
	case OpScan, OpScanReverse, OpCount, OpPutFor:
		return binary.AppendVarint(AppendBytes(b, o.Value), o.N)
	default:
		return b
	}
}

// Decode reads the next operation into o. Fields that it does not use, apart from the partitions, keep their old content.
func (o *Op) Decode(d *Decoder) {
	if o.Code = OpCode(d.Byte()); o.Code >= hasToPartition || o.Spans() {
		o.decodePartitions(d)
	}
	o.Key = d.Bytes()
	switch o.Code {
	case OpPut, OpMove, OpValueIs:
		o.Value = d.Bytes()
	case OpSetCounter, OpVersionIs, OpAtLeast, OpAtMost, OpCredit, OpRenew, OpExpireAt:
		o.N = d.Varint()
	case OpAdd:
		o.N, o.Min, o.Max = d.Varint(), NoFloor, NoCeiling
		bounds := d.Byte()
		if bounds&hasFloor != 0 {
			o.Min = d.Varint()
		}
		if bounds&hasCeiling != 0 {
			o.Max = d.Varint()
		}
	case OpRangeIs:
		o.Value = d.Bytes()
		copy(o.Digest[:], d.Fixed(uint64(len(o.Digest))))
	case OpScan, OpScanReverse, OpCount, OpPutFor:
		o.Value, o.N = d.Bytes(), d.Varint()
	case OpDelete, OpDeletePrefix, OpExists, OpAbsent, OpGet:
	default:
		d.Fail()
	}
}
