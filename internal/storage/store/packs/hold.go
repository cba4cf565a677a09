package packs

import "time"

// The log keeps its own name for a draft until it evicts the segments that refer to it. Rewriting
// that pack sooner frees nothing, and copies values that may die meanwhile. So the pack is held (journal/bytes-to-files.md).
const (
	// longestHold bounds the dead bytes that a copy of the shard has to carry while the log is stretched.
	longestHold = 30 * time.Second
	// A pack is not held if its live values are under this part of it. They are soon copied, and the shard is then so much smaller.
	heldInPack = 16
	// lookAtHeldEvery is how soon a collector notices that a pack is no longer held.
	lookAtHeldEvery = time.Second
)

// worthHolding reports whether so many live bytes are enough to keep a file of that size for.
func worthHolding(live, size int64) bool { return live*heldInPack > size }

// hold marks the packs that are held. It reports whether there are any, and whether one that was held no longer is.
func (n *census) hold(now time.Time) (holds, ended bool) {
	for i := range n.packs {
		p, u := &n.packs[i], &n.usage[i]
		if !p.released {
			written, linked := n.db.Linked(p.Table)
			p.released = !linked || now.Sub(written).Abs() > longestHold
		}
		held := !p.released && worthHolding(u.live, p.Size)
		holds, ended, u.held = holds || held, ended || u.held && !held, held
	}
	return holds, ended
}
