package record

import (
	"encoding/binary"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// SeqBits is how many low bits of a flush's sequence number a key has, below its bucket. They
// tell apart the flushes of one ID window.
const SeqBits = 64 - ids.BucketBits

// BucketKey returns the key under which a flush stores the expiring IDs of one time and bucket.
func BucketKey(b []byte, space rows.Space, at ids.Millis, bucket ids.Bucket, seq cluster.Seq) []byte {
	return binary.BigEndian.AppendUint64(TimeKey(b, space, at), uint64(bucket)<<SeqBits|uint64(seq)&(1<<SeqBits-1))
}

// HasBucket is for a key that TimeOfKey has accepted.
func HasBucket(key []byte) bool { return key[timeKeySize-8] >= 0x80 }

// VoidIDs tells the stored IDs that an erasure has ended: see move.State.Void.
type VoidIDs struct {
	erased cluster.RangeTable
	// near is an entry of about now, which gives a key's sequence number its high bits.
	near cluster.Seq
}

// VoidIDs returns the stored IDs that no longer count in this state.
func (m *Meta) VoidIDs() VoidIDs { return VoidIDs{m.Moves.Void, m.Position.Seq} }

// Through returns the last flush whose IDs of a partition do not count, or zero.
func (v VoidIDs) Through(partition []byte) cluster.Seq {
	if len(v.erased) == 0 {
		return 0
	}
	return cluster.Seq(cluster.Owners{Founders: 1, Moved: v.erased}.At(cluster.HashOfBytes(partition)).Since)
}

// Has is for a key that TimeOfKey has accepted.
func (v VoidIDs) Has(key, partition []byte) bool {
	last := v.Through(partition)
	ahead := int64(binary.BigEndian.Uint64(key[timeKeySize-8:])-uint64(v.near)) << ids.BucketBits >> ids.BucketBits
	return last > 0 && int64(v.near)+ahead <= int64(last)
}
