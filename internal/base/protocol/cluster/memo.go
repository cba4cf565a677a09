package cluster

import "slices"

// Memo is what a node keeps of the configurations that it has had for a shard.
// The membership service is checked against the memos, and can be rebuilt from them.
//
// A node logs each change to a memo before it acts on the configuration, so the
// memo is durable before anything that the node vouches for in that epoch. The
// memo outlives the copy: an erased copy must not look like one that never left its chain.
type Memo struct {
	Shard ShardID `json:"shard"`
	// Epoch and Members are those of the newest configuration that was not a seal.
	Epoch   Epoch    `json:"epoch,omitzero"`
	Members []Member `json:"members,omitempty"`
	// Opened is the newest epoch that is known to have opened.
	Opened Epoch `json:"opened,omitzero"`
	// Sealed is the first seal after Epoch, or zero.
	Sealed Epoch `json:"sealed,omitzero"`
	// Highest is the newest epoch or seal.
	Highest Epoch `json:"highest,omitzero"`
	// Count is the highest Config.Count.
	Count int `json:"count,omitzero"`
	// Cessions are those of all the configurations. So a service hears of them before any shard opens from folders.
	Cessions Cessions `json:"cessions,omitempty"`
	// Held says that the node has a copy. It is not stored.
	Held bool `json:"held,omitzero"`
	// Taken is the newest epoch in that copy's table. Unlike Epoch, it shows that the copy
	// took part in a chain, and did not merely hear of one. It is not stored either.
	Taken Epoch `json:"taken,omitzero"`
}

// After returns the memo once the node has had c, and whether that is another.
func (m Memo) After(c *Config) (Memo, bool) {
	if c.Epoch < m.Highest {
		return m, false
	}
	next := m
	next.Shard, next.Highest, next.Opened = c.Shard, c.Epoch, max(m.Opened, c.LastOpened())
	next.Cessions = m.Cessions.Join(c.Cessions)
	if next.Count = max(m.Count, c.Count); c.Recovery == nil {
		next.Epoch, next.Members, next.Sealed = c.Epoch, c.Members, 0
	} else if m.Sealed == 0 {
		next.Sealed = c.Epoch
	}
	return next, next.Highest != m.Highest || next.Opened != m.Opened || next.Count != m.Count || !m.Cessions.Covers(c.Cessions)
}

// HoldsCopies reports whether the node has a copy of any shard.
func (r *Registration) HoldsCopies() bool {
	return slices.ContainsFunc(r.Memos, func(m Memo) bool { return m.Held })
}

// LastOpened returns the newest epoch that has opened, or zero if that is not known.
func (c *Config) LastOpened() Epoch {
	if c.Open {
		return c.Epoch
	}
	return c.Follows
}
