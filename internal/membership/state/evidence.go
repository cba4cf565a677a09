package state

import (
	"example.com/catena/internal/base/protocol/cluster"
)

// Evidence is what the nodes have shown of a shard's history since its last epoch opened. It is part
// of the record, so that neither a node's restart nor a change of leader forgets it.
type Evidence struct {
	// Committed is the highest entry that a node has known to be committed.
	Committed cluster.Position `json:"committed,omitzero"`
	// Shown has the most that each member of the last open epoch has reported.
	Shown []Sighting `json:"shown,omitempty"`
	// Epoch and Members are the newest chain in any node's memo, while the record is Unsure.
	Epoch   cluster.Epoch    `json:"epoch,omitzero"`
	Members []cluster.Member `json:"members,omitempty"`
}

// Sighting is how far a node's copy had come. A copy drops entries only as it takes a newer table, so one
// that later shows less is an older copy, whatever runs its folder lists.
type Sighting struct {
	Node  cluster.NodeName `json:"node"`
	Taken cluster.Epoch    `json:"taken,omitzero"`
	Last  cluster.Position `json:"last,omitzero"`
}

// Tip returns the last entry, up to last, that may have committed. An epoch that never opened has only its opening
// entry, which outranks the writes before it and stands for none.
func (r *ShardRecord) Tip(table cluster.EpochTable, last cluster.Position) cluster.Position {
	opened := r.Config.LastOpened()
	unopened := func(e cluster.Epoch) bool {
		// A record of release 0.2.0 may not say which epoch opened last.
		return e > opened && (opened > 0 && !r.Unsure || r.Rebuilt && e.Generation() == r.Config.Epoch.Generation())
	}
	for unopened(last.Epoch) {
		last = Previous(table, last)
	}
	return last
}
