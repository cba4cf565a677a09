package store

import (
	"fmt"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/feed"
)

// Ranges returns the range table as of the last entry applied.
func (s *Shard) Ranges() cluster.RangeTable { return s.applied.ranges }

// owners says what a shard owns in this state, given the number of founders.
func (m *meta) owners(founders int) cluster.Owners {
	return cluster.Owners{Founders: founders, Moved: m.ranges}
}

func (s *Shard) ownersIn(state *meta) cluster.Owners { return state.owners(int(s.env.shards.Load())) }

// elsewhere is why a shard does not answer for a partition. It does not look the ID up either, since only the owner has all of them.
type elsewhere cluster.Ownership

func (e elsewhere) Error() string { return fmt.Sprintf("the partition belongs to shard %d", e.Shard) }

// checkOwner returns why the shard does not answer for a partition in this state, or nil.
func (s *Shard) checkOwner(state *meta, partition []byte) error {
	if s.inDoubt(state) {
		return errInDoubt
	}
	if owners, h := s.ownersIn(state), cluster.HashOfBytes(partition); owners.Locate(h) != s.id {
		return elsewhere(owners.At(h))
	}
	return nil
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

func (a *Assign) apply(r *entryReader) {
	r.meta.version = max(r.version, a.After+1)
	r.meta.assign(a.HashRange, a.Shard, a.From, a.After)
}

// assign changes the table as of the shard's version. It leaves the shard unfit for a restore, which would set the versions anew.
func (m *meta) assign(r cluster.HashRange, to, from cluster.ShardID, after wire.Version) {
	m.ranges = m.ranges.With(cluster.Ownership{HashRange: r, Shard: to, Since: uint64(m.version)})
	m.origin.use()
	if to == m.shard {
		m.feed.Note(feed.Handover{HashRange: r, Version: m.version, Other: from, After: after, Came: true})
	} else {
		m.feed.Note(feed.Handover{HashRange: r, Version: m.version, Other: to})
	}
}

func (m *meta) appendRanges(b []byte) []byte {
	for _, o := range m.ranges {
		b = wire.AppendOwnership(b, o)
	}
	return b
}

func (m *meta) decodeRanges(d *wire.Decoder) {
	for d.More() {
		m.ranges = append(m.ranges, wire.DecodeOwnership(d))
	}
	if m.ranges.Check() != nil {
		d.Fail()
	}
}
