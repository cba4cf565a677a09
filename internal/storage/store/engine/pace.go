package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/storage/background"
)

const (
	// longestRound is the most time in which every shard should get its turn to flush.
	longestRound = 10 * time.Second
	// leastPace is the bytes a second that work with no deadline needs.
	leastPace = 24 << 20
	// copyMakeUp is the longest wait that a copy makes up for. With more, its bursts show in the calls' waits.
	copyMakeUp = 10 * time.Millisecond
	// intakeWindow is the time over which the rate of entries is measured.
	intakeWindow = 500 * time.Millisecond
)

// classes are the kinds of background work that the store does itself. Package disk has the merges'.
type classes struct {
	flushes, upgrade, Checksums, sending, receiving, backups *background.Class
}

func (e *Env) addClasses(o Options) {
	add := o.Scheduler.NewClass
	// A missing copy is a risk, so a busy node still gives copies a quarter of their rate. Each
	// end also waits for the other, and must make that up. The whole rate bounds the bursts.
	copying := func() background.Need {
		return background.Need{PerSecond: float64(o.CopyRate) / 4, MakeUp: copyMakeUp}
	}
	e.Classes = classes{
		flushes: add(e.flushesNeed), upgrade: add(e.upgradeNeed), Checksums: add(background.Steady(leastPace)),
		sending: add(copying), receiving: add(copying), backups: add(background.Steady(backupPace)),
	}
}

// flushesNeed is the rate at which each shard is flushed once in a round. In an even
// stream of flushes, the shards hold half of a round's changes. A backlog so raises the rate.
func (e *Env) flushesNeed() background.Need {
	perSecond := 2 * float64(e.Memory.Dirty()) * e.flushCost.share() / e.intake.round(time.Now()).Seconds()
	return background.Need{PerSecond: max(perSecond, leastPace), Pressure: e.Memory.pressure()}
}

// upgradeNeed has the flushes' pressure, since a flush may be waiting for one of its steps.
func (e *Env) upgradeNeed() background.Need {
	return background.Need{PerSecond: leastPace, Pressure: e.Memory.pressure()}
}

// pressure begins at a fifth of the budget, and is full at three fifths, where entries cease to fit.
func (m *Memory) pressure() float64 {
	fifth := float64(m.changeLimit()) / 5
	return (float64(m.Dirty()) - fifth) / (2 * fifth)
}

// flushCost is what the latest flushes wrote, and the memory that they freed.
// They write little of it where the log has put the large values in drafts.
type flushCost struct {
	mu             sync.Mutex
	written, freed int64
}

func (c *flushCost) add(written, freed int64) {
	const flushesRemembered = 8
	c.mu.Lock()
	defer c.mu.Unlock()
	c.written += written - c.written/flushesRemembered
	c.freed += freed - c.freed/flushesRemembered
}

// share counts the writing twice, since a flush also takes time to sort, sync and ingest.
func (c *flushCost) share() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return min(float64(2*c.written+1)/float64(c.freed+1), 1)
}

// intake measures how fast a node's shards apply entries.
type intake struct {
	flushAfter int64
	// bytes counts the entries since the window began.
	bytes atomic.Int64

	mu    sync.Mutex
	began time.Time
	// perSecond is the rate in the window before.
	perSecond float64
}

// round returns the time in which flushAfter bytes of entries come, or longestRound if that is less.
func (in *intake) round(now time.Time) time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	if elapsed := now.Sub(in.began); elapsed >= intakeWindow {
		in.began, in.perSecond = now, float64(in.bytes.Swap(0))/elapsed.Seconds()
	}
	if in.flushAfter == 0 || in.perSecond*longestRound.Seconds() <= float64(in.flushAfter) {
		return longestRound
	}
	return time.Duration(float64(in.flushAfter) / in.perSecond * float64(time.Second))
}
