package cluster

import "math/bits"

// Layout is a digest of where the ranges of a cluster are, and of the moves that are under way. It is zero until a range has moved.
// A move changes no epoch, so this is how a folder shows that a membership service on older folders has not heard of one.
type Layout uint64

// With returns the layout that also covers the shard of c. The order of the shards does not matter.
func (l Layout) With(c *Config) Layout {
	mix := func(a, b uint64) Layout {
		const odd = 0x9e3779b97f4a7c15
		return Layout(bits.RotateLeft64((a^uint64(c.Shard)<<48)*odd, 31) * (b<<1 | 1))
	}
	for _, word := range c.Ranges {
		l += mix(word.Since, uint64(word.First)+uint64(word.Shard))
	}
	if c.Spell.Moving() {
		l += mix(uint64(c.Spell), uint64(c.SpellIn))
	}
	return l
}

// LayoutFor returns that of all the shards, for a run to store in place of what its folder had.
//
// It is not trusted until the run is in an open chain. A service on older folders publishes
// its map at once, but opens no chain for a new run before it has compared the folder's layout.
func (m *Map) LayoutFor(run Peer) (l Layout, trusted bool) {
	for _, c := range m.Shards {
		l, trusted = l.With(c), trusted || c.Open && c.Index(run) >= 0
	}
	return l, trusted
}
