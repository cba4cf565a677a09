package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/wake"
)

// Level 0 may be merged once it is compactAt layers deep, and is by deepAt.
// The pressure on merges then rises, and is full at hurryAt. At stallAt it takes no more, unless no merge fits.
const (
	compactAt = 6
	deepAt    = 24
	hurryAt   = 32
	stallAt   = 40
)

// mergeBuffers is about the memory that a merge needs for the table that it writes.
const mergeBuffers = 1 << 20

// What one layer of level 0 adds to a read, and what a merge costs for each byte
// of the level below, in nanoseconds. Only their ratios matter.
const (
	lookupCost = 100
	scanCost   = 4000
	mergeCost  = 3
)

// slots is what the gates of one node share. Shards fill at about the same rate, so
// their merges fall due together, and all at once they would take every core and much memory.
type slots struct {
	// running bounds the compactions under way, and replacing the calls of Replace.
	running, replacing *semaphore.Weighted
	// surveying bounds the surveys under way. dueSurveys counts them, and those that wait.
	surveying  *semaphore.Weighted
	dueSurveys atomic.Int64
	// alone is held by each while the disk is cramped.
	alone *semaphore.Weighted
	// memory is the account given to ChargeMerges, or nil.
	memory *ledger.Account
	// fit is the function given to LimitMerges, or nil.
	fit func(merges int64) bool
	// behind counts the databases whose level 0 is one layer past deepAt, two layers, and so on up to hurryAt or more.
	behind [hurryAt - deepAt]atomic.Int64
	// debt is the sum of the gates' debts.
	debt atomic.Int64
}

func compactionSlots() int64 { return int64(max(2, cores.Count()/3)) }

// replacingSlots is larger, since a Replace mostly waits for the disk and for its pace.
func replacingSlots() int64 { return int64(max(2, cores.Count())) }

func newSlots() *slots {
	return &slots{
		running: semaphore.NewWeighted(compactionSlots()), replacing: semaphore.NewWeighted(replacingSlots()),
		alone: semaphore.NewWeighted(1), surveying: semaphore.NewWeighted(surveySlots),
	}
}

// gate decides when a database's compactions run, one at a time.
//
// A merge of level 0 rewrites the level below, so the fewer the better, but each
// layer slows every read. So it waits until the layers have cost the reads as
// much as it will, and a replica that serves no reads waits longest.
//
// None starts before run. Pebble's Open waits for any that it has started, which
// can take many seconds, and a joiner holds up its chain while it installs a snapshot.
type gate struct {
	db    pebble.DBForCompaction
	slots *slots
	// baseSize is the size that the level below level 0 aims at.
	baseSize int64
	// poked says that the decision may have changed.
	poked wake.Flag
	// ended is signalled by the end of the compaction, and roomy after each.
	ended, roomy wake.Flag

	// running is held by run.
	running sync.Mutex

	// measuring keeps an older depth from being stored after a newer.
	measuring sync.Mutex
	// depth is that of level 0, and delay what its layers have cost the reads since it was last shallow.
	depth, delay atomic.Int64
	// largest is about the largest value written since level 0 was last merged.
	largest atomic.Int64
	// debt is the bytes left to compact, as last measured.
	debt atomic.Int64
	// reclaiming says that compactions have been ordered to get space back.
	reclaiming atomic.Bool
	// runningOut says that the compaction under way has found no space, and ranOut that the last one did.
	runningOut, ranOut atomic.Bool
	// ordersOnly says that Pebble's own merges are suspended, and staggered that it counts tables. Both are for run.
	ordersOnly, staggered bool
}

func newGate(baseSize int64, slots *slots) *gate {
	return &gate{slots: slots, baseSize: baseSize, poked: wake.New(), ended: wake.New(), roomy: wake.New()}
}

// read notes reads that would have cost this much in one layer.
func (g *gate) read(cost int64) {
	cost *= g.depth.Load()
	if delay, limit := g.delay.Add(cost), mergeCost*g.baseSize; delay >= limit && delay-cost < limit {
		g.poked.Raise()
	}
}

// measure notes the depth of level 0, and returns its size.
func (g *gate) measure(db *pebble.DB) int64 {
	g.measuring.Lock()
	defer g.measuring.Unlock()
	metrics := db.Metrics()
	level := &metrics.Levels[0]
	g.setDebt(debtOf(metrics))
	g.setDepth(g.weigh(int64(level.Sublevels)))
	return level.TablesSize
}

// wrote notes the size of a value that goes to level 0.
func (g *gate) wrote(size int) {
	if int64(size) > g.largest.Load() {
		g.largest.Store(int64(size))
	}
}

// weigh makes layers with large values count for more. A value is a block of its
// own, and a merge, a scan or a checksum holds a block of every layer at once.
func (g *gate) weigh(layers int64) int64 {
	const blocksInBase = 4
	byMemory := layers * g.largest.Load() * stallAt * blocksInBase / g.baseSize
	// Pebble merges no fewer than compactAt layers, so those must not stall.
	return min(max(layers, byMemory), layers*deepAt/compactAt)
}

func (g *gate) setDepth(depth int64) {
	g.slots.count(depth, 1)
	g.slots.count(g.depth.Swap(depth), -1)
}

func (s *slots) count(depth, change int64) {
	if depth > deepAt {
		s.behind[min(depth, hurryAt)-deepAt-1].Add(change)
	}
}

// debtOf returns the bytes that wait for a merge: level 0, and what other levels have beyond
// their size. Pebble's own estimate would count the tables that lie apart as merged too.
func debtOf(m *pebble.Metrics) int64 {
	debt := m.Levels[0].TablesSize
	for _, level := range m.Levels[1 : len(m.Levels)-1] {
		if level.FillFactor > 1 {
			debt += level.TablesSize - int64(float64(level.TablesSize)/level.FillFactor)
		}
	}
	return debt
}

func (g *gate) setDebt(debt int64) { g.slots.debt.Add(debt - g.debt.Swap(debt)) }

// run starts compactions until ctx ends.
func (g *gate) run(ctx context.Context, db *pebble.DB) {
	g.running.Lock()
	defer g.running.Unlock()
	for ctx.Err() == nil {
		g.putOrdersFirst(db)
		due := g.due(db)
		if depth := g.depth.Load(); due && g.compact(ctx, db) {
			if g.measure(db); g.depth.Load() < min(depth, compactAt) {
				g.delay.Store(0)
				g.largest.Store(g.largest.Load() / 2)
			}
			g.ranOut.Store(g.runningOut.Swap(false))
			if g.roomy.Raise(); g.ranOut.Load() {
				sleep.For(ctx, mergeAgainAfter)
			}
			continue
		}
		var overdue <-chan time.Time
		if g.depth.Load() >= deepAt {
			overdue = time.After(mergeAgainAfter)
		}
		select {
		case <-g.poked:
		case <-overdue:
			g.countTables(db)
			lookAgain(db)
		case <-ctx.Done():
		}
	}
}

// countTables is for a level 0 that is deep, and that Pebble still leaves alone. Pebble goes by the most tables
// over any one key. But tables that each overlap only the last are as many layers, which reads pay for and flushes wait on.
func (g *gate) countTables(db *pebble.DB) {
	g.staggered = true
	mergeFrom(db, compactAt)
}

// lookAgain has Pebble look for a compaction. It does so only after an event, and this is the cheapest.
func lookAgain(db *pebble.DB) {
	_ = db.NewSnapshot().Close() // it has no error
}

// putOrdersFirst gives an order the turn after a merge that has found no space.
// Such a merge may lack the newest layers, whose deletes would leave it little to write.
func (g *gate) putOrdersFirst(db *pebble.DB) {
	if only := g.reclaiming.Load() && g.ranOut.Load(); only != g.ordersOnly {
		g.ordersOnly = only
		suspendOwnMerges(db, only)
		lookAgain(db)
	}
}

// excuse has a merge that finds no space count as cancelled. After a failure Pebble
// would leave its tables alone for 30 s, in which level 0 can fill up and stop all flushes.
//
// An ordered compaction fails, or else Pebble would repeat it for ever.
func (g *gate) excuse(err error) error {
	if !durable.RanOut(err) {
		return err
	}
	if g.runningOut.Store(true); g.reclaiming.Load() {
		return err
	}
	return pebble.ErrCancelledCompaction
}

// order has a range compacted, and waits until that is done, or until both ctx and run have ended.
//
// Pebble remembers the compaction that it has picked even after its order is withdrawn,
// and panics if it is then told to start. So no order is withdrawn while run may tell it.
func (g *gate) order(ctx context.Context, db *pebble.DB, keys pebble.KeyRange) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	standing, withdraw := context.WithCancel(context.WithoutCancel(ctx))
	defer withdraw()
	stop := context.AfterFunc(ctx, func() {
		g.running.Lock()
		defer g.running.Unlock()
		withdraw()
	})
	defer stop()
	return db.Compact(standing, keys.Start, keys.End, false)
}

// due reports whether Pebble may choose a compaction. It leaves a level 0 of under compactAt layers alone.
func (g *gate) due(db *pebble.DB) bool {
	size := g.measure(db)
	depth := g.depth.Load()
	if g.staggered && db.Metrics().Levels[0].Sublevels < compactAt {
		g.staggered = false
		mergeFrom(db, manyTables)
	}
	return g.reclaiming.Load() || g.staggered || depth < compactAt || depth >= deepAt || size >= 2*g.baseSize || g.delay.Load() >= mergeCost*g.baseSize
}

// compact waits for a slot, and reports whether it then ran a compaction to its end.
func (g *gate) compact(ctx context.Context, db *pebble.DB) bool {
	if g.slots.cramped() {
		if g.slots.alone.Acquire(ctx, 1) != nil {
			return false
		}
		defer g.slots.alone.Release(1)
	}
	if g.slots.running.Acquire(ctx, 1) != nil {
		return false
	}
	defer g.slots.running.Release(1)
	if memory := g.slots.memory; memory != nil {
		// A merge holds a block of every layer, and the buffers of the table that it writes.
		lease := memory.Lease()
		if lease.Await(ctx, int(g.depth.Load()*g.largest.Load())+mergeBuffers) != nil {
			return false
		}
		defer lease.Release()
	}
	// Level 0 may have grown meanwhile, and would then be merged too early.
	if !g.due(db) || !g.db.Schedule(g) {
		return false
	}
	select {
	case <-g.ended:
		return true
	case <-ctx.Done():
		return false
	}
}

// The methods of pebble.CompactionScheduler.

func (g *gate) Register(_ int, db pebble.DBForCompaction) { g.db = db }
func (g *gate) Unregister()                               {}
func (g *gate) UpdateGetAllowedWithoutPermission()        {}

func (g *gate) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	g.poked.Raise()
	return false, nil
}

// The methods of pebble.CompactionGrantHandle.

func (g *gate) Started()                                          {}
func (g *gate) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (g *gate) CumulativeStats(pebble.CompactionGrantHandleStats) {}
func (g *gate) Done()                                             { g.ended.Raise() }
