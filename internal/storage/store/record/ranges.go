package record

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/feed"
)

// Owners says what a shard owns in this state, given the number of founders.
func (m *Meta) Owners(founders int) cluster.Owners {
	return cluster.Owners{Founders: founders, Moved: m.Ranges}
}

// Assign is the record that changes the range table. The shard owns the range from then on if it is the
// one named, and otherwise sends its calls there. No rows or IDs move, and its sender must see to it that no two shards own a hash.
// Only tests send it, to keep a range in a state that a move passes through in an instant.
type Assign struct {
	cluster.HashRange
	Shard cluster.ShardID
	// After is the version at which the former owner let go. The table's Since and all later versions lie above it.
	After wire.Version
	// From is the former owner of a range that comes. Consumers of the change feed find its earlier records there.
	From cluster.ShardID
}

func (*Assign) kind() recordKind { return kindAssign }

func (a *Assign) append(payload []byte) []byte {
	payload = wire.AppendOwnership(payload, cluster.Ownership{HashRange: a.HashRange, Shard: a.Shard, Since: uint64(a.After)})
	return appendUvarints(payload, uint64(a.From))
}

func (a *Assign) decode(body *wire.Decoder) {
	o := wire.DecodeOwnership(body)
	*a = Assign{o.HashRange, o.Shard, wire.Version(o.Since), cluster.ShardID(min(body.Uvarint(), cluster.MaxShards-1))}
}

func (a *Assign) apply(r *Reader) {
	r.meta.Version = max(r.Version, a.After+1)
	r.meta.assign(a.HashRange, a.Shard, a.From, a.After)
}

// assign changes the table as of the shard's version. It leaves the shard unfit for a restore, which would set the versions anew.
func (m *Meta) assign(r cluster.HashRange, to, from cluster.ShardID, after wire.Version) {
	m.Ranges = m.Ranges.With(cluster.Ownership{HashRange: r, Shard: to, Since: uint64(m.Version)})
	m.Origin.use()
	if to == m.Shard {
		m.Feed.Note(feed.Handover{HashRange: r, Version: m.Version, Other: from, After: after, Came: true})
	} else {
		m.Feed.Note(feed.Handover{HashRange: r, Version: m.Version, Other: to})
	}
}

func (m *Meta) appendRanges(b []byte) []byte {
	for _, o := range m.Ranges {
		b = wire.AppendOwnership(b, o)
	}
	return b
}

func (m *Meta) decodeRanges(d *wire.Decoder) {
	for d.More() {
		m.Ranges = append(m.Ranges, wire.DecodeOwnership(d))
	}
	if m.Ranges.Check() != nil {
		d.Fail()
	}
}
