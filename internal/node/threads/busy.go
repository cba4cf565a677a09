package threads

import (
	"context"
	"math"
	"runtime"
	"time"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/cpu/rounds"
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

// seatsFor takes the cores in use. One loop does its work most cheaply, and further ones get half as much again as they need.
func seatsFor(inUse float64) int { return 1 + int(math.Ceil(1.5*max(inUse-1, 0))) }

// FollowLoad tells the loops of the node's load until ctx ends. If Tune has taken effect, it also keeps the threads' settings right.
func FollowLoad(ctx context.Context, loops *rounds.Pool) {
	tuned := tuned()
	busy, at, used := false, time.Now(), cpuTime()
	for sleep.For(ctx, lookEvery) {
		was, since, before := busy, at, used
		at, used = time.Now(), cpuTime()
		inUse := float64(used-before) / float64(at.Sub(since))
		if busy = staysBusy(busy, inUse/float64(cores.Count())); tuned && busy != was {
			setBusy(busy)
		}
		load := rounds.Load{Busy: busy, InUse: inUse, Cores: cores.Allowed()}
		// With more cores than it is to use, the node shares them. And a seated loop keeps its place in Go's scheduler.
		if n := len(load.Cores); tuned && busy && n > 1 && n == cores.Count() && n < runtime.GOMAXPROCS(0) {
			load.Seats = min(seatsFor(inUse), n)
		}
		loops.SetLoad(load)
	}
}
