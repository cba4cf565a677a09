package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// restart is what the nodes have shown while any shard is Unconfirmed.
type restart struct {
	// reviewed is set while the rest is up to date.
	reviewed bool
	// unheard are the absent members of the chains that have too few witnesses.
	unheard []*node
	// disputed is set if a folder has had other ranges than the record. It may merely be behind, so that calls for a survey and no halt.
	disputed bool
}

func (v *view) reviewRestart() {
	if v.restart.reviewed {
		return
	}
	before := v.restart
	if v.restart = (restart{reviewed: true}); !slices.ContainsFunc(v.shards, func(s *shard) bool { return s.record.Unconfirmed }) {
		return
	}
	var layout cluster.Layout
	awaited := map[*node]bool{}
	for _, s := range v.shards {
		layout = layout.With(&s.record.Config)
		for _, n := range v.missingWitnesses(s.record) {
			if !awaited[n] {
				awaited[n], v.restart.unheard = true, append(v.restart.unheard, n)
			}
		}
	}
	v.restart.disputed = slices.ContainsFunc(v.ring, func(n *node) bool { return len(n.Runs) > 1 && len(n.shards) > 0 && n.Layout != layout })
	if len(v.restart.unheard) == 0 && (len(before.unheard) > 0 || v.restart.disputed && !before.disputed) {
		for _, s := range v.shards {
			v.touch(s)
		}
	}
}

// missingWitnesses returns the absent members of an Unconfirmed chain, unless enough others have registered with their disks.
// That is one fewer than a whole chain has, so a dark rack holds up no other shard. A short chain has no member to spare.
func (v *view) missingWitnesses(r *state.ShardRecord) (absent []*node) {
	if !r.Unconfirmed {
		return nil
	}
	members, witnesses := r.LastOpenMembers(), 0
	if members == nil {
		members = r.Config.Members
	}
	for _, m := range members {
		switch n := v.node(m.Node); {
		case n.gone():
		case n.session == 0:
			absent = append(absent, n)
		case n.hasDisk(m.Run):
			witnesses++
		}
	}
	if witnesses >= max(v.settings.Replicas-1, 1) {
		return nil
	}
	return absent
}

// unwitnessed reports whether a member that has kept running proves nothing yet. It may have slept through its
// removal by a later state of the service.
func (v *view) unwitnessed(s *shard) bool { return len(v.missingWitnesses(s.record)) > 0 }
