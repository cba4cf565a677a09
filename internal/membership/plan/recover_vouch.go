package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// After a rebuild the service does not know which epoch of a shard opened last.
// If epoch 5 was A, B, C and epoch 6 is A, D, E, then B and C alone look complete.
// So the shard is Unsure, and its LastOpen lists every node that may have the newest
// writes, all absent ones included. The ordinary recovery waits for them, unless
// the memos prove which epoch it was.

// memo is what one node's folder says of a shard.
type memo struct {
	from cluster.NodeName
	cluster.Memo
}

// noteMemos hands a node's memos to the shards that are Unsure.
func (j *recoverer) noteMemos(n *node, memos []cluster.Memo) {
	if j.state.Binding().Generation == 0 {
		return
	}
	for _, m := range memos {
		if int(m.Shard) < len(j.shards) && j.state.Shard(m.Shard).Unsure {
			s := j.shards[m.Shard]
			s.memos = append(slices.DeleteFunc(s.memos, func(old memo) bool { return old.from == n.Node }), memo{n.Node, m})
			j.touch(s)
		}
	}
}

// newestChain returns the newest configuration in the memos, and the newest epoch that any knows to have opened.
func newestChain(memos []memo) (newest cluster.Memo) {
	for _, m := range memos {
		if m.Epoch > newest.Epoch {
			newest.Epoch, newest.Members = m.Epoch, m.Members
		}
		newest.Opened = max(newest.Opened, m.Opened)
	}
	return newest
}

// noteChain keeps what a memo adds to the evidence. Its node may have no copy, and so not be waited for.
func noteChain(r *state.ShardRecord, m cluster.Memo) {
	if m.Epoch > r.Evidence.Epoch {
		r.Evidence.Epoch, r.Evidence.Members = m.Epoch, m.Members
	}
	r.Config.Follows = max(r.Config.Follows, m.Opened)
}

// ranOn reports whether every member of an epoch has kept running, and heard of nothing after it before this rebuild.
func (j *recoverer) ranOn(s *shard, epoch cluster.Epoch, members []cluster.Member) bool {
	for _, member := range members {
		stayed := j.node(member.Node).Peer == member.Peer && slices.ContainsFunc(s.memos, func(m memo) bool {
			return m.from == member.Node && m.Epoch == epoch && (m.Sealed == 0 || m.Sealed.Generation() == j.state.Binding().Generation)
		})
		if !stayed {
			return false
		}
	}
	return true
}

// vouch makes an Unsure shard's recovery an ordinary one, if the memos prove that
// the newest chain is the last that opened.
//
// Before a later epoch can open, a member of that chain logs a later configuration
// or a seal. So the proof needs the word of every member, and none may have restarted.
// A lost disk may have been the only link to a chain among the absent nodes, and so may
// one that is now an older copy, which nothing in its folder shows.
//
// That makes the chain the last of its own history only. It may have gone on from older folders,
// so all nodes, the stopped ones too, must show that they know of no other.
func (j *recoverer) vouch(s *shard) {
	if !s.record.Unsure {
		return
	}
	if m := newestChain(s.memos); m.Epoch > s.record.Evidence.Epoch || m.Opened > s.record.Config.Follows {
		j.edit(s, func(r *state.ShardRecord) { noteChain(r, m) })
	}
	chain := s.record.Evidence
	due := func(n *node) bool {
		return !n.gone() && (n.session == 0 || indexOf(chain.Members, n.Node) < 0 && s.claim(n, n.Peer).Holdings == nil)
	}
	switch {
	case chain.Epoch == 0 || s.record.Config.Follows != chain.Epoch || chain.Epoch.Generation() == j.state.Binding().Generation:
	case !j.ranOn(s, chain.Epoch, chain.Members):
	case slices.ContainsFunc(j.nodesOf(s.record.LastOpen), due):
	case !j.soleHistory(s, chain.Epoch):
	default:
		j.edit(s, func(r *state.ShardRecord) {
			r.LastOpen, r.Unsure = chain.Members, false
			r.Without = slices.DeleteFunc(slices.Clone(r.Without), func(name cluster.NodeName) bool { return indexOf(chain.Members, name) < 0 })
		})
	}
}

// weighUnsure finds the disks of a shard that is Unsure. A member that has run all
// along proves nothing, and the end of history may be with any node. That end
// is believed only if a member of the newest chain has its disk.
func (j *recoverer) weighUnsure(s *shard, t *tally) {
	chain := s.record.Evidence
	most := farthest(s.record, t.pieces).tip
	// A scar from before the newest chain hides nothing of that, so such a copy is a witness too.
	witnesses := slices.DeleteFunc(slices.Clone(t.pieces), func(c piece) bool {
		i := indexOf(chain.Members, c.from.Node)
		return !c.sound() || i >= 0 && c.Last.Epoch == chain.Epoch && !c.from.hasDisk(chain.Members[i].Run)
	})
	sound := slices.DeleteFunc(slices.Clone(witnesses), func(c piece) bool { return s.scarred(c, most) })
	if len(sound) == 0 {
		return
	}
	end := highest(sound).Last
	// A member that was not asked has no copy, so with its disk it shows that the chain never opened.
	witnessed := slices.ContainsFunc(chain.Members, func(m cluster.Member) bool {
		n := j.node(m.Node)
		reported := slices.ContainsFunc(witnesses, func(c piece) bool { return c.from == n })
		return n.hasDisk(m.Run) && (reported || !s.record.Config.Asks(m.Node))
	})
	// The folders of release 0.2.0 have no memos, so a copy may be of a later chain than any
	// that they name. A chain of this generation is known not to have opened.
	if chain.Epoch == 0 || chain.Epoch < end.Epoch || chain.Epoch.Generation() == s.record.Config.Epoch.Generation() {
		// An added shard has always had memos. If none knows of an opening, it may rightly be empty. It then
		// owns nothing, and a range that it was given all the same shows as lost.
		unopened := int(s.id) >= j.settings.Shards && s.record.Config.Follows == 0
		witnessed = end.Seq > 0 || unopened
	}
	if witnessed && len(j.rivals(s, t)) == 0 {
		t.disks = sound
	}
}

// scarred reports whether a copy goes on past a hole that nobody can fill, and has no claim to be waited for. Within f failures what
// follows such a hole has never committed. As in any recovery, only a member that has its disk may say otherwise, or the only write of a later epoch.
func (s *shard) scarred(c piece, most cluster.Position) bool {
	hasDisk := func(m memo) bool {
		i := indexOf(m.Members, c.from.Node)
		return i >= 0 && m.Epoch <= c.tip.Epoch && c.from.hasDisk(m.Members[i].Run)
	}
	write := c.tip
	for slices.Index(c.Table, write) > 0 {
		write = state.Previous(c.Table, write)
	}
	return c.tip.Compare(most) > 0 && write.Epoch <= max(most.Epoch, s.record.Evidence.Epoch) && !slices.ContainsFunc(s.memos, hasDisk)
}
