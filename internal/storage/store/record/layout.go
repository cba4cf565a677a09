package record

import (
	"encoding/binary"
	"fmt"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
)

// The spaces of the database beside rows.Data, in the order of their keys. See internal/storage/store/FORMAT.md.
const (
	// SpaceNamed has a row for each ID that a caller chose. Its value is the verdict.
	SpaceNamed rows.Space = disk.MostlyNew
	spaceMeta  rows.Space = 'r'
	// SpaceTimely has expiring IDs by time. Each flush appends to it, so its
	// files never overlap and are never compacted. SpaceStray has all others.
	SpaceStray  rows.Space = 's'
	SpaceTimely            = ids.Space
	// SpaceDeadlines has the index of deadlines. It lies past ContentEnd.
	SpaceDeadlines rows.Space = 'u'
)

var (
	// MetaKey is the key of the Meta.
	MetaKey = []byte{byte(spaceMeta)}
	// ContentEnd is past the rows and IDs, and before all that differs between replicas.
	ContentEnd = []byte{byte(SpaceTimely) + 1}
)

// TimeKey starts the keys of the IDs with this time.
func TimeKey(b []byte, space rows.Space, at ids.Millis) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(space)), uint64(at))
}

// timeKeySize is the length of a whole key of IDs, which ends with a bucket and its flush's sequence number.
const timeKeySize = 1 + 8 + 8

// TimeOfKey returns the time of the IDs under a stored key.
func TimeOfKey(key []byte) (ids.Millis, error) {
	if len(key) != timeKeySize {
		return 0, Corrupt("a key of request IDs")
	}
	return ids.Millis(binary.BigEndian.Uint64(key[1:])), nil
}

// EachExpiringID visits the IDs in one pair of SpaceStray or SpaceTimely, unless they
// are past the edge, until visit returns false or an error. It reports whether to go on.
func EachExpiringID(key, value []byte, edge ids.Millis, visit func(*ids.Record) (more bool, err error)) (bool, error) {
	if at, err := TimeOfKey(key); err != nil || at < edge {
		return true, err
	}
	var id ids.Record
	for d := wire.NewDecoder(value); d.More(); {
		if id.Decode(&d); d.Err() != nil {
			return false, Corrupt("the record of a request ID")
		}
		if more, err := visit(&id); !more {
			return false, err
		}
	}
	return true, nil
}

// Corrupt returns the error for stored bytes that cannot be read, which damages a database.
func Corrupt(what string) error { return fmt.Errorf("%s is malformed: %w", what, disk.ErrCorrupt) }

// DecodeValue reads a row's value, which points into b.
func DecodeValue(b []byte, v *wire.Value) error {
	d := wire.NewDecoder(b)
	if v.Decode(&d); d.Err() != nil || d.More() || v.Kind == wire.Missing {
		return Corrupt("a stored value")
	}
	return nil
}

// IsLargeValue reports whether a value of this length belongs in a pack.
func IsLargeValue(space rows.Space, length int) bool {
	return length >= packs.Least && space == rows.Data
}
