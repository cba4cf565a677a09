package disk

import (
	"errors"
	"time"

	"example.com/catena/internal/storage/background"
)

// mergeWithin is about the time in which merges write as much as they have yet to take in.
const mergeWithin = 20 * time.Second

// errAbandoned ends the compaction of a database that is closing. A joiner holds up its chain until then.
var errAbandoned = errors.New("the database is closing")

// pressure follows the deepest level 0, since that database may be waiting for any other's slot.
// Each layer makes reads dearer, so a compaction that always gave way to them would never catch up.
func (s *slots) pressure() float64 {
	for behind := len(s.behind); behind > 0; behind-- {
		if s.behind[behind-1].Load() > 0 {
			return float64(behind) / float64(len(s.behind))
		}
	}
	return 0
}

func (s *slots) mergesNeed() background.Need {
	return background.Need{PerSecond: float64(s.debt.Load()) / mergeWithin.Seconds(), Pressure: s.pressure()}
}

func (s *slots) reclaimingNeed() background.Need {
	return background.Need{PerSecond: reclaimPace, Pressure: s.pressure()}
}

// surveysNeed has those that are due done before the next are.
func (s *slots) surveysNeed() background.Need {
	return background.Need{PerSecond: float64(s.dueSurveys.Load()) * surveySamples * sampleCost / surveyEvery.Seconds()}
}

// compactionJob is for one table of the compaction under way.
func (d *DB) compactionJob() *background.Job {
	if d.gate.reclaiming.Load() {
		return d.shared.reclaiming.NewJob(d.open)
	}
	return d.shared.merges.NewJob(d.open)
}
