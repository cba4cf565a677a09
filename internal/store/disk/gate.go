package disk

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Level 0 may be merged once it is compactAt layers deep, and is by deepAt.
// From hurryAt that is done at full speed, and at stallAt it takes no more.
const (
	compactAt = 6
	deepAt    = 24
	hurryAt   = 28
	stallAt   = 40
)

// What one layer of level 0 adds to a read, and what a merge costs for each byte
// of the level below, in nanoseconds. Only their ratios matter.
const (
	lookupCost = 100
	scanCost   = 4000
	mergeCost  = 3
)

// gate decides when a database's compactions run, one at a time.
//
// A merge of level 0 rewrites the level below, so the fewer the better, but each
// layer slows every read. So it waits until the layers have cost the reads as
// much as it will, and a replica that serves no reads waits longest.
//
// None starts before run. Pebble's Open waits for any that it has started, which
// can take many seconds, and a joiner holds up its chain while it installs a snapshot.
type gate struct {
	db pebble.DBForCompaction
	// baseSize is the size that the level below level 0 aims at.
	baseSize int64
	// poked says that the decision may have changed.
	poked chan struct{}
	// ended is signalled by the end of the compaction, and roomy after each.
	ended, roomy chan struct{}

	// depth is that of level 0, and delay what its layers have cost the reads since it was last shallow.
	depth, delay atomic.Int64
}

func newGate(baseSize int64) *gate {
	return &gate{baseSize: baseSize, poked: make(chan struct{}, 1), ended: make(chan struct{}, 1), roomy: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// read notes reads that would have cost this much in one layer.
func (g *gate) read(cost int64) {
	cost *= g.depth.Load()
	if delay, limit := g.delay.Add(cost), mergeCost*g.baseSize; delay >= limit && delay-cost < limit {
		signal(g.poked)
	}
}

// measure notes the depth of level 0, and returns its size.
func (g *gate) measure(db *pebble.DB) int64 {
	level := &db.Metrics().Levels[0]
	g.depth.Store(int64(level.Sublevels))
	return level.TablesSize
}

// run starts compactions until ctx ends.
func (g *gate) run(ctx context.Context, db *pebble.DB) {
	for ctx.Err() == nil {
		size, next := g.measure(db), g.poked
		depth := g.depth.Load()
		due := depth < compactAt || depth >= deepAt || size >= 2*g.baseSize || g.delay.Load() >= mergeCost*g.baseSize
		if due && g.db.Schedule(g) {
			next = g.ended
		}
		select {
		case <-next:
		case <-ctx.Done():
			return
		}
		if next == g.ended {
			if g.measure(db); g.depth.Load() < min(depth, compactAt) {
				g.delay.Store(0)
			}
			signal(g.roomy)
		}
	}
}

// The methods of pebble.CompactionScheduler.

func (g *gate) Register(_ int, db pebble.DBForCompaction) { g.db = db }
func (g *gate) Unregister()                               {}
func (g *gate) UpdateGetAllowedWithoutPermission()        {}

func (g *gate) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	signal(g.poked)
	return false, nil
}

// The methods of pebble.CompactionGrantHandle.

func (g *gate) Started()                                          {}
func (g *gate) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (g *gate) CumulativeStats(pebble.CompactionGrantHandleStats) {}
func (g *gate) Done()                                             { signal(g.ended) }
