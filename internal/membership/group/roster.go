package group

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// Charter is what a cluster was founded with. It never changes, and the first
// Raft snapshot follows from it, so a member with an empty folder can make
// that snapshot from anyone's copy.
type Charter struct {
	Cluster  cluster.ID       `json:"cluster"`
	Settings cluster.Settings `json:"settings"`
	// Level is the highest that all founders knew.
	Level release.Level `json:"level,omitzero"`
	// Founders are the first members' addresses, sorted.
	Founders []string `json:"founders"`
}

// admits names the first flag that differs from the charter.
func (c *Charter) admits(given cluster.Settings) error {
	for _, s := range []struct {
		flag         string
		given, fixed any
	}{
		{"--shards", given.Shards, c.Settings.Shards},
		{"--replicas", given.Replicas, c.Settings.Replicas},
		{"--min-copies", given.MinCopies, c.Settings.MinCopies},
		{"--id-window", given.IDWindow, c.Settings.IDWindow},
	} {
		if s.given != s.fixed {
			return fmt.Errorf("%s is %v here, but the cluster was started with %v", s.flag, s.given, s.fixed)
		}
	}
	return nil
}

func (c *Charter) roster() Roster {
	r := Roster{Version: 1}
	for i, address := range c.Founders {
		r.Seats = append(r.Seats, Seat{ID: uint64(i + 1), Address: address})
	}
	return r
}

func (c *Charter) firstSnapshot() raftpb.Snapshot {
	roster := c.roster()
	s := raftpb.Snapshot{Data: encodeSnapshot(roster, nil), Metadata: raftpb.SnapshotMetadata{Index: 1, Term: 1}}
	for _, seat := range roster.Seats {
		s.Metadata.ConfState.Voters = append(s.Metadata.ConfState.Voters, seat.ID)
	}
	return s
}

// Seat is one member. A process is whichever member has its address, and a
// Raft ID is never used twice.
type Seat struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// Replaced is the address that the seat was taken over from. It tells a repeated call from a mistaken one.
	Replaced string `json:"replaced,omitempty"`
}

// Roster lists the members, by rising ID. Its version rises with each replacement.
type Roster struct {
	Version uint64 `json:"version"`
	Seats   []Seat `json:"seats"`
}

// Addresses returns where the members listen.
func (r Roster) Addresses() []string {
	addresses := make([]string, len(r.Seats))
	for i, s := range r.Seats {
		addresses[i] = s.Address
	}
	return addresses
}

// id returns the Raft ID of the member at address, or zero.
func (r Roster) id(address string) uint64 {
	if i := slices.Index(r.Addresses(), address); i >= 0 {
		return r.Seats[i].ID
	}
	return 0
}

// replacement returns the change that swaps two members in one joint step. It
// carries the whole next roster.
func (r Roster) replacement(oldAddress, newAddress string) raftpb.ConfChangeV2 {
	leaver, comer := r.id(oldAddress), Seat{ID: r.Seats[len(r.Seats)-1].ID + 1, Address: newAddress, Replaced: oldAddress}
	stayers := slices.DeleteFunc(slices.Clone(r.Seats), func(s Seat) bool { return s.ID == leaver })
	return raftpb.ConfChangeV2{
		Changes: []raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeRemoveNode, NodeID: leaver},
			{Type: raftpb.ConfChangeAddNode, NodeID: comer.ID},
		},
		Context: mustJSON(Roster{Version: r.Version + 1, Seats: append(stayers, comer)}),
	}
}

// decodeChange returns the change in an entry and the roster after it. The
// entry with which Raft ends a joint step leaves the roster as it was.
func decodeChange(e raftpb.Entry, before Roster) (change raftpb.ConfChangeV2, after Roster, err error) {
	if err := change.Unmarshal(e.Data); err != nil || len(change.Context) == 0 {
		return change, before, err
	}
	err = json.Unmarshal(change.Context, &after)
	return change, after, err
}

func encodeSnapshot(roster Roster, state []byte) []byte {
	return append(wire.AppendBytes(nil, mustJSON(roster)), state...)
}

func decodeSnapshot(data []byte) (roster Roster, state []byte, err error) {
	d := wire.NewDecoder(data)
	if err := json.Unmarshal(d.Bytes(), &roster); err != nil {
		return roster, nil, fmt.Errorf("the roster in a snapshot: %w", err)
	}
	return roster, d.Rest(), nil
}

// mustJSON encodes this package's own types, which hold nothing that JSON refuses.
func mustJSON(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return b
}

// mustMarshal encodes one of Raft's types, whose generated code cannot fail.
func mustMarshal(m interface{ Marshal() ([]byte, error) }) []byte {
	b, err := m.Marshal()
	if err != nil {
		panic(err)
	}
	return b
}
