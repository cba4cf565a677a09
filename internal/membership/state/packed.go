package state

import (
	"encoding/json"

	"example.com/catena/internal/base/protocol/cluster"
)

// Each change of a shard repeats all its rifts. One takes about 70 bytes of JSON, and a fifth of that when packed.

// spelledRifts bounds the list in the JSON form.
const spelledRifts = 32

// storedRift may stand for several. It is then a vague one that covers them, and so is safe to read without its parts.
type storedRift struct {
	Rift
	Parts []packedRift `json:"parts,omitempty"`
}

// MarshalJSON packs the oldest rifts into the first.
func (rifts Rifts) MarshalJSON() ([]byte, error) {
	var stored []storedRift
	if n := len(rifts) - spelledRifts + 1; n > 1 {
		stored, rifts = append(stored, storedRift{rifts[:n].blurred(), rifts[:n].pack()}), rifts[n:]
	}
	for _, rift := range rifts {
		stored = append(stored, storedRift{Rift: rift})
	}
	return json.Marshal(stored)
}

// UnmarshalJSON undoes MarshalJSON.
func (rifts *Rifts) UnmarshalJSON(data []byte) error {
	var stored []storedRift
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	*rifts = nil
	for _, rift := range stored {
		parts := unpackRifts(rift.Parts)
		if len(parts) == 0 {
			parts = Rifts{rift.Rift}
		}
		*rifts = append(*rifts, parts...)
	}
	return nil
}

// packedRift has each of a rift's numbers as its distance from the one before, which may wrap around, and then 1 if it is vague.
type packedRift [4]uint64

func (rifts Rifts) pack() (packed []packedRift) {
	var last Rift
	for _, rift := range rifts {
		p := packedRift{uint64(rift.End.Epoch - last.Until), uint64(rift.End.Seq - last.End.Seq), uint64(rift.Until - rift.End.Epoch)}
		if rift.Vague {
			p[3] = 1
		}
		packed, last = append(packed, p), rift
	}
	return packed
}

func unpackRifts(packed []packedRift) (rifts Rifts) {
	var rift Rift
	for _, p := range packed {
		rift.End = cluster.Position{Epoch: rift.Until + cluster.Epoch(p[0]), Seq: rift.End.Seq + cluster.Seq(p[1])}
		rift.Until, rift.Vague = rift.End.Epoch+cluster.Epoch(p[2]), p[3] != 0
		rifts = append(rifts, rift)
	}
	return rifts
}
