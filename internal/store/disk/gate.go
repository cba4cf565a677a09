package disk

import "github.com/cockroachdb/pebble/v2"

// gate keeps compactions from starting while a database opens. Pebble's Open
// waits for any that it has started, which can take many seconds, and a joiner
// holds up its chain while it installs a snapshot.
//
// A database runs one compaction at a time, so holding that one grant is enough.
type gate struct {
	*pebble.ConcurrencyLimitScheduler
	held pebble.CompactionGrantHandle
}

// This is the only exported way to Pebble's own scheduler. The periodic grants
// that it lacks serve a limit that changes, and this one does not.
func newGate() *gate {
	return &gate{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (g *gate) Register(goroutines int, db pebble.DBForCompaction) {
	g.ConcurrencyLimitScheduler.Register(goroutines, db)
	_, g.held = g.TrySchedule()
}

// open starts the compaction that is due, if any.
func (g *gate) open() { g.held.Done() }
