package cross

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// stretch is the keys from the start of one use to the end of another of the same mode.
type stretch struct{ first, last *Use }

// reaches reports whether a key lies before the end of a use.
func (u *Use) reaches(key []byte) bool {
	if u.Ranged {
		return wire.Before(key, u.End)
	}
	return bytes.Compare(key, u.Key) <= 0
}

// furthest returns the use that ends later.
func furthest(a, b *Use) *Use {
	if a.Ranged && len(a.End) > 0 && b.reaches(a.End) || !a.Ranged && b.reaches(a.Key) {
		return b
	}
	return a
}

// outline returns the keys of each mode, in stretches that do not overlap. So two outlines meet at no more places than they have stretches.
func (f Footprint) outline(space []stretch) []stretch {
	all := space[:0]
	for i := range f {
		if u := &f[i]; u.reaches(u.Key) {
			all = append(all, stretch{u, u})
		}
	}
	slices.SortFunc(all, func(a, b stretch) int {
		return cmp.Or(cmp.Compare(a.first.Mode, b.first.Mode), bytes.Compare(a.first.Key, b.first.Key))
	})
	joined := all[:0]
	for _, s := range all {
		if n := len(joined) - 1; n >= 0 && joined[n].first.Mode == s.first.Mode && joined[n].last.reaches(s.first.Key) {
			joined[n].last = furthest(joined[n].last, s.last)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// node is a claim's stretch in a treap, which is ordered by their starts. The empty tree is nil.
type node[T any] struct {
	stretch
	claim       *claim[T]
	left, right *node[T]
	// reach is the use that ends last, here or below.
	reach    *Use
	priority uint64
}

func (n *node[T]) precedes(other *node[T]) bool {
	order := bytes.Compare(n.first.Key, other.first.Key)
	return order < 0 || order == 0 && n.claim.serial < other.claim.serial
}

// above gives n these children, and returns it.
func (n *node[T]) above(left, right *node[T]) *node[T] {
	if n.left, n.right, n.reach = left, right, n.last; left != nil {
		n.reach = furthest(n.reach, left.reach)
	}
	if right != nil {
		n.reach = furthest(n.reach, right.reach)
	}
	return n
}

func (n *node[T]) with(added *node[T]) *node[T] {
	switch {
	case n == nil || added.priority > n.priority:
		return added.above(n.split(added))
	case added.precedes(n):
		n.left = n.left.with(added)
	default:
		n.right = n.right.with(added)
	}
	n.reach = furthest(n.reach, added.last)
	return n
}

func (n *node[T]) split(at *node[T]) (before, after *node[T]) {
	switch {
	case n == nil:
		return nil, nil
	case n.precedes(at):
		before, after = n.right.split(at)
		return n.above(n.left, before), after
	}
	before, after = n.left.split(at)
	return before, n.above(after, n.right)
}

func (n *node[T]) without(removed *node[T]) *node[T] {
	switch {
	case n == removed:
		return n.left.join(n.right)
	case removed.precedes(n):
		n.left = n.left.without(removed)
	default:
		n.right = n.right.without(removed)
	}
	if n.reach != removed.last {
		return n
	}
	return n.above(n.left, n.right)
}

func (n *node[T]) join(after *node[T]) *node[T] {
	switch {
	case n == nil || after == nil:
		return cmp.Or(n, after)
	case n.priority > after.priority:
		return n.above(n.left, n.right.join(after))
	}
	return after.above(n.join(after.left), after.right)
}

// find returns the first owner that such accepts, of those whose stretches overlap s.
func (n *node[T]) find(s stretch, such func(*T) bool) *T {
	for ; n != nil && n.reach.reaches(s.first.Key); n = n.right {
		if owner := n.left.find(s, such); owner != nil || !s.last.reaches(n.first.Key) {
			return owner
		}
		if n.last.reaches(s.first.Key) && such(n.claim.owner) {
			return n.claim.owner
		}
	}
	return nil
}
