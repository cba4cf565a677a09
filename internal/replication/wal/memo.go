package wal

import (
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Remember logs what c adds to its shard's memo, if c names the node or the log
// holds anything of the shard. It does not wait: the record comes before all
// that the node logs under c, and so is synced no later. Any goroutine may call it.
func (l *Log) Remember(c *cluster.Config, self cluster.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.shards[c.Shard]; (s == nil || s.empty()) && !c.Names(self) {
		return
	}
	s := l.shardLocked(c.Shard)
	if memo, changed := s.memo.After(c); changed {
		s.memo = memo
		s.noteLocked(kindMemo, appendMemo(nil, memo))
	}
}

// Memos returns, in order, a memo for each shard that the node holds or has held.
// A copy from before memos were logged has one without a configuration.
func (l *Log) Memos() []cluster.Memo {
	l.mu.Lock()
	defer l.mu.Unlock()
	var memos []cluster.Memo
	for id, s := range l.shards {
		if m := s.memo; !s.forgotten() {
			m.Shard, m.Held, m.Highest = id, !s.empty(), max(m.Highest, s.history.Promised)
			m.Taken = s.history.Table.Newest()
			memos = append(memos, m)
		}
	}
	slices.SortFunc(memos, func(a, b cluster.Memo) int { return cmp.Compare(a.Shard, b.Shard) })
	return memos
}

// forgotten reports whether the log has nothing of the shard, not even a memo.
func (h *holdings) forgotten() bool { return h.empty() && h.memo.Highest == 0 }

// memberBits is how many low bits the number of members has, below the count of shards.
const memberBits = 8

// hasCessions is a bit above that count. Only a cluster of level 3 has any.
const hasCessions = 1 << 40

func appendMemo(b []byte, m cluster.Memo) []byte {
	counts := uint64(m.Count<<memberBits | len(m.Members))
	if len(m.Cessions) > 0 {
		counts |= hasCessions
	}
	b = appendNumbers(b, uint64(m.Epoch), uint64(m.Opened), uint64(m.Sealed), uint64(m.Highest), counts)
	for _, member := range m.Members {
		b = wire.AppendBytes(appendNumbers(wire.AppendBytes(b, member.Node), uint64(member.Run)), member.Role)
	}
	if len(m.Cessions) > 0 {
		b = wire.AppendCessions(b, m.Cessions)
	}
	return b
}

func (d *decoder) memo() cluster.Memo {
	epoch := func() cluster.Epoch { return cluster.Epoch(d.Uvarint()) }
	m := cluster.Memo{Epoch: epoch(), Opened: epoch(), Sealed: epoch(), Highest: epoch()}
	counts := d.Uvarint()
	m.Count = int(min(counts&^hasCessions>>memberBits, cluster.MaxShards))
	for n := counts % (1 << memberBits); n > 0 && d.Err() == nil; n-- {
		peer := cluster.Peer{Node: cluster.NodeName(d.Bytes()), Run: cluster.RunID(d.Uvarint())}
		m.Members = append(m.Members, cluster.Member{Peer: peer, Role: cluster.Role(d.Bytes())})
	}
	if counts&hasCessions != 0 {
		m.Cessions = d.Cessions()
	}
	return m
}

// newerMemo joins a memo with one that was begun later without it.
func newerMemo(m, later cluster.Memo) cluster.Memo {
	if later.Epoch > m.Epoch {
		m, later = later, m
	}
	if m.Sealed == 0 && later.Sealed > m.Epoch {
		m.Sealed = later.Sealed
	}
	m.Opened, m.Highest, m.Count = max(m.Opened, later.Opened), max(m.Highest, later.Highest), max(m.Count, later.Count)
	return m
}
