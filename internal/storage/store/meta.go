package store

import (
	"bytes"
	"encoding/binary"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/disk"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
)

// meta is the part of a shard's state that is not rows or IDs. It is copied by assignment, so what it points to is never changed.
type meta struct {
	shard    cluster.ShardID
	position cluster.Position
	// level is the highest of any entry. It chooses the stored form, so replicas
	// agree on that, and on their checksums, whatever their nodes have heard of the cluster's level.
	level release.Level
	// time is the shard's: the highest that an entry has had. It is zero at level 0.
	time ids.Millis
	// version is the last that a record has taken.
	version wire.Version
	// issuer is the last head that has recorded anything.
	issuer  cluster.Issuer
	horizon ids.Horizon
	origin  Origin
	// ranges is empty until one comes or goes, and so always at level 0.
	ranges cluster.RangeTable
	// pending is an encoded cross.Table. It is set only on the way to the disk and back.
	pending []byte
	feed    feed.State
	moves   move.State
	// earliest is when a call must have begun to use a named ID that has no row. It is zero until one is forgotten.
	earliest ids.Millis
	// inherited is above every version that a restore has brought, from level 1 on.
	inherited wire.Version
	locks     lockHistory
	// resumed is the time of the last thaw or restore, from level 2 on.
	resumed ids.Millis
	// copied is past the time of every expiring ID that has a stand-in, from level 2 on.
	copied ids.Millis
	// lost is zero until a forced recovery at level 2.
	lost loss
}

// taggedMeta begins a meta from level 1 on. An untagged one begins with a uvarint, which these bytes are not.
var taggedMeta = bytes.Repeat([]byte{0xff}, binary.MaxVarintLen64)

// metaFields has a field's tag, which is stored, as its index. A field that appends nothing is left out.
// One that a later level adds must do so until a record of that level sets it.
var metaFields = [...]struct {
	append func(*meta, []byte) []byte
	decode func(*meta, *wire.Decoder)
}{
	0: {
		func(m *meta, b []byte) []byte { return append(b, byte(m.level)) },
		func(m *meta, d *wire.Decoder) { m.level = release.Level(d.Byte()) },
	},
	1: {(*meta).appendPlace, (*meta).decodePlace},
	2: {
		func(m *meta, b []byte) []byte { return appendUvarints(b, uint64(m.time)) },
		func(m *meta, d *wire.Decoder) { m.time = decodeMillis(d) },
	},
	3: {
		func(m *meta, b []byte) []byte { return appendUvarints(b, uint64(m.version)) },
		func(m *meta, d *wire.Decoder) { m.version = wire.Version(d.Uvarint()) },
	},
	4: {
		func(m *meta, b []byte) []byte { return appendIssuer(b, m.issuer) },
		func(m *meta, d *wire.Decoder) { m.issuer = decodeIssuer(d) },
	},
	5: {
		func(m *meta, b []byte) []byte { return m.horizon.Append(b) },
		func(m *meta, d *wire.Decoder) { m.horizon.Decode(d) },
	},
	6: {
		func(m *meta, b []byte) []byte { return m.origin.appendStage(b) },
		func(m *meta, d *wire.Decoder) { m.origin.decodeStage(d) },
	},
	7: {
		func(m *meta, b []byte) []byte { return m.origin.appendSwitches(b) },
		func(m *meta, d *wire.Decoder) { m.origin.decodeSwitches(d) },
	},
	8: {(*meta).appendRanges, (*meta).decodeRanges},
	9: {
		func(m *meta, b []byte) []byte { return m.feed.Append(b) },
		func(m *meta, d *wire.Decoder) { m.feed.Decode(d) },
	},
	10: {
		func(m *meta, b []byte) []byte { return append(b, m.pending...) },
		func(m *meta, d *wire.Decoder) { m.pending = bytes.Clone(d.Rest()) },
	},
	11: {(*meta).appendReplayed, (*meta).decodeReplayed},
	12: {
		func(m *meta, b []byte) []byte { return m.moves.Append(b) },
		func(m *meta, d *wire.Decoder) { m.moves.Decode(d) },
	},
	13: {
		func(m *meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.earliest)) },
		func(m *meta, d *wire.Decoder) { m.earliest = decodeMillis(d) },
	},
	14: {
		func(m *meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.inherited)) },
		func(m *meta, d *wire.Decoder) { m.inherited = wire.Version(d.Uvarint()) },
	},
	15: {
		func(m *meta, b []byte) []byte { return m.feed.AppendBegan(b) },
		func(m *meta, d *wire.Decoder) { m.feed.Began.Decode(d) },
	},
	16: {
		func(m *meta, b []byte) []byte { return m.locks.append(b) },
		func(m *meta, d *wire.Decoder) { m.locks.decode(d) },
	},
	17: {
		func(m *meta, b []byte) []byte { return m.feed.AppendArchived(b) },
		func(m *meta, d *wire.Decoder) { m.feed.DecodeArchived(d) },
	},
	18: {
		func(m *meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.resumed)) },
		func(m *meta, d *wire.Decoder) { m.resumed = decodeMillis(d) },
	},
	19: {
		func(m *meta, b []byte) []byte { return appendUnlessZero(b, uint64(m.copied)) },
		func(m *meta, d *wire.Decoder) { m.copied = decodeMillis(d) },
	},
	20: {(*meta).appendLost, func(m *meta, d *wire.Decoder) { m.lost.decode(d) }},
}

func (m *meta) append(b []byte) []byte {
	if m.level == release.Level0 {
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

func (m *meta) decode(b []byte) error {
	*m = meta{}
	b, tagged := bytes.CutPrefix(b, taggedMeta)
	d := wire.NewDecoder(b)
	if tagged {
		m.decodeFields(&d)
	} else {
		m.decodeUntagged(&d)
	}
	if d.Err() != nil {
		return corrupt("the database's position")
	}
	return nil
}

func (m *meta) decodeFields(d *wire.Decoder) {
	for tag, field := range metaFields {
		if d.More() && d.Unread()[0] == byte(tag) {
			d.Byte()
			body := wire.NewDecoder(d.Bytes())
			if field.decode(m, &body); body.Err() != nil || body.More() {
				d.Fail()
			}
		}
	}
	if d.More() || m.level == release.Level0 || m.level > release.Highest {
		d.Fail()
	}
}

func (m *meta) appendPlace(b []byte) []byte {
	return appendUvarints(b, uint64(m.shard), uint64(m.position.Epoch), uint64(m.position.Seq))
}

func (m *meta) decodePlace(d *wire.Decoder) {
	m.shard = cluster.ShardID(d.Uvarint())
	m.position = cluster.Position{Epoch: cluster.Epoch(d.Uvarint()), Seq: cluster.Seq(d.Uvarint())}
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

// readMeta gives the position of a database that has just been opened, if its files
// agree on one. It returns the zero value for a database that was never flushed.
func readMeta(db *disk.DB) (m meta, err error) {
	if err := db.CheckSequence(); err != nil {
		return m, err
	}
	err = db.Read(func(r *disk.Reader) (err error) {
		m, err = metaIn(r)
		return err
	})
	return m, err
}

func metaIn(r reader) (m meta, _ error) {
	b, err := r.Get(metaKey)
	if b != nil {
		err = m.decode(b)
	}
	return m, err
}
