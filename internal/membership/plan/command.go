package plan

import (
	"fmt"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// Commands turns an operator's commands into Changes. The caller commits each, or gives up on it, as it does with Plan's.
type Commands struct {
	*view
	keeper    *keeper
	repairer  *repairer
	recoverer *recoverer
}

// DeclareDestroyed records an operator's word that a node's disk is gone for
// good. Its shards are rebuilt without a grace period, and no recovery waits for it.
func (j *Commands) DeclareDestroyed(name cluster.NodeName) (*state.Change, error) {
	return j.editNode(name, func(n *node, r *state.NodeRecord) error {
		if !n.health.State.Down() && !n.gone() {
			return fmt.Errorf("node %q is not down: stop it, and wait until the status shows that", name)
		}
		r.Destroyed = true
		return nil
	})
}

// Drain moves all of a node's shards elsewhere, and gives it no new ones.
func (j *Commands) Drain(name cluster.NodeName) (*state.Change, error) {
	return j.editNode(name, func(n *node, r *state.NodeRecord) error {
		left := slices.DeleteFunc(slices.Clone(j.ring), func(o *node) bool { return o == n || !o.stays() })
		if len(left) < j.settings.Replicas {
			return fmt.Errorf("draining node %q would leave %d nodes for chains of %d: add a node first", name, len(left), j.settings.Replicas)
		}
		if j.narrow(left) {
			return fmt.Errorf("draining node %q would leave only %s, and a chain needs two racks: add a node in another rack, "+
				"or remove nodes until the cluster has two racks", name, rackPhrase(left))
		}
		r.Draining = true
		return nil
	})
}

// Undrain lets a node have its share again.
func (j *Commands) Undrain(name cluster.NodeName) (*state.Change, error) {
	return j.editNode(name, func(_ *node, r *state.NodeRecord) error {
		r.Draining = false
		return nil
	})
}

// Remove retires a node that no shard needs any more.
func (j *Commands) Remove(name cluster.NodeName) (*state.Change, error) {
	return j.editNode(name, func(n *node, r *state.NodeRecord) error {
		needs := len(j.needing(n))
		switch {
		case n.gone():
		case len(j.keeper.alarmedShards(n)) > 0:
			return fmt.Errorf("node %q keeps copies with writes that their chains lack: discard those first", name)
		case needs > 0 && r.Draining:
			return fmt.Errorf("%d shards still need the copies on node %q: wait until it is drained", needs, name)
		case needs > 0:
			return fmt.Errorf("%d shards still need the copies on node %q: drain it, or declare its disk destroyed", needs, name)
		case !r.Draining && !n.health.State.Down():
			return fmt.Errorf("node %q is in service: drain it first", name)
		}
		*r = remains(name, append(slices.Clip(r.Namesakes), n.Run))
		return nil
	})
}

// remains is the record of a name whose nodes were all removed, after these runs.
func remains(name cluster.NodeName, runs []cluster.RunID) state.NodeRecord {
	last := len(runs) - 1
	r := state.NodeRecord{Node: cluster.Node{Name: name, Run: runs[last], State: cluster.NodeDown}}
	r.Follow(runs[:last])
	r.Removed = true
	return r
}

func (j *Commands) editNode(name cluster.NodeName, edit func(*node, *state.NodeRecord) error) (*state.Change, error) {
	j.sync()
	n := j.listed(name)
	if n == nil {
		return nil, fmt.Errorf("there is no node named %q", name)
	}
	record, _ := n.wantedRecord()
	if err := edit(n, &record); err != nil {
		return nil, err
	}
	return &state.Change{Format: state.Format, Base: j.synced, Nodes: []*state.NodeRecord{&record}}, nil
}
