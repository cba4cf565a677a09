package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// Benched returns the node that a shard does without only because it has held the chain up, if the shard lacks nothing else.
// That node is in contact, in the run in which it was a full member, and has its copy. The chain has its length, so every
// write is still on as many disks, and it has another full member for any that stops.
func (j *Status) Benched(id cluster.ShardID) cluster.NodeName {
	s := j.shards[id]
	full, replicas := s.fullNodes(), j.settings.Replicas
	if len(s.members) != replicas || len(full) != replicas-1 || len(full) < 2 || j.narrow(full) {
		return ""
	}
	away := slices.DeleteFunc(slices.Clone(s.home), func(n *node) bool { return slices.Contains(full, n) })
	if len(away) != 1 {
		return ""
	}
	n := away[0]
	if !slices.Contains(s.record.Former, cluster.Member{Peer: n.Peer, Role: cluster.Full}) ||
		!n.usable() || n.record.Draining || n.outOfRoom() || n.cutOff() || s.damaged(n) || s.record.Barred(n.Node) {
		return ""
	}
	return n.Node
}
