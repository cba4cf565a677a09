package store

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
	"example.com/catena/internal/storage/txn"
)

// entryFormat is the first byte of a payload. See docs/formats-store.md.
const entryFormat = 1

// entryKind is the second byte of a payload.
type entryKind byte

const (
	entryTransactions entryKind = iota + 1
	entryHorizon                // transactions behind a new horizon
	entryChecksum
	entryRestore // a RestoreStep
	entryIssuer  // as entryHorizon, and the first of a new head
)

// hasLargeValues is a bit beside the kind. It spares the log a search of all other entries.
const (
	hasLargeValues = 0x80
	kindAt         = 1
)

// ChecksumPayload returns the payload of an entry that makes each replica
// compute a digest of its state at that entry. See Shard.Checksum.
func ChecksumPayload() []byte { return []byte{entryFormat, byte(entryChecksum), 0} }

// entryHeader precedes an entry's transactions.
type entryHeader struct {
	kind           entryKind
	hasLargeValues bool
	// clock is the head's wall clock. It guides caching and decides nothing.
	clock   ids.Millis
	horizon ids.Horizon
	// version is the one after which the issuer goes on.
	issuer  cluster.Issuer
	version wire.Version
}

// clockAt is never negative, since a header stores it without a sign.
func clockAt(wall time.Time) ids.Millis { return ids.Millis(max(wall.UnixMilli(), 0)) }

func (h *entryHeader) append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, entryFormat, byte(h.kind)), uint64(h.clock))
	switch h.kind {
	case entryHorizon:
		b = h.horizon.Append(b)
	case entryIssuer:
		b = binary.AppendUvarint(appendIssuer(h.horizon.Append(b), h.issuer), uint64(h.version))
	}
	return b
}

func (h *entryHeader) decode(d *wire.Decoder) error {
	if format := d.Byte(); format != entryFormat {
		return fmt.Errorf("its format is %d, and this version knows only format %d", format, entryFormat)
	}
	kind := d.Byte()
	h.kind, h.hasLargeValues, h.clock = entryKind(kind&^hasLargeValues), kind&hasLargeValues != 0, ids.Millis(d.Uvarint())
	switch h.kind {
	case entryHorizon:
		h.horizon.Decode(d)
	case entryIssuer:
		h.horizon.Decode(d)
		h.issuer, h.version = decodeIssuer(d), wire.Version(d.Uvarint())
	case entryTransactions, entryChecksum, entryRestore:
	default:
		d.Fail()
	}
	return d.Err()
}

func appendIssuer(b []byte, i cluster.Issuer) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(i.Era)), uint64(i.Epoch))
}

func decodeIssuer(d *wire.Decoder) cluster.Issuer {
	return cluster.Issuer{Era: cluster.Era(d.Uvarint()), Epoch: cluster.Epoch(d.Uvarint())}
}

// deletedPrefix follows the kinds of value, as what a change can be.
const deletedPrefix = wire.Counter + 1

// appendTransaction adds a recorded request and its effects to a payload.
func appendTransaction(b []byte, record *ids.Record, result *txn.Result) []byte {
	b = binary.AppendUvarint(record.Append(b), uint64(len(result.Prefixes)+len(result.Writes)))
	for _, prefix := range result.Prefixes {
		b = wire.AppendBytes(append(b, byte(deletedPrefix)), prefix)
	}
	for i := range result.Writes {
		w := &result.Writes[i]
		b = wire.AppendBytes(append(b, byte(w.Value.Kind)), w.Key)
		switch w.Value.Kind {
		case wire.Bytes:
			if b = wire.AppendBytes(b, w.Value.Bytes); len(w.Value.Bytes) >= packs.Least {
				b[kindAt] |= hasLargeValues
			}
		case wire.Counter:
			b = binary.AppendVarint(b, w.Value.Counter)
		}
	}
	return b
}

// change is one step of an entry. It is a row with its new value, or a deleted
// prefix, or an ID whose value's Bytes are its verdict.
type change struct {
	key   rows.Key
	value wire.Value
}

// appendChange returns the value for the caller to fill in. Building a change elsewhere and copying it takes several times as long.
func appendChange(changes []change, partition *rows.Partition, space rows.Space, name []byte) ([]change, *wire.Value) {
	changes = append(changes, change{})
	c := &changes[len(changes)-1]
	c.key.Partition, c.key.Name, c.key.Space, c.key.Hash = partition.Name, name, space, partition.Hash(space, name)
	return changes, &c.value
}

// decodeTransaction appends a transaction's ID and then its effects to changes,
// all pointing into the input. It returns the ID's encoded record too.
func decodeTransaction(d *wire.Decoder, changes []change) (_ []change, record []byte) {
	var r ids.Record
	record = d.Unread()
	r.Decode(d)
	record = record[:len(record)-d.Len()]
	if !wellFormed(r.Verdict) || len(record) > ids.MaxRecord || len(r.Partition) > wire.MaxPartition || len(r.ID) > wire.MaxID {
		d.Fail()
		return changes, nil
	}
	var version wire.Version
	if outcome := wire.NewDecoder(outcomeIn(r.Verdict)); wire.Status(outcome.Byte()) == wire.Applied {
		version = wire.Version(outcome.Uvarint())
	}
	partition, space := rows.NewPartition(r.Partition), spaceTimely
	if r.Named {
		space = spaceNamed
	}
	changes, id := appendChange(changes, &partition, space, r.ID)
	id.Kind, id.Version, id.Bytes = wire.Bytes, version, r.Verdict
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		kind := wire.ValueKind(d.Byte())
		name := d.Bytes()
		var value *wire.Value
		changes, value = appendChange(changes, &partition, rows.Data, name)
		value.Kind, value.Version = kind, version
		switch kind {
		case wire.Bytes:
			value.Bytes = d.Bytes()
		case wire.Counter:
			value.Counter = d.Varint()
		}
		if kind > deletedPrefix || version == 0 || len(name) > wire.MaxKey || len(value.Bytes) > wire.MaxValue {
			d.Fail()
		}
	}
	return changes, record
}
