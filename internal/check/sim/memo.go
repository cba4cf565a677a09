package sim

import (
	"slices"

	"example.com/catena/internal/base/cluster"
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

// promised returns the epoch of the last history that p has logged for a shard, synced or not.
func (p *process) promised(s *shard) cluster.Epoch {
	stored := p.node.disk.copyOf(s)
	if stored == nil {
		return 0
	}
	promised := stored.history.Promised
	for _, w := range p.unsynced {
		switch {
		case w.by == nil || w.by.shard != s:
		case w.history != nil:
			promised = w.history.Promised
		case w.erase:
			promised = 0
		}
	}
	return promised
}

// remember logs what c adds to its shard's memo, as the log does.
func (p *process) remember(c *cluster.Config) {
	if !c.Names(p.peer) && p.promised(p.shards[c.Shard]) == 0 {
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
		promised := p.promised(stored.shard)
		if promised == 0 {
			continue
		}
		i, found := findMemo(memos, stored.shard.id)
		if !found {
			memos = slices.Insert(memos, i, cluster.Memo{Shard: stored.shard.id})
		}
		memos[i].Held, memos[i].Highest = true, max(memos[i].Highest, promised)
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
	p.node.disk.binding = b
	return true
}
