package feed

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/rows"
)

// KeptValues says which large values must stay although their rows no longer have them.
//
// A record may lack a value only if a later record replaces it. A range that leaves loses its rows
// without any record, so its values stay for as long as their records do, whatever their own floor.
func (s *State) KeptValues() packs.Kept {
	if !s.On() {
		return packs.Kept{Above: ^wire.Version(0)}
	}
	kept := packs.Kept{Above: s.Floors.Values}
	if s.lastDeparture() > 0 {
		kept.Also = new(*s).hasLeft
	}
	return kept
}

// hasLeft reports whether the feed has the record of a version, and the row's range has left the shard since.
func (s *State) hasLeft(row []byte, version wire.Version) bool {
	partition, _, _ := rows.SplitStored(row)
	hash := cluster.HashOfBytes(partition)
	return version > s.Floors.Records && slices.ContainsFunc(s.Handovers, func(h Handover) bool { return !h.Came && h.Version > version && h.Has(hash) })
}

// lastDeparture returns the version at which a range last left the shard, or zero.
func (s *State) lastDeparture() wire.Version {
	for _, h := range slices.Backward(s.Handovers) {
		if !h.Came {
			return h.Version
		}
	}
	return 0
}

// withLeftValues returns the milestones, with the values that may stay only for a range that has left counted among their records.
func (s *State) withLeftValues(milestones []Milestone) []Milestone {
	last := s.lastDeparture()
	if last == 0 {
		return milestones
	}
	milestones = slices.Clone(milestones)
	for i := 0; i < len(milestones) && milestones[i].Version <= s.Floors.Values; i++ {
		if milestones[i].Bytes += milestones[i].ValueBytes; milestones[i].Version >= last {
			break
		}
	}
	return milestones
}
