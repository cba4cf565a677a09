package store

import (
	"bytes"
	"encoding/binary"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// A search reads every value of its millisecond that is not split into buckets. One flush writes
// to a millisecond of spaceTimely, and any number to one of spaceStray, whose values must be smaller.
const (
	timelyCrowd = 64 << 10
	strayCrowd  = 512
)

// seqBits is how many low bits of a flush's sequence number a key has, below its bucket. They
// tell apart the flushes of one ID window.
const seqBits = 64 - ids.BucketBits

func bucketKey(b []byte, space rows.Space, at ids.Millis, bucket ids.Bucket, seq cluster.Seq) []byte {
	return binary.BigEndian.AppendUint64(timeKey(b, space, at), uint64(bucket)<<seqBits|uint64(seq)&(1<<seqBits-1))
}

// hasBucket is for a key that timeOfKey has accepted.
func hasBucket(key []byte) bool { return key[timeKeySize-8] >= 0x80 }

// voidIDs tells the stored IDs that an erasure has ended: see move.State.Void.
type voidIDs struct {
	erased cluster.RangeTable
	// near is an entry of about now, which gives a key's sequence number its high bits.
	near cluster.Seq
}

func (m *meta) voidIDs() voidIDs { return voidIDs{m.moves.Void, m.position.Seq} }

// through returns the last flush whose IDs of a partition do not count, or zero.
func (v voidIDs) through(partition []byte) cluster.Seq {
	if len(v.erased) == 0 {
		return 0
	}
	return cluster.Seq(cluster.Owners{Founders: 1, Moved: v.erased}.At(cluster.HashOfBytes(partition)).Since)
}

// has is for a key that timeOfKey has accepted.
func (v voidIDs) has(key, partition []byte) bool {
	last := v.through(partition)
	ahead := int64(binary.BigEndian.Uint64(key[timeKeySize-8:])-uint64(v.near)) << ids.BucketBits >> ids.BucketBits
	return last > 0 && int64(v.near)+ahead <= int64(last)
}

// writeExpiring writes one flush's IDs with the times from first up to end.
func writeExpiring(b batch, sorted ids.Sorted, seq cluster.Seq, space rows.Space, first, end ids.Millis) error {
	crowd := strayCrowd
	if space == spaceTimely {
		crowd = timelyCrowd
	}
	var key []byte
	return sorted.Each(first, end, crowd, func(at ids.Millis, bucket ids.Bucket, records []byte) error {
		key = bucketKey(key[:0], space, at, bucket, seq)
		// The ranges of expired IDs follow the stray ones, and begin before them.
		if space == spaceTimely {
			if err := b.MayEndFile(key); err != nil {
				return err
			}
		}
		return b.Set(key, records)
	})
}

// find looks the ID up, once. e may be nil.
func (e *expiringID) find(r reader, partition []byte) error {
	if e == nil || e.read {
		return nil
	}
	e.read, e.emptyFrom, e.emptyUntil = true, ids.TimeOf(e.id[:]), ids.Never
	for _, space := range [...]rows.Space{spaceStray, spaceTimely} {
		if err := e.search(r, space, partition); err != nil {
			return err
		}
	}
	return nil
}

// search reads the ID's millisecond, but of its buckets only the ID's own, and finds the next time that has any ID.
func (e *expiringID) search(r reader, space rows.Space, partition []byte) error {
	at, end := ids.TimeOf(e.id[:]), []byte{byte(space) + 1}
	var crowded bool
	visit := func(key, records []byte) (bool, error) {
		found, err := timeOfKey(key)
		if err != nil || found > at {
			e.emptyUntil = min(e.emptyUntil, found)
			return false, err
		}
		if e.emptyFrom = at + 1; hasBucket(key) && !crowded {
			crowded = true
			return false, nil
		}
		verdict, err := ids.Search(records, partition, e.id[:])
		if err != nil || (verdict != nil && len(verdict) <= fingerprintSize) {
			return false, corrupt("the record of a request ID")
		}
		if verdict != nil && !e.void.has(key, partition) {
			e.verdict = bytes.Clone(verdict)
		}
		return true, nil
	}
	if err := r.Scan(timeKey(nil, space, at), end, visit); err != nil || !crowded {
		return err
	}
	bucket := ids.BucketOf(partition, e.id[:])
	if err := r.Scan(bucketKey(nil, space, at, bucket, 0), append(bucketKey(nil, space, at, bucket, 1<<seqBits-1), 0), visit); err != nil {
		return err
	}
	return r.Scan(timeKey(nil, space, at+1), end, visit)
}
