package bench

import (
	"context"
	"math"
	"time"
)

// Search is the record of looking for the highest rate that holds a p99.
type Search struct {
	LimitMillis float64 `json:"limit_ms"`
	// Held says that the last step, which is the result, held the limit for the full duration.
	Held  bool   `json:"held"`
	Steps []Step `json:"steps"`
}

// Step is one phase of a search. The first finds the peak, and has no offered rate.
type Step struct {
	OfferedPerS float64 `json:"offered_per_s"`
	DurationS   float64 `json:"duration_s"`
	Held        bool    `json:"held"`
	Figures
}

const (
	// A trial is a short step, which only steers the search.
	trialWarmUp   = 500 * time.Millisecond
	trialDuration = 2 * time.Second
	// The trials end when the bounds are this close.
	closeEnough = 1.05
	// Each failed confirmation lowers the rate by twice as much as the last, from this share.
	firstRetreat = 0.05
	lowestRate   = 100
)

// searcher knows nothing of a cluster but what run returns.
type searcher struct {
	run   func(Phase) *Measurement
	say   func(format string, args ...any)
	limit time.Duration
	Search
}

// find bisects with short trials, and then lowers the rate until a full phase holds.
func (s *searcher) find(ctx context.Context, full Phase) *Measurement {
	s.LimitMillis = s.limit.Seconds() * 1000
	trial := Phase{WarmUp: min(full.WarmUp, trialWarmUp), Duration: min(full.Duration, trialDuration)}
	calls := s.step(Phase{WarmUp: full.WarmUp, Duration: trial.Duration}).total()
	peak := float64(calls.answered()) / trial.Duration.Seconds()
	good, bad := 0.0, closeEnough*peak
	for bad > closeEnough*good && bad > 2*lowestRate && ctx.Err() == nil {
		// Far below the peak, halving would take too many steps.
		if trial.Rate = math.Round((good + bad) / 2); good == 0 && bad < peak/4 {
			trial.Rate = math.Round(max(bad/8, lowestRate))
		}
		// One hiccup can spoil so short a step, and would cap the whole search.
		if m := s.step(trial); !s.Held && m.holds(0.5, s.limit) {
			s.step(trial)
		}
		if s.Held {
			good = trial.Rate
		} else {
			bad = trial.Rate
		}
	}
	full.Rate = max(good, lowestRate)
	for retreat := firstRetreat; ; retreat = min(2*retreat, 0.75) {
		if m := s.step(full); s.Held || full.Rate == lowestRate || ctx.Err() != nil {
			return m
		}
		full.Rate = math.Round(max(full.Rate*(1-retreat), lowestRate))
	}
}

func (s *searcher) step(p Phase) *Measurement {
	m := s.run(p)
	summary := m.Summary()
	s.Held = p.Rate > 0 && m.holds(0.99, s.limit)
	s.Steps = append(s.Steps, Step{p.Rate, summary.DurationS, s.Held, summary.Figures})
	if p.Rate == 0 {
		s.say("peak: %.0f/s applied", summary.AppliedPerS)
	} else {
		s.say("%.0f/s for %v: p99 %.2f ms, %d errors, held: %t", p.Rate, p.Duration, summary.P99, summary.Errors, s.Held)
	}
	return m
}
