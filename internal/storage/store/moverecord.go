package store

import (
	"cmp"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/rows"
)

// Move is the record of one step in a move. Only a head makes one, on the state that it applies to, so it has no conditions.
type Move struct {
	move.Message

	// decode sets the number of changes in the body, and their highest version.
	changes uint64
	highest wire.Version
}

func (*Move) kind() recordKind               { return kindMove }
func (p *Move) append(payload []byte) []byte { return p.Append(payload) }

func (p *Move) decode(body *wire.Decoder) {
	p.Decode(body)
	var err error
	switch p.Verb {
	case move.Offer:
		err = new(offeredFeed).decode(p.Body)
	case move.Piece, move.Acquire, move.Erase:
		err = eachMoved(p.Body, func(c *movedChange) { p.changes, p.highest = p.changes+1, max(p.highest, c.value.Version) })
	}
	if err != nil || new(cross.Table).Load(p.Pending) != nil {
		body.Fail()
	}
}

// parse reads a message of another shard's head. It fails on any that could not be applied.
func (p *Move) parse(encoded []byte) error {
	d := wire.NewDecoder(encoded)
	p.decode(&d)
	return d.Err()
}

// apply takes a version for each change, above those that the changes keep. It orders them in this shard's tables.
func (p *Move) apply(r *entryReader) {
	m, state, before := r.meta, &r.meta.moves, r.meta.version
	state.Base = max(m.base(), p.Base)
	m.version = max(r.version, p.highest, p.floor()) + wire.Version(p.changes)
	switch p.Verb {
	case move.Offer:
		state.In = p.Clone()
		state.In.Number = r.version
		var offered offeredFeed
		_ = offered.decode(p.Body) // decode has checked it
		if offered.settings.On() && !m.feed.On() {
			since := int64(m.time)
			// It lacks no record of any time, so a consumer that starts earlier is sent on to the source.
			if m.origin.Stage == Empty {
				since = 0
			}
			// Of the versions since the last part, only this step's has a record.
			if m.feed.KeepsParts(r.level) {
				before = m.version
			}
			m.feed.Set(offered.settings, before, since, r.level)
		}
		offered.noteArchives(m)
		m.origin.use()
	case move.Piece:
		if state.In != nil {
			state.In = new(*state.In)
			state.In.Count++
		}
	case move.Drop:
		state.In = nil
		state.Discard(p.HashRange)
	case move.Release:
		state.Out = p.Clone()
		state.Out.Verb, state.Out.Version = move.Acquire, m.version
		m.assign(p.HashRange, p.To, 0, 0)
	case move.Acquire:
		state.In = nil
		m.carry(carriedIn(&p.Message))
		m.assign(p.HashRange, m.shard, p.From, p.Version)
	case move.Acquired:
		state.Out = nil
		state.Discard(p.HashRange)
	case move.Reclaim:
		state.Out = nil
		m.assign(p.HashRange, m.shard, p.From, p.Version)
	case move.Erased:
		erased := min(p.Count, uint64(len(state.Litter)))
		for _, litter := range state.Litter[:erased] {
			state.Void = state.Void.With(cluster.Ownership{HashRange: litter, Since: p.Query})
		}
		state.Litter, r.asks.freeze = state.Litter[erased:], true
	case move.Surveyed:
		state.Surveyed = p.Doubt
	case move.Reach:
		state.Reach = p.Version
	case move.Claim:
		m.claim(p.HashRange, p.Count > 0)
	case move.Yield:
		m.yield(cluster.Ownership{HashRange: p.HashRange, Shard: p.To, Since: uint64(p.Version)}, p.Count > 0)
		if p.Count > 0 && r.level >= release.Level2 {
			state.Forfeited = state.Forfeited.With(cluster.Ownership{HashRange: p.HashRange, Shard: p.To, Since: uint64(m.version)})
		}
	}
}

// base is move.State.Base. Until the first step, the versions have made only the shard's own jumps.
func (m *meta) base() wire.Version {
	return cmp.Or(m.moves.Base, wire.Version(m.issuer.Base(uint64(m.version))), 1)
}

// floor is the least version that the shard has after the step.
func (p *Move) floor() wire.Version {
	switch p.Verb {
	case move.Acquire:
		return p.Version + 1 + p.scatter()
	case move.Offer, move.Reclaim, move.Surveyed:
		return p.Version + 1
	}
	return 0
}

// scatter keeps apart two histories of a shard that take a range in different moves.
func (p *Move) scatter() wire.Version { return wire.Version(p.Nonce >> 32) }

// claim renews the word on a range that the shard has owned, so that it is later than any of a lost history.
func (m *meta) claim(r cluster.HashRange, owned bool) {
	if owned {
		m.ranges = m.ranges.With(cluster.Ownership{HashRange: r, Shard: m.shard, Since: uint64(m.version)})
	} else {
		m.assign(r, m.shard, m.shard, m.version-1)
	}
}

// yield takes another shard's word on a range.
func (m *meta) yield(word cluster.Ownership, owned bool) {
	if owned {
		m.assign(word.HashRange, word.Shard, 0, 0)
		m.moves.Discard(word.HashRange)
	}
	m.ranges = m.ranges.With(word)
}

// applyMove follows the reading of a step with what it does to the rows, the holds and the decisions.
func (s *Shard) applyMove(p *Move) error {
	if p.changes > 0 {
		if err := s.loadMoved(p); err != nil {
			return err
		}
	}
	switch p.Verb {
	case move.Release, move.Yield:
		s.pending.Release(p.HashRange)
	case move.Acquire, move.Reclaim:
		// A head has executed no call since this entry.
		if err := s.loadPending(func(t pendingTable) error { return t.Load(p.Pending) }); err != nil {
			return err
		}
	case move.Claim:
	case move.Reach:
		s.mover.stirred = true
		return nil
	case move.Erased:
		for _, erased := range s.applied.moves.Void {
			if erased.Since == p.Query {
				s.ids.Void(erased.HashRange)
			}
		}
		return nil
	default:
		return nil
	}
	s.digests = digests{}
	s.breakLatches(func(l *longCall) bool { return p.Has(cluster.HashOf(l.partition)) })
	return nil
}

func (s *Shard) loadMoved(p *Move) error {
	var encoded []byte
	local := s.applied.version - wire.Version(p.changes)
	return eachMoved(p.Body, func(c *movedChange) {
		switch local++; c.space {
		case spaceTimely:
			encoded = s.loadExpiringID(encoded, c.partition, c.name, c.value.Bytes)
		case spacePrefixes:
			s.rows.DeletePrefix(c.partition, c.name, local)
		default:
			s.rows.Load(new(c.key()), &c.value, local)
		}
	})
}

// spacePrefixes marks a movedChange that deletes a prefix.
const spacePrefixes rows.Space = 'p'

// movedChange says what a row has at its place in a copy. Later ones replace it.
type movedChange struct {
	space           rows.Space
	partition, name []byte
	value           wire.Value
}

func (c *movedChange) key() rows.Key { return new(rows.NewPartition(c.partition)).Key(c.space, c.name) }

func (c *movedChange) append(b []byte) []byte {
	return c.value.Append(wire.AppendBytes(wire.AppendBytes(append(b, byte(c.space)), c.partition), c.name))
}

func (c *movedChange) valid() bool {
	row := Row{KeyRow, c.partition, c.name, c.value}
	switch {
	case c.space == spaceTimely:
		row.Kind = ExpiringIDRow
	case c.space != rows.Data && c.space != spaceNamed && c.space != spacePrefixes:
		return false
	case c.space == spacePrefixes || c.value.Kind == wire.Missing:
		return isName(c.partition, wire.MaxPartition) && len(c.name) <= wire.MaxKey
	case c.space == spaceNamed:
		row.Kind = NamedIDRow
	}
	return row.valid()
}

// eachMoved visits encoded changes up to the first that is malformed.
func eachMoved(encoded []byte, visit func(*movedChange)) error {
	var c movedChange
	d := wire.NewDecoder(encoded)
	for d.More() {
		c.space, c.partition, c.name = rows.Space(d.Byte()), d.Bytes(), d.Bytes()
		if c.value.Decode(&d); d.Err() != nil || !c.valid() {
			return wire.ErrMalformed
		}
		visit(&c)
	}
	return nil
}
