package sim

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// withMemo returns memos, which are in order of shard and never changed, with m in its place.
func withMemo(memos []cluster.Memo, m cluster.Memo) []cluster.Memo {
	i, found := findMemo(memos, m.Shard)
	if found {
		return slices.Concat(memos[:i], []cluster.Memo{m}, memos[i+1:])
	}
	return slices.Insert(slices.Clone(memos), i, m)
}

func findMemo(memos []cluster.Memo, id cluster.ShardID) (int, bool) {
	return slices.BinarySearchFunc(memos, id, func(m cluster.Memo, id cluster.ShardID) int { return int(m.Shard) - int(id) })
}

// lastHistory returns the last that p has logged for a shard, synced or not.
func (p *process) lastHistory(s *shard) cluster.History {
	stored := p.node.disk.copyOf(s)
	if stored == nil {
		return cluster.History{}
	}
	history := stored.history
	for _, w := range p.unsynced {
		switch {
		case w.by == nil || w.by.shard != s:
		case w.history != nil:
			history = *w.history
		case w.erase:
			history = cluster.History{}
		}
	}
	return history
}

// remember logs what c adds to its shard's memo, as the log does.
func (p *process) remember(c *cluster.Config) {
	if !c.Names(p.peer) && p.lastHistory(p.shards[c.Shard]).Promised == 0 {
		return
	}
	var old cluster.Memo
	if i, found := findMemo(p.memos, c.Shard); found {
		old = p.memos[i]
	}
	if m, changed := old.After(c); changed {
		p.memos = withMemo(p.memos, m)
		p.write(logWrite{memo: &m})
	}
}

// currentMemos returns what p's log would tell the service.
func (p *process) currentMemos() []cluster.Memo {
	memos := slices.Clone(p.memos)
	for _, stored := range p.node.disk.copies {
		history := p.lastHistory(stored.shard)
		if history.Promised == 0 {
			continue
		}
		i, found := findMemo(memos, stored.shard.id)
		if !found {
			memos = slices.Insert(memos, i, cluster.Memo{Shard: stored.shard.id})
		}
		memos[i].Held, memos[i].Highest, memos[i].Taken = true, max(memos[i].Highest, history.Promised), history.Table.Newest()
	}
	return memos
}

// bind stores b in the node's folder, and reports whether the folder allows that.
func (p *process) bind(b cluster.Binding) bool {
	if p.node.disk.binding.Allows(b) != nil {
		return false
	}
	// Another service may have admitted the node while it had no cluster.
	if p.node.disk.binding != b && b != p.service.state.Binding() {
		p.disconnect()
	}
	if p.node.disk.binding.Cluster == "" {
		p.node.disk.joined = b.Generation
	}
	p.node.disk.binding, p.node.disk.origins = b, p.node.disk.origins.After(p.node.disk.binding, b)
	return true
}
