package move

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Standing is what a shard shows in a survey.
type Standing struct {
	// Words is its range table, with what its incoming copy proves of that range's owner.
	Words cluster.RangeTable
	// Leaving is the range that it has released and still has, with the target. Its Since is zero if there is none.
	Leaving cluster.Ownership
	// Head has the jumps of the shard's versions, lost ones too.
	Head cluster.Issuer
}

// StandingOf returns that of a shard with this table and head.
func (s *State) StandingOf(table cluster.RangeTable, head cluster.Issuer) (standing Standing) {
	standing.Words, standing.Head = table, head
	// The source may have lost its own knowledge of the range, and its release may be on its way here.
	if in := s.In; in != nil {
		standing.Words = cluster.Latest([]cluster.RangeTable{table, {{HashRange: in.HashRange, Shard: in.From, Since: uint64(in.Version)}}})
	}
	if out := s.Out; out != nil {
		standing.Leaving = cluster.Ownership{HashRange: out.HashRange, Shard: out.To, Since: uint64(out.Version)}
	}
	return standing
}

// Append encodes s.
func (s *Standing) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Head.Era)), uint64(s.Head.Epoch))
	b = wire.AppendOwnership(b, s.Leaving)
	for _, o := range s.Words {
		b = wire.AppendOwnership(b, o)
	}
	return b
}

func decodeStanding(encoded []byte) (s Standing, sound bool) {
	d := wire.NewDecoder(encoded)
	s.Head = cluster.Issuer{Era: cluster.Era(d.Uvarint()), Epoch: cluster.Epoch(d.Uvarint())}
	for s.Leaving = wire.DecodeOwnership(&d); d.More(); {
		s.Words = append(s.Words, wire.DecodeOwnership(&d))
	}
	return s, d.Err() == nil && s.Words.Check() == nil
}

// Survey gathers the standings of all other shards, until two passes have found each in the same doubt.
// One that loses entries after its last answer makes a survey of its own, which sees this shard's result.
type Survey struct {
	// Query names the present pass.
	Query uint64

	self              cluster.ShardID
	answers, previous []answer
	missing           int
}

type answer struct {
	Standing
	given         bool
	doubt         cluster.Epoch
	version, base wire.Version
}

// NewSurvey begins one among so many shards. The query must be random.
func NewSurvey(self cluster.ShardID, shards int, query uint64) *Survey {
	s := &Survey{Query: query, self: self, answers: make([]answer, max(shards, int(self)+1))}
	s.beginPass()
	return s
}

func (s *Survey) beginPass() {
	s.answers = make([]answer, len(s.answers))
	s.answers[s.self].given, s.missing, s.Query = true, len(s.answers)-1, s.Query+1
}

// Awaited lists the shards that have yet to answer in this pass. The survey is complete when there is none.
func (s *Survey) Awaited() (shards []cluster.ShardID) {
	for id := range s.answers {
		if !s.answers[id].given {
			shards = append(shards, cluster.ShardID(id))
		}
	}
	return shards
}

// Complete reports whether Conclude may be called.
func (s *Survey) Complete() bool { return s.missing == 0 }

// Take counts a Table, and reports whether another pass has begun.
func (s *Survey) Take(m *Message) (again bool) {
	standing, sound := decodeStanding(m.Body)
	if !sound || m.Query != s.Query || int(m.From) >= len(s.answers) || s.answers[m.From].given {
		return false
	}
	s.answers[m.From] = answer{standing, true, m.Doubt, m.Version, m.Base}
	if s.missing--; s.missing > 0 || slices.EqualFunc(s.answers, s.previous, func(a, b answer) bool { return a.doubt == b.doubt }) {
		return false
	}
	s.previous = s.answers
	s.beginPass()
	return true
}

// End returns the step that takes a shard with this head, version and base above the versions of every history of every shard.
func (s *Survey) End(head cluster.Issuer, version, base wire.Version, random uint64) Message {
	var ceiling cluster.Ceiling
	ceiling.Count(head)
	for i := range s.previous {
		version = max(version, s.previous[i].version)
	}
	latest := version
	for i := range s.answers {
		a := &s.answers[i]
		ceiling.Count(a.Head)
		base, latest = max(base, a.base), max(latest, a.version)
	}
	above, newBase := ceiling.Raise(uint64(base), uint64(version), random)
	return Message{Verb: Surveyed, Version: max(wire.Version(above), latest), Base: wire.Version(newBase)}
}

// MayHaveLeft reports whether another shard has a range by a later word than the shard's own. That may have left it in a lost history.
func (s *Survey) MayHaveLeft(own cluster.Owners) bool {
	for id := range s.answers {
		for _, word := range s.answers[id].Words {
			for h := word.First; word.Shard != s.self; h++ {
				ours := own.At(h)
				if word.Since > ours.Since {
					return true
				} else if h = ours.Last; h >= word.Last {
					break
				}
			}
		}
	}
	return false
}

// Conclude returns the Claims and Yields that bring a shard's table in line with the others'. If adopt is set, it also claims,
// empty, the ranges that were last given to it and that no shard has any more.
func (s *Survey) Conclude(own cluster.Owners, state *State, adopt bool) (steps []Message) {
	tables := make([]cluster.RangeTable, len(s.answers))
	// returning has the ranges that are on their way here, each with its source.
	var returning cluster.RangeTable
	// sent has the words that name this shard, even those that later ones overrule.
	sent := make([]cluster.RangeTable, len(s.answers))
	for id := range s.answers {
		a := &s.answers[id]
		sent[id] = slices.DeleteFunc(slices.Clone(a.Words), func(word cluster.Ownership) bool { return word.Shard != s.self })
		if tables[id] = a.Words; a.Leaving.Since > 0 && a.Leaving.Shard == s.self {
			returning = cluster.Latest([]cluster.RangeTable{returning, {{HashRange: a.Leaving.HashRange, Shard: cluster.ShardID(id), Since: a.Leaving.Since}}})
		}
	}
	others, sources := cluster.Owners{Founders: own.Founders, Moved: cluster.Latest(tables)}, cluster.Owners{Founders: own.Founders, Moved: returning}
	gifts := cluster.Owners{Founders: own.Founders, Moved: cluster.Latest(sent)}
	for h := cluster.Hash(0); ; h++ {
		ours, theirs, source, gift := own.At(h), others.At(h), sources.At(h), gifts.At(h)
		part := ours.Within(theirs.HashRange).Within(source.HashRange).Within(gift.HashRange)
		owned, later := ours.Shard == s.self, theirs.Since > ours.Since
		claim, yield := Message{Verb: Claim, HashRange: part}, Message{Verb: Yield, HashRange: part, To: theirs.Shard, Version: wire.Version(theirs.Since)}
		switch named := theirs.Shard == s.self; {
		case later && named && source.Since == theirs.Since:
			// The source has newer rows, and either hands them over or takes the range back.
			yield.To, yield.Version = source.Shard, yield.Version-1
			steps = append(steps, yield)
		case later && named && (owned || adopt && source.Since == 0 && !state.HasRowsIn(part)), owned && !later:
			steps = append(steps, claim)
		case later && named && (source.Since > 0 || state.HasRowsIn(part)):
			// No older release may be acquired or taken back, and a word that named this shard would make it the owner.
			yield.To, yield.Version = ours.Shard, yield.Version-1
			steps = append(steps, yield)
		case later && !named && (owned || source.Since > 0 || state.HasRowsIn(part) || gift.Since > ours.Since):
			// In the last case it has forgotten passing the range on. Without its word, a loss of the owner would leave none that names that.
			steps = append(steps, yield)
		}
		if h = part.Last; h == cluster.AllHashes.Last {
			return steps
		}
	}
}
