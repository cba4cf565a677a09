package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// online says who is online in each realm. The players stand in a ring, and
// those in a window of it are online. A login reads the player just beyond the
// window, which slides on when the login has ended, so a player trades only
// after having been read. It is safe for concurrent use.
type online struct {
	size int
	// choice is how many of the players who have been offline longest a login chooses from.
	choice  int
	windows []window
	// autosaves counts the calls of nextAutosave.
	autosaves atomic.Int64
}

// A window's positions only rise, and are taken modulo the length of the ring.
// Trades and gets read it without the mutex, which would bounce between all workers' cores.
type window struct {
	// ring is shuffled, so that a login does not read the keys beside the last one's.
	ring  []atomic.Int32
	first atomic.Int64

	mutex sync.Mutex
	// next is where the window starts once the logins in flight have ended.
	next int64
	// saver is the position whose turn it is to save.
	saver int64
}

// login is where its window starts once it has ended.
type login int64

func newOnline(realms, players, size, choice int) *online {
	o := &online{size: size, choice: choice, windows: make([]window, realms)}
	for i := range o.windows {
		ring := make([]atomic.Int32, players)
		for position, player := range rand.Perm(players) {
			ring[position].Store(int32(player))
		}
		o.windows[i].ring = ring
	}
	return o
}

// lock returns a realm's window, for the caller to unlock.
func (o *online) lock(realm int) *window {
	w := &o.windows[realm]
	w.mutex.Lock()
	return w
}

func (w *window) place(position int64) *atomic.Int32 { return &w.ring[position%int64(len(w.ring))] }
func (w *window) at(position int64) int              { return int(w.place(position).Load()) }

// player returns the online player of this rank. Rank 0 has been online longest.
func (o *online) player(realm, rank int) int {
	w := &o.windows[realm]
	return w.at(w.first.Load() + int64(rank))
}

// pair takes two different ranks, and returns two different players. It looks again if a login moves one meanwhile.
func (o *online) pair(realm, rankA, rankB int) (a, b int) {
	for a == b {
		a, b = o.player(realm, rankA), o.player(realm, rankB)
	}
	return a, b
}

// nextAutosave goes round all realms and their online players, so that a player
// saves again only when about as many saves have passed as there are players online.
func (o *online) nextAutosave() (realm, player int) {
	realm = int(o.autosaves.Add(1) % int64(len(o.windows)))
	w := o.lock(realm)
	defer w.mutex.Unlock()
	w.saver++
	if first := w.first.Load(); w.saver < first || w.saver >= first+int64(o.size) {
		w.saver = first
	}
	return realm, w.at(w.saver)
}

func (o *online) startLogin(realm int, random *rand.Rand) (player int, l login) {
	w := o.lock(realm)
	defer w.mutex.Unlock()
	beyond := w.next + int64(o.size)
	entering, chosen := w.place(beyond), w.place(beyond+random.Int64N(int64(o.choice)))
	entering.Store(chosen.Swap(entering.Load()))
	w.next++
	return w.at(beyond), login(w.next)
}

func (o *online) finishLogin(realm int, l login) {
	w := o.lock(realm)
	defer w.mutex.Unlock()
	w.first.Store(max(w.first.Load(), int64(l)))
}
