package disk

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"example.com/catena/internal/storage/background"
)

// paceStep is how much is written between two pauses: well under a millisecond of work.
const paceStep = 64 << 10

// Pace returns the bytes a second at which tables should be written now, or
// zero for no limit, or Urgent. Flushes share that rate, and so do compactions.
type Pace func() float64

// Urgent is the pace at which flushes no longer give way to other work. Chains
// would otherwise stop for want of memory, while their flushes wait for the processor.
const Urgent = -1

// pacer spreads the writing of tables over time. A burst would fill the disk's
// queue and the processors, and every commit would wait behind it.
type pacer struct {
	pace    Pace
	limiter *rate.Limiter
}

func newPacer(pace Pace) *pacer { return &pacer{pace, rate.NewLimiter(0, 2*paceStep)} }

// pause waits until another step may be written.
func (p *pacer) pause() {
	if perSecond := p.pace(); perSecond > 0 {
		p.limiter.SetLimit(rate.Limit(perSecond))
		time.Sleep(p.limiter.ReserveN(time.Now(), paceStep).Delay())
	}
}

// pauser is called after each paceStep, and says whether the writer has time to let others run, or must give up.
type pauser func() (polite bool, err error)

func (d *DB) pauseFlush() (bool, error) {
	d.shared.flushes.pause()
	return d.shared.flushes.pace() != Urgent, nil
}

func giveWay() { background.GiveWay() }

func paused(pause pauser) func(int) error {
	polite, unyielded, unpaused := true, 0, 0
	return func(bytes int) (err error) {
		if unyielded += bytes; unyielded >= yieldEvery && polite {
			unyielded = 0
			giveWay()
		}
		for unpaused += bytes; unpaused >= paceStep && err == nil; unpaused -= paceStep {
			polite, err = pause()
		}
		return err
	}
}

// mergeWithin is about the time in which merges write as much as they have yet to take in.
const mergeWithin = 20 * time.Second

// errAbandoned ends the compaction of a database that is closing. A joiner holds up its chain until then.
var errAbandoned = errors.New("the database is closing")

// pressure follows the deepest level 0, since that database may be waiting for any other's turn.
// Each layer makes reads dearer, so a compaction that always gave way to them would never catch up.
func (t *turns) pressure() float64 {
	for behind := len(t.behind); behind > 0; behind-- {
		if t.behind[behind-1].Load() > 0 {
			return float64(behind) / float64(len(t.behind))
		}
	}
	return 0
}

func (t *turns) mergesNeed() background.Need {
	return background.Need{PerSecond: float64(t.debt.Load()) / mergeWithin.Seconds(), Pressure: t.pressure()}
}

func (t *turns) reclaimingNeed() background.Need {
	return background.Need{PerSecond: reclaimPace, Pressure: t.pressure()}
}

// compactionJob is for one table of the compaction under way.
func (d *DB) compactionJob() *background.Job {
	if d.gate.reclaiming.Load() {
		return d.shared.reclaiming.NewJob(d.open)
	}
	return d.shared.merges.NewJob(d.open)
}
