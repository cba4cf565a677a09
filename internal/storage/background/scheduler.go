// Package background shares a node's disk and processors among the work that no call waits for.
//
// The log comes first, and is never held back. All other work belongs to a class, whose rate is
//
//	(its need + its part of the allowance) × its boost.
//
// The need is the rate that keeps its debt level, spread evenly over time. The allowance is
// what the node can spare beyond that: it grows while the log's syncs are quick and
// calls find a processor, and is halved when they do not. The boost grows with the class's
// debt, so work that calls would soon wait for goes ahead of them, and never all at once.
//
// journal/background-work.md has the measurements.
package background

import (
	"sync"
	"time"
)

const (
	// period is how often the allowance is revised.
	period = 100 * time.Millisecond
	// The allowance is in bytes a second, and grows by its least in each period.
	leastAllowance, mostAllowance = 8 << 20, 256 << 20
	// A sync is slow if it takes this much longer than twice the quickest.
	slowSync = 2 * time.Millisecond
	// The allowance falls if more than one in so many syncs is slow, or so many looks find calls waiting.
	slowOneIn, crowdedOneIn = 100, 4
)

// tally counts events, and the bad ones among them.
type tally struct{ all, bad int }

func (t *tally) add(bad bool) {
	if t.all++; bad {
		t.bad++
	}
}

func (t tally) over(oneIn int) bool { return t.bad*oneIn > t.all }

// Scheduler is safe for concurrent use.
type Scheduler struct {
	Turnstile Turnstile

	mu      sync.Mutex
	classes []*Class
	// began is the start of the present period.
	began     time.Time
	allowance float64
	// sharers is how many classes worked in the period before.
	sharers int
	// quickest is about the shortest sync of the last ten seconds, or zero.
	quickest     time.Duration
	syncs, looks tally
}

// NewScheduler returns a scheduler for an idle node.
func NewScheduler() *Scheduler { return &Scheduler{allowance: mostAllowance} }

// Synced notes how long a round of the log took to become durable.
func (s *Scheduler) Synced(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reviseLocked(time.Now())
	s.noteSyncLocked(took)
}

func (s *Scheduler) noteSyncLocked(took time.Duration) {
	if s.quickest == 0 || took < s.quickest {
		s.quickest = took
	}
	s.syncs.add(took > 2*s.quickest+slowSync)
}

// Allowance returns the bytes a second that the classes share beyond their needs.
func (s *Scheduler) Allowance() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reviseLocked(time.Now())
	return s.allowance
}

// reviseLocked ends the period if it is over.
func (s *Scheduler) reviseLocked(now time.Time) {
	periods := now.Sub(s.began) / period
	if periods == 0 {
		return
	}
	if s.syncs.over(slowOneIn) || s.looks.over(crowdedOneIn) {
		s.allowance, periods = s.allowance/2, periods-1
	}
	s.allowance = min(max(s.allowance+float64(periods)*leastAllowance, leastAllowance), mostAllowance)
	s.sharers = 0
	for _, c := range s.classes {
		if c.due.After(s.began) {
			s.sharers++
		}
	}
	s.quickest += s.quickest / 100
	s.began, s.syncs, s.looks = now, tally{}, tally{}
}
