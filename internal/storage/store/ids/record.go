// Package ids remembers expiring request IDs. An ID carries its own time, and
// that time is its index: the disk holds one value for each millisecond of each
// flush, so a flush sorts by a number that is nearly in order already, expiry is
// a range deletion, and a restart loads nothing. A crowded millisecond has one value for each Bucket.
//
// In memory, records are appended to segments, which only a head ever hashes.
// Most IDs are newer than all that the disk alone has, and need no read.
package ids

import (
	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/protocol/wire"
)

// Millis is a time in an ID, since the Unix epoch.
type Millis int64

// Record is a request ID with its verdict, as it is in an entry, in memory and on disk.
type Record struct {
	Partition []byte
	// ID is the caller's name if Named is set, else the bytes of a UUID.
	ID    []byte
	Named bool
	// Verdict is what the store needs to answer the ID again.
	Verdict []byte
}

// Append encodes r.
func (r *Record) Append(b []byte) []byte {
	b = wire.AppendBytes(b, r.Partition)
	if r.Named {
		b = wire.AppendBytes(b, r.ID)
	} else {
		b = append(append(b, 0), r.ID...)
	}
	return wire.AppendBytes(b, r.Verdict)
}

// Decode reads a record, which points into the input.
func (r *Record) Decode(d *wire.Decoder) {
	r.Partition, r.ID = d.Bytes(), d.Bytes()
	if r.Named = len(r.ID) > 0; !r.Named {
		r.ID = d.Fixed(uint64(len(wire.UUID{})))
	}
	r.Verdict = d.Bytes()
}

// TimeOf returns the time in an expiring ID.
func TimeOf(id []byte) Millis { return Millis((*wire.UUID)(id).Millis()) }

// Bucket is a part of the IDs of one millisecond. A caller may give any number of IDs
// the same time, and a search must not have to read them all. The numbers are stored.
type Bucket uint32

// Whole is all IDs of a millisecond. Every other bucket has the top one of BucketBits set.
const Whole Bucket = 0

// BucketBits is the size of a Bucket.
const BucketBits = 24

// BucketOf returns the bucket that an ID has if its millisecond is crowded.
func BucketOf(partition, id []byte) Bucket {
	return Bucket(xxh3.HashSeed(id, xxh3.Hash(partition))>>(64-BucketBits)) | 1<<(BucketBits-1)
}

// Search returns the verdict of an expiring ID in a run of encoded records, or nil.
func Search(records, partition, id []byte) ([]byte, error) {
	var r Record
	d := wire.NewDecoder(records)
	for d.More() {
		if r.Decode(&d); string(r.ID) == string(id) && string(r.Partition) == string(partition) {
			return r.Verdict, d.Err()
		}
	}
	return nil, d.Err()
}
