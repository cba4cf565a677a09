package state

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// NodeRecord is what the service remembers of a node. It is never changed once
// it is part of a Change.
type NodeRecord struct {
	cluster.Node
	PID      int    `json:"pid"`
	Release  string `json:"release,omitempty"`
	Dir      string `json:"dir"`
	Draining bool   `json:"draining,omitempty"`
	// MayBeRack is set on the nodes that were absent from the rebuild of a cluster of three
	// racks or more. Until such a node has reported, it counts as a further rack.
	MayBeRack bool `json:"may_be_rack,omitempty"`
	// Destroyed is an operator's word that the disk is gone. It lasts until the
	// node registers, and so can speak for itself.
	Destroyed bool `json:"destroyed,omitempty"`
	// Unjudged is only kept, until the node registers, for a leader of release 0.5.0. It has that raise the alarms for copies of older releases.
	Unjudged bool `json:"unjudged,omitempty"`
	// Removed marks the remains of a retired node, which tell old maps to forget
	// it and keep its folder from joining again.
	Removed bool `json:"removed,omitempty"`
	// Namesakes has the last runs of the earlier nodes of this name, which were removed.
	Namesakes []cluster.RunID `json:"namesakes,omitempty"`
	// Roots has a run of each folder that was the node's when it was first set. It tells the node from a removed one of its name.
	Roots []cluster.RunID `json:"roots,omitempty"`
	// Clones has a run of each folder that was seen to be a copy, oldest first.
	Clones []cluster.RunID `json:"clones,omitempty"`
	// Missed is the first ShardRecord.Resumed that the node has not registered since.
	Missed cluster.MapVersion `json:"missed,omitzero"`
}

// RemovedRuns returns the last run of each removed node that had the name, oldest first.
func (r *NodeRecord) RemovedRuns() []cluster.RunID {
	if r.Removed {
		return append(slices.Clip(r.Namesakes), r.Run)
	}
	return r.Namesakes
}

// Follow notes that the node has taken its name from removed ones.
func (r *NodeRecord) Follow(removed []cluster.RunID) {
	r.Removed, r.Namesakes = false, nil
	for _, run := range removed {
		if run != r.Run {
			r.Namesakes = append(r.Namesakes, run)
		}
	}
}

// ShardRecord is what the service remembers of a shard. It is never changed
// once it is part of a Change.
type ShardRecord struct {
	Config cluster.Config `json:"config"`
	// Home lists the nodes that should hold the shard, head first. The members
	// converge on it, so a move or a rebuild is a change of Home.
	Home []cluster.NodeName `json:"home,omitempty"`
	// Away lists the home nodes whose grace periods have begun.
	Away []Absence `json:"away,omitempty"`
	// LastOpen lists the members of the last open epoch, while Config is not open.
	LastOpen []cluster.Member `json:"last_open,omitempty"`
	// Former lists the peers that left and may still hold a copy, with the role
	// that they had. It covers everyone since the chain was last whole.
	Former []cluster.Member `json:"former,omitempty"`
	Alarms []Alarm          `json:"alarms,omitempty"`
	// Aside lists the nodes that have set writes aside, until an operator discards them. That alarm keeps no node out.
	Aside []cluster.NodeName `json:"aside,omitempty"`
	// Dismissed has the last such word for each node.
	Dismissed []Dismissal `json:"dismissed,omitempty"`
	// Evidence is gathered under seals, and when a head is lost.
	Evidence Evidence `json:"evidence,omitzero"`
	// AcceptLoss lets a recovery make do with what is left, and Without lists the nodes that an operator lets
	// it do without. Each word stands until an epoch opens, or a recovery would lack the entry Reach.
	AcceptLoss bool               `json:"accept_loss,omitempty"`
	Without    []cluster.NodeName `json:"without,omitempty"`
	Reach      cluster.Position   `json:"reach,omitzero"`
	// Chosen is the Reach of an accepted loss that named its history. It outlasts the word, until an epoch opens or another loss is accepted. It needs level 4.
	Chosen cluster.Position `json:"chosen,omitzero"`
	// Unsure is set from a rebuild of the service until it knows the last open epoch.
	// LastOpen then lists all the nodes that may have been in it.
	Unsure bool `json:"unsure,omitempty"`
	// Rebuilt is set from a rebuild of the service until an epoch opens. The service has
	// forgotten which nodes were late or had alarms, so it checks every copy.
	Rebuilt bool `json:"rebuilt,omitempty"`
	// Unconfirmed is set from a restart of the whole service until the members have shown that the record is the newest, or the next chain.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Resumed is the version at which the shard last went on from folders alone, or on an operator's word.
	Resumed cluster.MapVersion `json:"resumed,omitzero"`
	// ForfeitsSeen is the newest word in Report.Forfeited when an operator last ended the warning.
	ForfeitsSeen uint64 `json:"forfeits_seen,omitzero"`
	// ForcedAt is the seal at which a recovery last came to rest on an operator's word. See Forced.
	ForcedAt cluster.Epoch `json:"forced_at,omitzero"`
	Rifts    Rifts         `json:"rifts,omitempty"`
	// Passed has, for each node, the last run that has shown a copy with no write in them.
	Passed []cluster.Peer `json:"passed,omitempty"`
	// Tracing is for the recoveries from before rifts were recorded.
	Tracing Tracing `json:"tracing,omitempty"`
	format1
}

// LastOpenMembers returns the members of the last open epoch, or nil if there was none.
func (r *ShardRecord) LastOpenMembers() []cluster.Member {
	if r.Config.Open {
		return r.Config.Members
	}
	return r.LastOpen
}

// Forced reports whether a recovery since the last open epoch has rested on an operator's word. Later seals
// are then forced too, whoever answers, since they may go on from the copy that it assembled.
func (r *ShardRecord) Forced() bool { return r.ForcedAt > r.Config.LastOpened() }

// IsHome reports whether the node should hold the shard.
func (r *ShardRecord) IsHome(name cluster.NodeName) bool { return slices.Contains(r.Home, name) }

// Barred reports whether the node's copy must stay as it is, and so out of the chain.
func (r *ShardRecord) Barred(name cluster.NodeName) bool { return r.Alarmed(name) || r.IsLate(name) }

// Holders returns, sorted, the nodes that may hold a piece of the shard.
func (r *ShardRecord) Holders() []cluster.NodeName { return sortedSet(r.appendHolders(nil)) }

func (r *ShardRecord) appendHolders(names []cluster.NodeName) []cluster.NodeName {
	names = append(slices.Grow(names, 4*len(r.Home)), r.Config.Late...)
	for _, members := range [...][]cluster.Member{r.Config.Members, r.LastOpen, r.Former} {
		for _, m := range members {
			names = append(names, m.Node)
		}
	}
	for _, p := range r.Config.Drop {
		names = append(names, p.Node)
	}
	if r.Config.Recovery != nil {
		names = append(names, r.Config.Recovery.Asked...)
	}
	return names
}

// Concerned returns, sorted, the nodes that must hear of the record at once.
// Any other has no part in the shard, or will report a copy and so get one.
func (r *ShardRecord) Concerned() []cluster.NodeName { return sortedSet(r.appendConcerned(nil)) }

// appendConcerned may repeat a node.
func (r *ShardRecord) appendConcerned(names []cluster.NodeName) []cluster.NodeName {
	return append(append(r.appendHolders(names), r.Home...), r.Aside...)
}

func sortedSet(names []cluster.NodeName) []cluster.NodeName {
	slices.Sort(names)
	return slices.Compact(names)
}

// Absence says since when a home node has not been a full member, on the service's clock. Only a
// promotion ends it, and not that of a node which keeps failing, so flapping does not restart the grace period.
type Absence struct {
	Node  cluster.NodeName `json:"node"`
	Since time.Duration    `json:"since_ns"`
}

// AbsenceOf returns a home node's absence, and whether its grace period has begun.
func (r *ShardRecord) AbsenceOf(name cluster.NodeName) (Absence, bool) {
	if i := slices.IndexFunc(r.Away, func(a Absence) bool { return a.Node == name }); i >= 0 {
		return r.Away[i], true
	}
	return Absence{}, false
}

// HasWord reports whether an operator's permission to recover stands.
func (r *ShardRecord) HasWord() bool { return r.AcceptLoss || len(r.Without) > 0 }
