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
type window struct {
	mutex sync.Mutex
	// ring is shuffled, so that a login does not read the keys beside the last one's.
	ring  []int
	first int64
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
		o.windows[i].ring = rand.Perm(players)
	}
	return o
}

// lock returns a realm's window, for the caller to unlock.
func (o *online) lock(realm int) *window {
	w := &o.windows[realm]
	w.mutex.Lock()
	return w
}

func (w *window) at(position int64) *int { return &w.ring[position%int64(len(w.ring))] }

// player returns the online player of this rank. Rank 0 has been online longest.
func (o *online) player(realm, rank int) int {
	player, _ := o.pair(realm, rank, rank)
	return player
}

// pair is like player, but takes both from one position of the window, so that they differ if the ranks do.
func (o *online) pair(realm, rankA, rankB int) (a, b int) {
	w := o.lock(realm)
	defer w.mutex.Unlock()
	return *w.at(w.first + int64(rankA)), *w.at(w.first + int64(rankB))
}

// nextAutosave goes round all realms and their online players, so that a player
// saves again only when about as many saves have passed as there are players online.
func (o *online) nextAutosave() (realm, player int) {
	realm = int(o.autosaves.Add(1) % int64(len(o.windows)))
	w := o.lock(realm)
	defer w.mutex.Unlock()
	if w.saver++; w.saver < w.first || w.saver >= w.first+int64(o.size) {
		w.saver = w.first
	}
	return realm, *w.at(w.saver)
}

func (o *online) startLogin(realm int, random *rand.Rand) (player int, l login) {
	w := o.lock(realm)
	defer w.mutex.Unlock()
	beyond := w.next + int64(o.size)
	entering, chosen := w.at(beyond), w.at(beyond+random.Int64N(int64(o.choice)))
	*entering, *chosen = *chosen, *entering
	w.next++
	return *entering, login(w.next)
}

func (o *online) finishLogin(realm int, l login) {
	w := o.lock(realm)
	defer w.mutex.Unlock()
	w.first = max(w.first, int64(l))
}
