package node

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/debug"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/bytesize"
)

// budget divides --memory.
type budget struct {
	total  int64
	stores int64
	floor  int64 // of each account in the ledger
	link   int   // for each peer
	port   int   // for callers' connections

	// The log's limits follow the memory, since the tables hold what it holds.
	flushAfter int64
	logCap     int64
	// firstSegment is set from the size of the disk.
	firstSegment int64
}

const (
	// program is the code and the runtime's own memory, which the heap limit does not see.
	program = int64(40 * bytesize.MiB)
	// maxReplay bounds the log that a restart has to apply again, and so its time.
	maxReplay = int64(768 * bytesize.MiB)
	// measureEvery is how often the heap limit follows the memory outside the heap.
	measureEvery = 250 * time.Millisecond
	// Large values make that memory grow in far less time, so it is measured more
	// often once it is a good part of the budget, or the heap has borrowed its room.
	measureCrowdedEvery = 25 * time.Millisecond
	// The heap's need comes in bursts that are quicker than any eviction, so the caches take this long to get its room back.
	needFades = 2 * time.Minute
	// These parts of the budget are for the heap to pass its limit, which is soft, and for the heap profile.
	marginInBudget, profileInBudget = 5, 32
)

func divide(memory bytesize.Size) budget {
	total := int64(memory)
	usable := total - program
	flushAfter := min(total/2, maxReplay)
	return budget{
		total: total, stores: usable * 6 / 10, floor: usable / 32, link: int(min(usable/8, int64(64*bytesize.MiB))),
		port: int(usable / 3), flushAfter: flushAfter, logCap: max(2*flushAfter, int64(256*bytesize.MiB)),
	}
}

// CoresFor returns how many cores a budget can keep busy. Each has its own part of the heap, its own
// buffers and a flush, so more would leave a small heap no room, and only collect garbage.
func CoresFor(memory bytesize.Size) int { return max(2, int(memory/(64*bytesize.MiB))) }

// placesFor returns how many places in Go's scheduler a budget affords. Beyond the least budget a spare one takes half of what a core does.
func placesFor(memory bytesize.Size) int { return 2 * (CoresFor(memory) - 1) }

// tables is the store, as far as the budget is concerned.
type tables interface {
	OffHeap() int64
	Resident() int64
	FitInto(room int64)
}

// keep gives the Go heap what is left, and has the caches give way to it, until ctx ends.
// What C's allocator keeps has no known bound, so it is measured.
func (b budget) keep(ctx context.Context, stores tables, work *ledger.Ledger) {
	var inProgress, need int64
	for pause := measureEvery; ; {
		// Work comes in bursts, so its peak fades slowly.
		inProgress = max(int64(work.Reserved()), inProgress-inProgress/16)
		h, inTables, offHeap := measureHeap(), stores.Resident(), stores.OffHeap()
		outside := residentOutside(h, inTables)
		if need = max(h.need(), need-need/int64(needFades/pause)); outside > 0 {
			room := b.forTables(outside-inTables, need)
			stores.FitInto(room)
			// Changes do not give way, and can take three fifths of the tables at any moment.
			offHeap = min(offHeap, max(room, offHeap/5*3))
		}
		own, borrowed := b.heap(offHeap, outside), b.borrowed(outside, inProgress, h)
		if pause = measureEvery; borrowed > own || outside > b.total/4 || need > b.total/4 {
			pause = measureCrowdedEvery
		}
		b.boundProfile(h)
		limit := max(own, borrowed)
		buffer.SetCeiling(b.ceiling(outside, limit))
		if debug.SetMemoryLimit(limit); !sleep.For(ctx, pause) {
			return
		}
	}
}

// forTables is what remains beside the heap's need, the other memory outside it, and the margin.
func (b budget) forTables(other, need int64) int64 {
	return b.total - b.total/marginInBudget - other - need
}

// boundProfile ends the sampling for the heap profile, which keeps a record for each place and size that it has ever seen.
func (b budget) boundProfile(h heapUse) {
	if h.profile > b.total/profileInBudget && runtime.MemProfileRate > 0 {
		runtime.MemProfileRate = 0
		slog.Info("the heap profile has used up its memory, and shows no later allocations")
	}
}

// heap leaves a margin, since the limit is soft, and never so little that the node would only collect.
func (b budget) heap(offHeap, outside int64) int64 {
	return max(b.total-max(program+offHeap, outside+b.total/marginInBudget), b.total/8)
}

// borrowed lets a crowded heap have part of the margin, and room that is planned for
// others while they leave it unused. Near its limit a heap is collected over and over,
// the queues grow meanwhile, and that leaves it less room still.
//
// The room follows what a collection costs. Large values cost it nothing, and they are what
// carries a heap past its limit before a collection has ended: all work in progress may be replaced meanwhile.
// So that much of the margin is kept free, however costly the rest of the heap is.
func (b budget) borrowed(outside, inProgress int64, h heapUse) int64 {
	if outside == 0 {
		return 0
	}
	return min(h.live+min(2*h.live, 4*h.scanned), b.total-outside-min(max(inProgress, b.total/8), b.total/marginInBudget))
}

// ceiling is half way through the margin. If the memory outside the heap has left none, no collection would help.
func (b budget) ceiling(outside, limit int64) int64 {
	if margin := b.total - outside - limit; margin > 0 {
		return limit + margin/2
	}
	return 0
}
