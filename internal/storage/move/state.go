package move

import (
	"encoding/binary"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// State is the part of a shard's meta that belongs to moves. It is copied by assignment, so what it points to is never changed.
//
// Invariant: each row of the shard lies in a range that it owns, in that of In or Out, or in Litter, and those do not overlap.
// Only expiring IDs stay behind. They lie by time and go by their age, so an erasure only makes them Void.
type State struct {
	// In is the Offer of the copy that the shard is being given, with its number and count.
	In *Message
	// Out is the Acquire of a range that it has released, until the target has that.
	Out *Message
	// Litter has the ranges whose rows are to be erased, oldest first.
	Litter []cluster.HashRange
	// Surveyed is the last doubt that a survey has ended.
	Surveyed cluster.Epoch
	// Base is the highest of any shard that it has heard of, for a cluster.Ceiling. It is zero until the first step.
	Base wire.Version
	// Reach is how far a step may raise the versions, once the entry that says so has committed. Each new head goes on above it.
	Reach wire.Version
	// Void has the erased ranges. Since is the sequence number of the entry that ended the erasure. Every replica
	// ends a flush there, and the range's expiring IDs in that flush and in earlier ones do not count.
	Void cluster.RangeTable
	// Forfeited has the ranges that the shard owned until a survey showed that they had moved, each with the shard's version then.
	// It may have served them meanwhile. It is empty below release.Level2.
	Forfeited cluster.RangeTable
}

// hasForfeited is added to the encoded length of Void.
const hasForfeited = 1 << 32

// Idle reports whether the state asks nothing of a head.
func (s *State) Idle() bool { return s.In == nil && s.Out == nil && len(s.Litter) == 0 }

// Discard adds a range to the litter.
func (s *State) Discard(r cluster.HashRange) { s.Litter = append(slices.Clip(s.Litter), r) }

// HasRowsIn reports whether the shard may have rows in a part of r that it does not own.
func (s *State) HasRowsIn(r cluster.HashRange) bool {
	return s.In != nil && s.In.Overlaps(r) || s.Out != nil && s.Out.Overlaps(r) || slices.ContainsFunc(s.Litter, r.Overlaps)
}

// Append adds nothing for the zero value.
func (s *State) Append(b []byte) []byte {
	if s.Base == 0 {
		return b
	}
	b = appendOptional(appendOptional(binary.AppendUvarint(b, uint64(s.Surveyed)), s.In), s.Out)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Base)), uint64(s.Reach))
	if len(s.Forfeited) == 0 {
		b = binary.AppendUvarint(b, uint64(len(s.Void)))
	} else {
		b = binary.AppendUvarint(binary.AppendUvarint(b, hasForfeited|uint64(len(s.Void))), uint64(len(s.Forfeited)))
	}
	for _, o := range slices.Concat(s.Forfeited, s.Void) {
		b = wire.AppendOwnership(b, o)
	}
	for _, r := range s.Litter {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.First)), uint64(r.Last))
	}
	return b
}

// Decode reads all that is left into memory of the state's own.
func (s *State) Decode(d *wire.Decoder) {
	*s = State{Surveyed: cluster.Epoch(d.Uvarint()), In: decodeOptional(d), Out: decodeOptional(d), Base: wire.Version(d.Uvarint())}
	s.Reach = wire.Version(d.Uvarint())
	voids := d.Uvarint()
	if voids&hasForfeited != 0 {
		s.Forfeited = decodeTable(d, d.Uvarint())
	}
	if s.Void = decodeTable(d, voids&^hasForfeited); s.Base == 0 {
		d.Fail()
	}
	for d.More() {
		s.Litter = append(s.Litter, decodeRange(d))
	}
}

func decodeTable(d *wire.Decoder, length uint64) (table cluster.RangeTable) {
	for ; length > 0 && d.Err() == nil; length-- {
		table = append(table, wire.DecodeOwnership(d))
	}
	if table.Check() != nil {
		d.Fail()
	}
	return table
}

func appendOptional(b []byte, m *Message) []byte {
	if m == nil {
		return append(b, 0)
	}
	return m.Append(append(b, 1))
}

func decodeOptional(d *wire.Decoder) *Message {
	if d.Byte() == 0 {
		return nil
	}
	var m Message
	m.Decode(d)
	return m.Clone()
}

// Clone returns a message that shares no memory with m.
func (m *Message) Clone() *Message {
	clone := *m
	clone.Body, clone.Pending = slices.Clone(m.Body), slices.Clone(m.Pending)
	return &clone
}
