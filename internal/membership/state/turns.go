package state

import (
	"example.com/catena/internal/base/protocol/cluster"
)

// turns has the version of each record's last turn. It is no part of a snapshot, after which every record's last change counts as one.
type turns struct {
	nodes  map[cluster.NodeName]cluster.MapVersion
	shards map[cluster.ShardID]cluster.MapVersion
}

func noteTurn[K comparable](turns *map[K]cluster.MapVersion, key K, v cluster.MapVersion) {
	if *turns == nil {
		*turns = map[K]cluster.MapVersion{}
	}
	(*turns)[key] = v
}

// TurnsFrom reports whether the node has restarted, gone down, come back or been given an order. old may be nil.
func (r *NodeRecord) TurnsFrom(old *NodeRecord) bool {
	return r.OrderedSince(old) || r.Run != old.Run || (r.State == cluster.NodeDown) != (old.State == cluster.NodeDown)
}

// isOrder reports whether c is an operator's order for its nodes, which carries no clock. One that changes nothing still overrules those before it.
func (c *Change) isOrder() bool { return c.Clock == 0 }

// OrderedSince reports whether an operator has drained, undrained or removed the node, or its disk's fate has changed. old may be nil.
func (r *NodeRecord) OrderedSince(old *NodeRecord) bool {
	return old == nil || r.Draining != old.Draining || r.Destroyed != old.Destroyed || r.Removed != old.Removed
}

// turnsFrom reports whether an epoch has opened, or a word has lapsed. old may be nil.
func (r *ShardRecord) turnsFrom(old *ShardRecord) bool {
	return old == nil || r.Config.LastOpened() != old.Config.LastOpened() || old.HasWord() && !r.HasWord()
}

// NodeTurn returns the version at which the node last took a turn. See NodeRecord.TurnsFrom.
func (s *State) NodeTurn(name cluster.NodeName) cluster.MapVersion { return s.turns.nodes[name] }

// ShardTurn returns the version at which the shard last opened an epoch, or an operator's word for it lapsed.
func (s *State) ShardTurn(id cluster.ShardID) cluster.MapVersion { return s.turns.shards[id] }
