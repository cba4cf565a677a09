package engine

import (
	"bytes"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// A search reads every value of its millisecond that is not split into buckets. One flush writes
// to a millisecond of SpaceTimely, and any number to one of SpaceStray, whose values must be smaller.
const (
	timelyCrowd = 64 << 10
	StrayCrowd  = 512
)

// writeExpiring writes one flush's IDs with the times from first up to end.
func writeExpiring(b batch, sorted ids.Sorted, seq cluster.Seq, space rows.Space, first, end ids.Millis) error {
	crowd := StrayCrowd
	if space == record.SpaceTimely {
		crowd = timelyCrowd
	}
	var key []byte
	return sorted.Each(first, end, crowd, func(at ids.Millis, bucket ids.Bucket, records []byte) error {
		key = record.BucketKey(key[:0], space, at, bucket, seq)
		// The ranges of expired IDs follow the stray ones, and begin before them.
		if space == record.SpaceTimely {
			if err := b.MayEndFile(key); err != nil {
				return err
			}
		}
		return b.Set(key, records)
	})
}

// Find looks the ID up, once. e may be nil.
func (e *ExpiringID) Find(r Reader, partition []byte) error {
	if e == nil || e.read {
		return nil
	}
	e.read, e.EmptyFrom, e.EmptyUntil = true, ids.TimeOf(e.ID[:]), ids.Never
	for _, space := range [...]rows.Space{record.SpaceStray, record.SpaceTimely} {
		if err := e.search(r, space, partition); err != nil {
			return err
		}
	}
	return nil
}

// search reads the ID's millisecond, but of its buckets only the ID's own, and finds the next time that has any ID.
func (e *ExpiringID) search(r Reader, space rows.Space, partition []byte) error {
	at, end := ids.TimeOf(e.ID[:]), []byte{byte(space) + 1}
	var crowded bool
	visit := func(key, records []byte) (bool, error) {
		found, err := record.TimeOfKey(key)
		if err != nil || found > at {
			e.EmptyUntil = min(e.EmptyUntil, found)
			return false, err
		}
		if e.EmptyFrom = at + 1; record.HasBucket(key) && !crowded {
			crowded = true
			return false, nil
		}
		verdict, err := ids.Search(records, partition, e.ID[:])
		if err != nil || (verdict != nil && len(verdict) <= record.FingerprintSize) {
			return false, record.Corrupt("the record of a request ID")
		}
		if verdict != nil && !e.Void.Has(key, partition) {
			e.Verdict = bytes.Clone(verdict)
		}
		return true, nil
	}
	if err := r.Scan(record.TimeKey(nil, space, at), end, visit); err != nil || !crowded {
		return err
	}
	bucket := ids.BucketOf(partition, e.ID[:])
	if err := r.Scan(record.BucketKey(nil, space, at, bucket, 0), append(record.BucketKey(nil, space, at, bucket, 1<<record.SeqBits-1), 0), visit); err != nil {
		return err
	}
	return r.Scan(record.TimeKey(nil, space, at+1), end, visit)
}

// ExpiringID is the search for one ID.
type ExpiringID struct {
	Void    record.VoidIDs
	ID      wire.UUID
	read    bool
	Verdict []byte
	// The disk had no ID with a time from EmptyFrom up to EmptyUntil.
	EmptyFrom, EmptyUntil ids.Millis
}
