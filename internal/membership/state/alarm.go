package state

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Alarm says that a copy has writes which the chain lacks. It keeps the node late, whatever folder that starts on, until
// a recovery takes the writes in, they are set aside, the copy is erased on an operator's word, or the disk is declared destroyed.
type Alarm struct {
	// Peer is the run that has shown the copy.
	cluster.Peer
	Reason string `json:"reason"`
	// Write is the last such write. It tells one copy from another.
	Write cluster.Position `json:"write,omitzero"`
	// Vague says that the chain may have it after all.
	Vague bool `json:"vague,omitempty"`
	// Unwanted is an operator's word that this copy is to be erased. It lapses at a seal.
	Unwanted bool `json:"unwanted,omitempty"`
	// Discard orders the run to erase it. It stands only while that run and a full copy are in contact.
	Discard bool `json:"discard,omitempty"`
}

// AlarmOf returns the node's alarm, or nil.
func (r *ShardRecord) AlarmOf(name cluster.NodeName) *Alarm {
	if i := slices.IndexFunc(r.Alarms, func(a Alarm) bool { return a.Node == name }); i >= 0 {
		return &r.Alarms[i]
	}
	return nil
}

// Alarmed reports whether the node's copy has an alarm.
func (r *ShardRecord) Alarmed(name cluster.NodeName) bool { return r.AlarmOf(name) != nil }

// RaiseAlarm records a, in the place of any alarm that its node has.
func (r *ShardRecord) RaiseAlarm(a Alarm) {
	r.Alarms = slices.Clone(r.Alarms)
	if old := r.AlarmOf(a.Node); old != nil {
		*old = a
	} else {
		r.Alarms = append(r.Alarms, a)
	}
	r.MakeLate(a.Node)
}

// ForgetDiscards prepares a seal, under which a kept copy may turn out to be the last.
func (r *ShardRecord) ForgetDiscards() {
	for _, a := range r.Alarms {
		a.Unwanted, a.Discard = false, false
		r.RaiseAlarm(a)
	}
}

// Dismissal is an operator's word that a node's files up to an epoch need no alarm. The files stay.
type Dismissal struct {
	Node    cluster.NodeName `json:"node"`
	Through cluster.Epoch    `json:"through"`
}

// IsLate reports whether the node's copy must be checked before it joins a chain.
func (r *ShardRecord) IsLate(name cluster.NodeName) bool { return slices.Contains(r.Config.Late, name) }

// MakeLate has the nodes' copies checked before they join a chain.
func (r *ShardRecord) MakeLate(names ...cluster.NodeName) {
	for _, name := range names {
		if !r.IsLate(name) {
			r.Config.Late = append(slices.Clip(r.Config.Late), name)
		}
	}
}
