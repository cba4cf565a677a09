package node

import (
	"context"
	"math/bits"
	"runtime"
	"runtime/debug"
	"time"

	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/bytesize"
)

// These are the garbage that a heap may have, in percent of its live size. It is mostly short-lived buffers, so much of it
// saves most collections. But what the databases allocate as they open stays, and would keep the pages of any garbage beside it.
const garbage, garbageAtStart = 400, 25

// A collection takes all idle cores for some milliseconds however small the heap is, and the tables
// are not on it. So a small heap may have this part of the budget in garbage, up to ampleGarbage.
const garbageInBudget, ampleGarbage = 6, int64(bytesize.GiB)

// garbagePercent goes in steps of a quarter, since each change stops all goroutines.
func (b budget) garbagePercent(live int64) int {
	percent, wanted := int64(garbage), min(b.total/garbageInBudget, ampleGarbage)
	for live > 0 && (percent+percent/4)*live <= 100*wanted {
		percent += percent / 4
	}
	return int(percent)
}

// spaceCollections follows the heap's size until ctx ends. The heap's limit holds whatever it allows.
func (b budget) spaceCollections(ctx context.Context) {
	for set := 0; ctx.Err() == nil; sleep.For(ctx, measureEvery) {
		if percent := b.garbagePercent(measureHeap().live); percent != set {
			set = percent
			debug.SetGCPercent(percent)
		}
	}
}

// With thousands of clients a collection takes the node's spare CPU for some hundred milliseconds, and a chain waits for whichever
// of its members is collecting. So nodes collect ahead of need, at moments of the wall clock that they share, and their
// calls meet one delay and not three. A wrong clock loses only that (journal/stalls.md).
//
// Every second moment is of a higher rank, and every second of those of a higher one still. A node lets a moment
// pass if its garbage lasts until one of a higher rank. So those that collect less often still do it with the others.
const (
	momentEvery = 3500 * time.Millisecond
	// Moments of the highest rank come a little sooner than the two minutes after which the runtime collects in any case.
	highestRank = 5
)

// collectsAt takes the number of a moment, how long the heap will last, and how long it lasts after a collection.
func collectsAt(moment uint64, left, whole time.Duration) bool {
	rank := bits.TrailingZeros64(moment)
	if rank >= highestRank {
		return true
	}
	// A heap that does not last from one moment to the next is left to the runtime.
	return left < momentEvery<<rank && whole >= momentEvery
}

// collectTogether runs until ctx ends.
func collectTogether(ctx context.Context) {
	for before, since := measureHeap(), time.Now(); ; {
		moment := time.Now().UnixNano()/int64(momentEvery) + 1
		if !sleep.For(ctx, time.Until(time.Unix(0, moment*int64(momentEvery)))) {
			return
		}
		h, now := measureHeap(), time.Now()
		perSecond := float64(h.allocated-before.allocated) / now.Sub(since).Seconds()
		// The runtime begins before the goal.
		trigger := h.goal - (h.goal-h.live)/8
		if collectsAt(uint64(moment), lasts(trigger-h.objects, perSecond), lasts(trigger-h.live, perSecond)) {
			runtime.GC()
		}
		before, since = h, now
	}
}

func lasts(room int64, perSecond float64) time.Duration {
	return time.Duration(min(float64(max(room, 0))/max(perSecond, 1), time.Hour.Seconds()) * float64(time.Second))
}
