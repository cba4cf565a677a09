package record

import (
	"bytes"
	"encoding/binary"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
)

// Meta is the part of a shard's state that is not rows or IDs. It is copied by assignment, so what it points to is never changed.
type Meta struct {
	Shard    cluster.ShardID
	Position cluster.Position
	// Level is the highest of any entry. It chooses the stored form, so replicas
	// agree on that, and on their checksums, whatever their nodes have heard of the cluster's level.
	Level release.Level
	// Time is the shard's: the highest that an entry has had. It is zero at level 0.
	Time ids.Millis
	// Version is the last that a record has taken.
	Version wire.Version
	// Issuer is the last head that has recorded anything.
	Issuer  cluster.Issuer
	Horizon ids.Horizon
	Origin  Origin
	// Ranges is empty until one comes or goes, and so always at level 0.
	Ranges cluster.RangeTable
	// Pending is an encoded cross.Table. It is set only on the way to the disk and back.
	Pending []byte
	Feed    feed.State
	Moves   move.State
	// Earliest is when a call must have begun to use a named ID that has no row. It is zero until one is forgotten.
	Earliest ids.Millis
	// Inherited is above every version that a restore has brought, from level 1 on.
	Inherited wire.Version
	Locks     lockHistory
	// Resumed is the time of the last thaw or restore, from level 2 on.
	Resumed ids.Millis
	// Copied is past the time of every expiring ID that has a marker, from level 2 on.
	Copied ids.Millis
	// Lost is zero until a forced recovery at level 2.
	Lost Loss
	Gaps Gaps
}

// taggedMeta begins a meta from level 1 on. An untagged one begins with a uvarint, which these bytes are not.
var taggedMeta = bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64)

// metaFields has a field's tag, which is stored, as its index. A field that appends nothing is left out.
// One that a later level adds must do so until a record of that level sets it.
var metaFields = [...]struct {
	append func(*Meta, []byte) []byte
	decode func(*Meta, *wire.Decoder)
}{
	0: {
		func(m *Meta, b []byte) []byte { return append(b, byte(m.Level)) },
		func(m *Meta, d *wire.Decoder) { m.Level = release.Level(d.Byte()) },
	},
	1: {(*Meta).appendPlace, (*Meta).decodePlace},
	2: {
		func(m *Meta, b []byte) []byte { return appendUvarints(b, uint64(m.Time)) },
		func(m *Meta, d *wire.Decoder) { m.Time = decodeMillis(d) },
	},
	3: {
		func(m *Meta, b []byte) []byte { return appendUvarints(b, uint64(m.Version)) },
		func(m *Meta, d *wire.Decoder) { m.Version = wire.Version(d.Uvarint()) },
	},
	4: {
		func(m *Meta, b []byte) []byte { return appendIssuer(b, m.Issuer) },
		func(m *Meta, d *wire.Decoder) { m.Issuer = decodeIssuer(d) },
	},
	5: {
		func(m *Meta, b []byte) []byte { return m.Horizon.Append(b) },
		func(m *Meta, d *wire.Decoder) { m.Horizon.Decode(d) },
	},
	6: {
		func(m *Meta, b []byte) []byte { return m.Origin.appendStage(b) },
		func(m *Meta, d *wire.Decoder) { m.Origin.decodeStage(d) },
	},
	7: {
		func(m *Meta, b []byte) []byte { return m.Origin.appendSwitches(b) },
		func(m *Meta, d *wire.Decoder) { m.Origin.decodeSwitches(d) },
	},
	8: {(*Meta).appendRanges, (*Meta).decodeRanges},
	9: {
		func(m *Meta, b []byte) []byte { return m.Feed.Append(b) },
		func(m *Meta, d *wire.Decoder) { m.Feed.Decode(d) },
	},
	10: {
		func(m *Meta, b []byte) []byte { return append(b, m.Pending...) },
		func(m *Meta, d *wire.Decoder) { m.Pending = bytes.Clone(d.Rest()) },
	},
	11: {(*Meta).appendReplayed, (*Meta).decodeReplayed},
	12: {
		func(m *Meta, b []byte) []byte { return m.Moves.Append(b) },
		func(m *Meta, d *wire.Decoder) { m.Moves.Decode(d) },
	},
	13: {
		func(m *Meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.Earliest)) },
		func(m *Meta, d *wire.Decoder) { m.Earliest = decodeMillis(d) },
	},
	14: {
		func(m *Meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.Inherited)) },
		func(m *Meta, d *wire.Decoder) { m.Inherited = wire.Version(d.Uvarint()) },
	},
	15: {
		func(m *Meta, b []byte) []byte { return m.Feed.AppendBegan(b) },
		func(m *Meta, d *wire.Decoder) { m.Feed.Began.Decode(d) },
	},
	16: {
		func(m *Meta, b []byte) []byte { return m.Locks.append(b) },
		func(m *Meta, d *wire.Decoder) { m.Locks.decode(d) },
	},
	17: {
		func(m *Meta, b []byte) []byte { return m.Feed.AppendArchived(b) },
		func(m *Meta, d *wire.Decoder) { m.Feed.DecodeArchived(d) },
	},
	18: {
		func(m *Meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.Resumed)) },
		func(m *Meta, d *wire.Decoder) { m.Resumed = decodeMillis(d) },
	},
	19: {
		func(m *Meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.Copied)) },
		func(m *Meta, d *wire.Decoder) { m.Copied = decodeMillis(d) },
	},
	20: {(*Meta).appendLost, func(m *Meta, d *wire.Decoder) { m.Lost.decode(d) }},
	21: {(*Meta).appendGaps, func(m *Meta, d *wire.Decoder) { m.Gaps.decode(d) }},
}

// Append adds the stored form, which the meta's level chooses.
func (m *Meta) Append(b []byte) []byte {
	if m.Level == release.Level0 {
		return m.appendUntagged(b)
	}
	b = append(b, taggedMeta...)
	for tag, field := range metaFields {
		if body := field.append(m, nil); len(body) > 0 {
			b = wire.AppendBytes(append(b, byte(tag)), body)
		}
	}
	return b
}

// Decode reads the stored form of any level.
func (m *Meta) Decode(b []byte) error {
	*m = Meta{}
	b, tagged := bytes.CutPrefix(b, taggedMeta)
	d := wire.NewDecoder(b)
	if tagged {
		m.decodeFields(&d)
	} else {
		m.decodeUntagged(&d)
	}
	if d.Err() != nil {
		return Corrupt("the database's position")
	}
	return nil
}

func (m *Meta) decodeFields(d *wire.Decoder) {
	for tag, field := range metaFields {
		if d.More() && d.Unread()[0] == byte(tag) {
			d.Byte()
			body := wire.NewDecoder(d.Bytes())
			if field.decode(m, &body); body.Err() != nil || body.More() {
				d.Fail()
			}
		}
	}
	if d.More() || m.Level == release.Level0 || m.Level > release.Highest {
		d.Fail()
	}
}

func (m *Meta) appendPlace(b []byte) []byte {
	return appendUvarints(b, uint64(m.Shard), uint64(m.Position.Epoch), uint64(m.Position.Seq))
}

func (m *Meta) decodePlace(d *wire.Decoder) {
	m.Shard = cluster.ShardID(d.Uvarint())
	m.Position = cluster.Position{Epoch: cluster.Epoch(d.Uvarint()), Seq: cluster.Seq(d.Uvarint())}
}

func appendUnlessZero(b []byte, n uint64) []byte {
	if n == 0 {
		return b
	}
	return binary.AppendUvarint(b, n)
}

func appendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}
