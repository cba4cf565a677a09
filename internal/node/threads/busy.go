package threads

import (
	"context"
	"time"

	"example.com/catena/internal/base/cores"
	"example.com/catena/internal/base/sleep"
)

// A thread that wakes usually takes the core of one that runs. That suits a quiet node, whose threads wake behind
// other programs. In a busy one they wake behind each other, and a loop that loses its core in the middle of a task holds up
// a chain or a stream. So a busy node's threads each run until they wait or yield (journal/cache-misses.md).
//
// Busy goes by the CPU time that the node gets, so one that competes with other programs keeps its short slices.
const (
	busyFrom   = 0.45
	quietBelow = 0.3
	lookEvery  = 250 * time.Millisecond
	// longSlice is about the kernel's own.
	longSlice = 3 * time.Millisecond
)

func staysBusy(busy bool, share float64) bool {
	return share >= busyFrom || busy && share >= quietBelow
}

// FollowLoad keeps the threads' settings right for the node's load, until ctx ends. It returns at once unless Tune has taken effect.
func FollowLoad(ctx context.Context) {
	if !tuned() {
		return
	}
	busy, at, used := false, time.Now(), cpuTime()
	for sleep.For(ctx, lookEvery) {
		was, since, before := busy, at, used
		at, used = time.Now(), cpuTime()
		if busy = staysBusy(busy, float64(used-before)/float64(at.Sub(since))/float64(cores.Count())); busy != was {
			setBusy(busy)
		}
	}
}
