// Package feed keeps a shard's committed records under their versions, and reads them for consumers.
//
// The newest lie in a Tail in memory. Each flush appends them to the database as tables that overlap
// no other, so they are never merged with rows, and snapshots carry them.
//
// While the feed is off, it still keeps the parts of commits over several partitions, and nothing
// else. A forced recovery can split such a commit, and no other trace of it may be left by then.
//
// Invariants:
//
//   - If it is on, then above the floor every version that the shard has had after any record is that of a record here.
//     So a version that is none of those belongs to another history.
//   - The State changes only by records, so all replicas have the same floors and the same records above them.
//     How they are divided into blocks and tables is each replica's own affair.
//   - A record leaves memory only once it is on disk, and the disk only once a floor on disk has passed it.
//   - A reader shares no lock with the shard's owner that is held for more than a few assignments, and no reader holds a floor back.
//     Only an archive does, through the State, and never past Keep.
package feed

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// Floors says what a feed no longer has.
type Floors struct {
	// Records is the last version whose record is gone, and Time the first at which none is.
	Records wire.Version
	Time    int64
	// Values is the last version whose large values may go once their rows have changed.
	Values wire.Version
}

func (f Floors) orAbove(o Floors) Floors {
	return Floors{max(f.Records, o.Records), max(f.Time, o.Time), max(f.Values, o.Values, o.Records)}
}

// Handover is a range that has come to the shard, or gone from it.
type Handover struct {
	cluster.HashRange
	// Version is that of the shard's own record of it.
	Version wire.Version
	// Other is the shard that it has come from or gone to.
	Other cluster.ShardID
	// After is the version at which Other let go of a range that Came.
	After wire.Version
	Came  bool
}

// Leap is a stretch in which the shard's time may have been ahead of the clocks. What was written then has a later time.
type Leap struct {
	From  int64 `json:"from_ms"`
	Until int64 `json:"until_ms"`
}

// Has reports whether a time lies in it.
func (l Leap) Has(time int64) bool { return l.From < time && time < l.Until }

// State is the part of a shard's meta that belongs to its feed. It is copied by assignment, so its lists are never changed.
type State struct {
	changes.Settings
	Floors Floors
	// Began is where the feed was turned on, while the floors are below that. Only parts have records before it.
	Began Floors
	// Slots has one for each archive from level 3 on, where those without a name count as one. Archived is the latest time of any archive, with a slot or without, or zero.
	Slots    []changes.Slot
	Archived int64
	Leap     Leap
	// LastPart is the version of the newest part of a commit over several partitions.
	LastPart wire.Version
	// Handovers are those from the floor on, oldest first.
	Handovers []Handover
}

// partsKept must outlast an outage that ends in a forced recovery.
var partsKept = changes.Settings{Keep: 72 * time.Hour, Size: 1 << 30}

// kept returns the settings that the floors follow.
func (s *State) kept() changes.Settings {
	if s.On() {
		return s.Settings
	}
	return partsKept
}

// Used reports whether the shard has ever had a feed, or kept a part.
func (s *State) Used() bool { return s.On() || s.LastPart != 0 || s.Floors != Floors{} }

// End returns the version that the next record follows, in a shard that has come to this one.
func (s *State) End(version wire.Version) wire.Version {
	if s.On() {
		return version
	}
	return max(s.LastPart, s.Floors.Records)
}

// Whole returns the floors above which the feed has every record.
func (s *State) Whole() Floors { return s.Floors.orAbove(s.Began) }

// KeepsParts reports whether turning the feed on at a level would leave earlier parts in it.
func (s *State) KeepsParts(level release.Level) bool {
	return level >= release.Level2 && !s.On() && s.LastPart > s.Floors.Records
}

// Set takes new settings, in a shard that has come to this version and time.
func (s *State) Set(to changes.Settings, version wire.Version, time int64, level release.Level) {
	if to.On() && s.KeepsParts(level) {
		s.Began, s.Floors.Values = Floors{version, time, version}, version
	} else if to.On() != s.On() || !to.On() && s.KeepsParts(level) {
		s.Raise(Floors{version, time, version})
	}
	if level >= release.Level3 {
		// A longer Keep must not bring back an archive that a shorter one has let go.
		s.forget(func(slot changes.Slot) bool { return slot.Time < s.keptSince(time) })
	}
	if s.Settings = to; !to.On() {
		s.Slots, s.Archived, s.Leap = nil, 0, Leap{}
	}
}

// Restart drops all records, in a shard whose rows have changed without any.
func (s *State) Restart(version wire.Version, time int64) {
	if s.On() {
		s.Raise(Floors{version, time, version})
	}
}

// Raise lowers no floor.
func (s *State) Raise(to Floors) {
	if s.Floors = s.Floors.orAbove(to); s.Floors.Records >= s.Began.Records {
		s.Floors, s.Began = s.Whole(), Floors{}
	}
	for len(s.Handovers) > 0 && s.Handovers[0].Version < s.Floors.Records {
		s.Handovers = s.Handovers[1:]
	}
}

// Note adds the newest handover.
func (s *State) Note(h Handover) {
	if s.On() {
		s.Handovers = append(slices.Clip(s.Handovers), h)
	}
}

// Append encodes f.
func (f Floors) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendVarint(binary.AppendUvarint(b, uint64(f.Records)), f.Time), uint64(f.Values))
}

// Decode reads what Append wrote.
func (f *Floors) Decode(d *wire.Decoder) {
	*f = Floors{wire.Version(d.Uvarint()), d.Varint(), wire.Version(d.Uvarint())}
}

// AppendBegan encodes what Append leaves out, if it is set.
func (s *State) AppendBegan(b []byte) []byte {
	if s.Began == (Floors{}) {
		return b
	}
	return s.Began.Append(b)
}

// Append adds nothing unless the state is Used.
func (s *State) Append(b []byte) []byte {
	if !s.Used() {
		return b
	}
	b = binary.AppendUvarint(s.Floors.Append(s.Settings.Append(b)), uint64(s.LastPart))
	for _, h := range s.Handovers {
		b = wire.AppendOwnership(b, cluster.Ownership{HashRange: h.HashRange, Shard: h.Other, Since: uint64(h.Version)})
		if b = wire.AppendBool(b, h.Came); h.Came {
			b = binary.AppendUvarint(b, uint64(h.After))
		}
	}
	return b
}

// Decode reads all that is left.
func (s *State) Decode(d *wire.Decoder) {
	s.Settings.Decode(d)
	s.Floors.Decode(d)
	for s.LastPart = wire.Version(d.Uvarint()); d.More(); {
		o := wire.DecodeOwnership(d)
		h := Handover{HashRange: o.HashRange, Version: wire.Version(o.Since), Other: o.Shard, Came: d.Bool()}
		if h.Came {
			h.After = wire.Version(d.Uvarint())
		}
		s.Handovers = append(s.Handovers, h)
	}
}
