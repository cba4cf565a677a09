package node

import (
	"context"
	"runtime/debug"

	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/bytesize"
)

// These are the garbage that a heap may have, in percent of its live size. It is mostly short-lived buffers, so much of it
// saves most collections. But what the databases allocate as they open stays, and would keep the pages of any garbage beside it.
const garbage, garbageAtStart = 400, 25

// A collection takes all idle cores for some milliseconds however small the heap is, and the tables
// are not on it. So a small heap may have this part of the budget in garbage, up to ampleGarbage.
const garbageInBudget, ampleGarbage = 3, int64(bytesize.GiB)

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
