package store

import (
	"encoding/binary"
	"fmt"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// The spaces of the database beside rows.Data, in the order of their keys. See docs/formats-store.md.
const (
	// spaceNamed has a row for each ID that a caller chose. Its value is the verdict.
	spaceNamed rows.Space = 'n'
	spaceMeta  rows.Space = 'r'
	// spaceTimely has expiring IDs by time. Each flush appends to it, so its
	// files never overlap and are never compacted. spaceStray has all others.
	spaceStray  rows.Space = 's'
	spaceTimely            = ids.Space
)

var (
	metaKey = []byte{byte(spaceMeta)}
	// contentEnd is past the rows and IDs, and before the packs.
	contentEnd = []byte{byte(spaceTimely) + 1}
)

// timeKey starts the keys of the IDs with this time.
func timeKey(b []byte, space rows.Space, at ids.Millis) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(space)), uint64(at))
}

// timeKeySize is the length of a whole key of IDs, which ends with a bucket and its flush's sequence number.
const timeKeySize = 1 + 8 + 8

func timeOfKey(key []byte) (ids.Millis, error) {
	if len(key) != timeKeySize {
		return 0, corrupt("a key of request IDs")
	}
	return ids.Millis(binary.BigEndian.Uint64(key[1:])), nil
}

// eachExpiringID visits the IDs in one pair of spaceStray or spaceTimely, unless they
// are past the edge, until visit returns false or an error. It reports whether to go on.
func eachExpiringID(key, value []byte, edge ids.Millis, visit func(*ids.Record) (more bool, err error)) (bool, error) {
	if at, err := timeOfKey(key); err != nil || at < edge {
		return true, err
	}
	var id ids.Record
	for d := wire.NewDecoder(value); d.More(); {
		if id.Decode(&d); d.Err() != nil {
			return false, corrupt("the record of a request ID")
		}
		if more, err := visit(&id); !more {
			return false, err
		}
	}
	return true, nil
}

func corrupt(what string) error { return fmt.Errorf("%s is malformed: %w", what, disk.ErrCorrupt) }

// meta is the part of a shard's state that is not rows or IDs.
type meta struct {
	shard    cluster.ShardID
	position cluster.Position
	// version is the number of the last commit.
	version wire.Version
	// issuer is the last head that has recorded anything.
	issuer  cluster.Issuer
	horizon ids.Horizon
	origin  Origin
}

// issuerTag precedes a stored issuer. No Stage has that number, so it cannot be the start of an origin.
const issuerTag = 0xff

func (m *meta) append(b []byte) []byte {
	for _, n := range [...]uint64{uint64(m.shard), uint64(m.position.Epoch), uint64(m.position.Seq), uint64(m.version)} {
		b = binary.AppendUvarint(b, n)
	}
	if b = m.horizon.Append(b); m.issuer != (cluster.Issuer{}) {
		b = appendIssuer(append(b, issuerTag), m.issuer)
	}
	return m.origin.append(b)
}

func (m *meta) decode(b []byte) error {
	d := wire.NewDecoder(b)
	m.shard = cluster.ShardID(d.Uvarint())
	m.position = cluster.Position{Epoch: cluster.Epoch(d.Uvarint()), Seq: cluster.Seq(d.Uvarint())}
	m.version = wire.Version(d.Uvarint())
	m.horizon.Decode(&d)
	if ahead := d; ahead.More() && ahead.Byte() == issuerTag {
		m.issuer = decodeIssuer(&ahead)
		d = ahead
	}
	if m.origin.decode(&d); d.Err() != nil {
		return corrupt("the database's position")
	}
	return nil
}

// readMeta gives the position of a database that has just been opened, if its files
// agree on one. It returns the zero value for a database that was never flushed.
func readMeta(db *disk.DB) (m meta, err error) {
	if err := db.CheckSequence(); err != nil {
		return m, err
	}
	err = db.Read(func(r *disk.Reader) error {
		b, err := r.Get(metaKey)
		if b == nil {
			return err
		}
		return m.decode(b)
	})
	return m, err
}

// decodeValue reads a row's value, which points into b.
func decodeValue(b []byte, v *wire.Value) error {
	d := wire.NewDecoder(b)
	if v.Decode(&d); d.Err() != nil || d.More() || v.Kind == wire.Missing {
		return corrupt("a stored value")
	}
	return nil
}
