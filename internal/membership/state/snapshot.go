package state

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

type snapshot struct {
	Format int `json:"format"`
	cluster.Binding
	Version  cluster.MapVersion        `json:"version"`
	Levels   release.Levels            `json:"levels,omitzero"`
	Clock    time.Duration             `json:"clock_ns,omitempty"`
	Behind   string                    `json:"behind,omitempty"`
	Forked   []cluster.ShardID         `json:"forked,omitempty"`
	Nodes    []versioned[*NodeRecord]  `json:"nodes"`
	Shards   []versioned[*ShardRecord] `json:"shards"`
	Pasts    map[cluster.ShardID]Past  `json:"pasts,omitempty"`
	Standbys []string                  `json:"standbys,omitempty"`
}

// MarshalJSON encodes a snapshot. Equal states give equal bytes.
func (s *State) MarshalJSON() ([]byte, error) { return s.Snapshot()() }

// Snapshot returns a function that encodes the state as it is now. Another goroutine may call that.
func (s *State) Snapshot() func() ([]byte, error) {
	pasts := make(map[cluster.ShardID]Past, len(s.pasts))
	for id, p := range s.pasts {
		pasts[id] = slices.Clone(p)
	}
	snap := snapshot{formatAt(s.levels.Pinned), s.binding, s.version, s.levels, s.clock, s.behind, s.forked, s.nodes.after(0), s.shards.after(0), pasts, s.standbys}
	return func() ([]byte, error) { return json.Marshal(snap) }
}

// UnmarshalJSON replaces s with a snapshot. A Planner of s must be made anew.
func (s *State) UnmarshalJSON(data []byte) error {
	var snap snapshot
	err := json.Unmarshal(data, &snap)
	// Another format may fail to decode, and then its number is the better message.
	if err := cmp.Or(CheckFormat("snapshot", snap.Format), err, CheckSettings(snap.Settings)); err != nil {
		return err
	}
	next := State{binding: snap.Binding, version: snap.Version, levels: snap.Levels, clock: snap.Clock, behind: snap.Behind, forked: snap.Forked, pasts: snap.Pasts, standbys: snap.Standbys}
	for _, n := range snap.Nodes {
		if n.Record == nil || !next.nodes.accepts(n.Version, snap.Version) {
			return errors.New("the membership snapshot holds a damaged node record")
		}
		next.putNode(n.Record, n.Version)
	}
	for _, r := range snap.Shards {
		if r.Record == nil || int(r.Record.Config.Shard) >= max(snap.Settings.Shards, r.Record.Config.Count) || !next.shards.accepts(r.Version, snap.Version) ||
			!next.pasts[r.Record.Config.Shard].leadsTo(r.Record.Config.Epoch) {
			return errors.New("the membership snapshot holds a damaged shard record")
		}
		next.putShard(r.Record.upgraded(snap.Format), r.Version)
	}
	if n := len(next.shards.latest); next.Shard(0) == nil || n != next.ShardCount() {
		return fmt.Errorf("the membership snapshot holds %d of %d shards", n, next.ShardCount())
	}
	*s = next
	return nil
}
