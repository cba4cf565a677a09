package record

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/rows"
)

// Move is the record of one step in a move. Only a head makes one, on the state that it applies to, so it has no conditions.
type Move struct {
	move.Message

	// decode sets the number of changes in the body, and their highest version.
	Changes uint64
	Highest wire.Version
}

func (*Move) kind() recordKind { return kindMove }

func (p *Move) append(payload []byte) []byte { return p.Append(payload) }

func (p *Move) decode(body *wire.Decoder) {
	p.Decode(body)
	var err error
	switch p.Verb {
	case move.Offer:
		err = new(offeredFeed).decode(p.Body)
	case move.Piece, move.Acquire, move.Erase:
		err = EachMoved(p.Body, func(c *MovedChange) { p.Changes, p.Highest = p.Changes+1, max(p.Highest, c.Value.Version) })
	}
	if err != nil || new(cross.Table).Load(p.Pending) != nil {
		body.Fail()
	}
}

// Parse reads a message of another shard's head. It fails on any that could not be applied.
func (p *Move) Parse(encoded []byte) error {
	d := wire.NewDecoder(encoded)
	p.decode(&d)
	return d.Err()
}

// apply takes a version for each change, above those that the changes keep. It orders them in this shard's tables.
func (p *Move) apply(r *Reader) {
	m, state, before := r.meta, &r.meta.Moves, r.meta.Version
	state.Base = max(m.Base(), p.Base)
	m.Version = max(r.Version, p.Highest, p.Floor()) + wire.Version(p.Changes)
	switch p.Verb {
	case move.Offer:
		state.In = p.Clone()
		state.In.Number = r.Version
		var offered offeredFeed
		_ = offered.decode(p.Body) // decode has checked it
		if offered.settings.On() && !m.Feed.On() {
			since := int64(m.Time)
			// It lacks no record of any time, so a consumer that starts earlier is sent on to the source.
			if m.Origin.Stage == Empty {
				since = 0
			}
			// Of the versions since the last part, only this step's has a record.
			if m.Feed.KeepsParts(r.Level) {
				before = m.Version
			}
			m.Feed.Set(offered.settings, before, since, r.Level)
		}
		offered.noteArchives(m)
		m.Origin.use()
	case move.Piece:
		if state.In != nil {
			state.In = new(*state.In)
			state.In.Count++
		}
	case move.Drop:
		state.In = nil
		m.discardCopy(p.HashRange, r.Level)
	case move.Release:
		state.Out = p.Clone()
		state.Out.Verb, state.Out.Version = move.Acquire, m.Version
		m.assign(p.HashRange, p.To, 0, 0)
	case move.Acquire:
		state.In = nil
		m.carry(carriedIn(&p.Message))
		m.raiseGaps(Gaps{Came: m.Time + 1})
		m.assign(p.HashRange, m.Shard, p.From, p.Version)
	case move.Acquired:
		state.Out = nil
		m.discardCopy(p.HashRange, r.Level)
	case move.Reclaim:
		state.Out = nil
		m.assign(p.HashRange, m.Shard, p.From, p.Version)
	case move.Erased:
		erased := min(p.Count, uint64(len(state.Litter)))
		for _, litter := range state.Litter[:erased] {
			state.Void = state.Void.With(cluster.Ownership{HashRange: litter, Since: p.Query})
		}
		state.Litter, r.Asks.Freeze = state.Litter[erased:], true
	case move.Surveyed:
		state.Surveyed = p.Doubt
	case move.Reach:
		state.Reach = p.Version
	case move.Claim:
		m.claim(p.HashRange, p.Count > 0)
	case move.Yield:
		m.yield(cluster.Ownership{HashRange: p.HashRange, Shard: p.To, Since: uint64(p.Version)}, p.Count > 0)
		if p.Count > 0 && r.Level >= release.Level2 {
			state.Forfeited = state.Forfeited.With(cluster.Ownership{HashRange: p.HashRange, Shard: p.To, Since: uint64(m.Version)})
		}
	}
}

// discardCopy makes litter of rows that another shard has too. Where forfeited rows are kept, it forgets
// the forfeits in that range whose own rows are gone, or these would pass for them.
func (m *Meta) discardCopy(r cluster.HashRange, level release.Level) {
	state := &m.Moves
	over := func(o cluster.Ownership) bool { return o.Overlaps(r) && !slices.ContainsFunc(state.Litter, o.Overlaps) }
	if m.KeepsForfeits(level) && slices.ContainsFunc(state.Forfeited, over) {
		state.Forfeited = slices.DeleteFunc(slices.Clone(state.Forfeited), over)
	}
	state.Discard(r)
}

// KeepsForfeits reports whether a forfeited range may have the only copy of acknowledged writes, which the shard then keeps.
// A shard serves a range that has moved only if the service has gone back too, and that ends in a rebuild.
func (m *Meta) KeepsForfeits(level release.Level) bool {
	return level >= release.Level4 && m.Position.Epoch.Generation() > 0
}

// Base is move.State.Base. Until the first step, the versions have made only the shard's own jumps.
func (m *Meta) Base() wire.Version {
	return cmp.Or(m.Moves.Base, wire.Version(m.Issuer.Base(uint64(m.Version))), 1)
}

// Floor is the least version that the shard has after the step.
func (p *Move) Floor() wire.Version {
	switch p.Verb {
	case move.Acquire:
		return p.Version + 1 + p.Scatter()
	case move.Offer, move.Reclaim, move.Surveyed:
		return p.Version + 1
	}
	return 0
}

// Scatter keeps apart two histories of a shard that take a range in different moves.
func (p *Move) Scatter() wire.Version { return wire.Version(p.Nonce >> 32) }

// claim renews the word on a range that the shard has owned, so that it is later than any of a lost history.
func (m *Meta) claim(r cluster.HashRange, owned bool) {
	if owned {
		m.Ranges = m.Ranges.With(cluster.Ownership{HashRange: r, Shard: m.Shard, Since: uint64(m.Version)})
	} else {
		m.assign(r, m.Shard, m.Shard, m.Version-1)
	}
}

// yield takes another shard's word on a range.
func (m *Meta) yield(word cluster.Ownership, owned bool) {
	if owned {
		m.assign(word.HashRange, word.Shard, 0, 0)
		m.Moves.Discard(word.HashRange)
	}
	m.Ranges = m.Ranges.With(word)
}

// SpacePrefixes is that of a MovedChange that deletes a prefix.
const SpacePrefixes rows.Space = 'p'

// MovedChange says what a row has at its place in a copy. Later ones replace it.
type MovedChange struct {
	Space           rows.Space
	Partition, Name []byte
	Value           wire.Value
}

// Key returns that of its row in the tables.
func (c *MovedChange) Key() rows.Key { return new(rows.NewPartition(c.Partition)).Key(c.Space, c.Name) }

// Append encodes c for EachMoved.
func (c *MovedChange) Append(b []byte) []byte {
	return c.Value.Append(wire.AppendBytes(wire.AppendBytes(append(b, byte(c.Space)), c.Partition), c.Name))
}

func (c *MovedChange) valid() bool {
	row := Row{KeyRow, c.Partition, c.Name, c.Value}
	switch {
	case c.Space == SpaceTimely:
		row.Kind = ExpiringIDRow
	case c.Space != rows.Data && c.Space != SpaceNamed && c.Space != SpacePrefixes:
		return false
	case c.Space == SpacePrefixes || c.Value.Kind == wire.Missing:
		return isName(c.Partition, wire.MaxPartition) && len(c.Name) <= wire.MaxKey
	case c.Space == SpaceNamed:
		row.Kind = NamedIDRow
	}
	return row.valid()
}

// EachMoved visits encoded changes up to the first that is malformed.
func EachMoved(encoded []byte, visit func(*MovedChange)) error {
	var c MovedChange
	d := wire.NewDecoder(encoded)
	for d.More() {
		c.Space, c.Partition, c.Name = rows.Space(d.Byte()), d.Bytes(), d.Bytes()
		if c.Value.Decode(&d); d.Err() != nil || !c.valid() {
			return wire.ErrMalformed
		}
		visit(&c)
	}
	return nil
}
