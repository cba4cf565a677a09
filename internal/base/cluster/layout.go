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

// Layout returns that of all the shards.
func (m *Map) Layout() (l Layout) {
	for _, c := range m.Shards {
		l = l.With(c)
	}
	return l
}
