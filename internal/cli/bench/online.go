package bench

import (
	"math/rand/v2"
	"sync/atomic"
)

// online says who is online in each realm. The players stand in a ring, and
// those in a window of it are online. A login reads the player just beyond the
// window, which slides on when the login has ended, so a player trades only
// after having been read, and is then offline for as long as the ring allows.
type online struct {
	size int
	// ring is shuffled, so that a login does not read the keys beside the last one's.
	ring    []int
	windows []window
}

// A window's positions only rise, and are taken modulo the length of the ring.
type window struct {
	first atomic.Int64
	// next is where the window starts once the logins in flight have ended.
	next atomic.Int64
}

// login is where its window starts once it has ended.
type login int64

func newOnline(realms, players, size int) *online {
	return &online{size: size, ring: rand.Perm(players), windows: make([]window, realms)}
}

// player returns the online player of this rank. Rank 0 has been online longest.
func (o *online) player(realm, rank int) int { return o.at(o.windows[realm].first.Load(), rank) }

// pair is like player, but takes both from one position of the window, so that they differ if the ranks do.
func (o *online) pair(realm, rankA, rankB int) (a, b int) {
	first := o.windows[realm].first.Load()
	return o.at(first, rankA), o.at(first, rankB)
}

func (o *online) at(first int64, rank int) int { return o.ring[(first+int64(rank))%int64(len(o.ring))] }

func (o *online) startLogin(realm int) (player int, l login) {
	first := o.windows[realm].next.Add(1)
	return o.at(first, o.size-1), login(first)
}

func (o *online) finishLogin(realm int, l login) {
	first := &o.windows[realm].first
	for old := first.Load(); old < int64(l) && !first.CompareAndSwap(old, int64(l)); {
		old = first.Load()
	}
}
