package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// beginEra has versions go on above all that the shard can have issued.
func beginEra(r *state.ShardRecord) {
	r.Config.Era = r.Config.Era.Next(r.Config.Epoch)
	doubtRanges(r)
}

// rememberCopy has every seal ask a node that may have a copy, until the chain is whole.
func rememberCopy(r *state.ShardRecord, peer cluster.Peer) {
	if indexOf(r.Former, peer.Node) < 0 {
		r.Former = append(slices.Clip(r.Former), cluster.Member{Peer: peer, Role: cluster.Joiner})
	}
}

// nextEpoch returns the record of the following epoch. With no members it is a seal.
func nextEpoch(r *state.ShardRecord, members []cluster.Member) *state.ShardRecord {
	next := *r
	next.Config = cluster.Config{
		Shard: r.Config.Shard, Epoch: max(r.Config.Epoch+1, r.Config.Origin+1, r.Rifts.Until()), Follows: r.Config.LastOpened(), Era: r.Config.Era, LostIn: r.Config.LostIn, ForkedIn: r.Config.ForkedIn,
		Origin: r.Config.Origin, Switches: r.Config.Switches, LastFrozen: r.Config.LastFrozen, Cessions: r.Config.Cessions, Members: members, Late: r.Config.Late,
		Ranges: r.Config.Ranges, Count: r.Config.Count, Doubt: r.Config.Doubt, Spell: r.Config.Spell, SpellIn: r.Config.SpellIn,
		Feed: r.Config.Feed, FeedIn: r.Config.FeedIn, ForfeitsSeen: r.Config.ForfeitsSeen,
	}
	if r.Config.Origin == 0 && r.Config.Epoch.Generation() > 0 {
		next.Config.Origin = r.Config.Epoch
	}
	if r.Config.Open {
		next.Evidence, next.Reach, next.Chosen = state.Evidence{}, cluster.Position{}, cluster.Position{}
		if r.Evidence.Committed.Epoch == r.Config.Epoch {
			next.Evidence.Committed = r.Evidence.Committed
		}
	}
	if r.Unconfirmed && len(members) > 0 {
		stepAside(&next, &r.Config)
	}
	next.LastOpen = r.LastOpenMembers()
	next.Former = slices.Clone(r.Former)
	left := slices.Clone(r.Config.Members)
	for _, p := range r.Config.Drop {
		left = append(left, cluster.Member{Peer: p, Role: cluster.Joiner})
	}
	if recovery := r.Config.Recovery; recovery != nil && recovery.Assembly != nil {
		left = append(left, cluster.Member{Peer: recovery.Assembly.Assembler, Role: cluster.Joiner})
	}
	for _, m := range left {
		i := indexOf(next.Former, m.Node)
		switch {
		case slices.Contains(members, m):
		case i < 0:
			next.Former = append(next.Former, m)
		case m.Role == cluster.Full:
			next.Former[i] = m
		}
	}
	next.Former = slices.DeleteFunc(next.Former, func(m cluster.Member) bool { return isFull(members, m.Node) })
	return &next
}

func indexOf(members []cluster.Member, name cluster.NodeName) int {
	return slices.IndexFunc(members, func(m cluster.Member) bool { return m.Node == name })
}

func isFull(members []cluster.Member, name cluster.NodeName) bool {
	i := indexOf(members, name)
	return i >= 0 && members[i].Role == cluster.Full
}

func countFull(members []cluster.Member) int {
	n := 0
	for _, m := range members {
		if m.Role == cluster.Full {
			n++
		}
	}
	return n
}

// sameMembers reports whether two chains differ at most in their order.
func sameMembers(a, b []cluster.Member) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(m cluster.Member) bool { return !slices.Contains(b, m) })
}
