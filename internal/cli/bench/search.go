package bench

import (
	"cmp"
	"context"
	"math"
	"time"
)

// Search is the record of looking for the highest rate that holds a p99.
type Search struct {
	LimitMillis float64 `json:"limit_ms"`
	// Held says that some rate held for the full duration. The highest that did is the result.
	Held  bool   `json:"held"`
	Steps []Step `json:"steps"`
}

// Step is one phase of a search. The first finds the peak, and has no offered rate.
type Step struct {
	OfferedPerS float64 `json:"offered_per_s"`
	DurationS   float64 `json:"duration_s"`
	Held        bool    `json:"held"`
	// Miss says why the step did not hold.
	Miss string `json:"miss,omitempty"`
	Figures
}

const (
	// A trial is a short step, which only steers the search. It takes this share of a full one, if that is longer.
	shortestTrial = 2 * time.Second
	trialsInFull  = 12
	// The trials end when the bounds are this close.
	closeEnough = 1.05
	// Each failed confirmation lowers the rate by twice as much as the last, from this share.
	firstRetreat = 0.05
	// After a long retreat, full steps bisect until the bounds are this close.
	confirmedEnough = 1.12
	lowestRate      = 100
)

// searcher knows nothing of a cluster but what run returns.
type searcher struct {
	run  func(Phase) *Measurement
	say  func(format string, args ...any)
	goal goal
	// callsPerUnit is how many calls are offered for each one that a rate counts.
	callsPerUnit float64
	Search
}

// find bisects with short trials, and then confirms a rate with full phases.
func (s *searcher) find(ctx context.Context, full Phase) *Measurement {
	s.LimitMillis = s.goal.Limit.Seconds() * 1000
	length := min(full.Duration, max(shortestTrial, full.Duration/trialsInFull))
	trial := Phase{WarmUp: min(full.WarmUp, length/4), Duration: length}
	m, _ := s.step(Phase{WarmUp: min(full.WarmUp, length), Duration: length}, false)
	calls := m.total()
	peak := float64(calls.answered()) / length.Seconds() / s.callsPerUnit
	good, bad := 0.0, closeEnough*peak
	for bad > closeEnough*good && bad > 2*lowestRate && ctx.Err() == nil {
		// Far below the peak, halving would take too many steps.
		if trial.Rate = math.Round((good + bad) / 2); good == 0 && bad < peak/4 {
			trial.Rate = math.Round(max(bad/8, lowestRate))
		}
		m, held := s.step(trial, false)
		// One hiccup can spoil so short a step, and would cap the whole search.
		if !held && m.holds(0.5, s.goal.Limit) {
			_, held = s.step(trial, false)
		}
		if held {
			good = trial.Rate
		} else {
			bad = trial.Rate
		}
	}
	full.Rate = max(good, lowestRate)
	return s.confirm(ctx, full)
}

// confirm lowers the rate until a full phase holds, and then wins back what the last retreat gave away.
func (s *searcher) confirm(ctx context.Context, full Phase) *Measurement {
	var best *Measurement
	var bad float64
	for retreat := firstRetreat; ; retreat = min(2*retreat, 0.75) {
		best, s.Held = s.step(full, true)
		if s.Held || full.Rate == lowestRate || ctx.Err() != nil {
			break
		}
		bad, full.Rate = full.Rate, math.Round(max(full.Rate*(1-retreat), lowestRate))
	}
	for s.Held && bad > confirmedEnough*best.Rate && ctx.Err() == nil {
		full.Rate = math.Round(math.Sqrt(best.Rate * bad))
		m, held := s.step(full, true)
		if held {
			best = m
		} else {
			bad = full.Rate
		}
	}
	return best
}

func (s *searcher) step(p Phase, full bool) (m *Measurement, held bool) {
	m = s.run(p)
	summary := m.Summary()
	step := Step{OfferedPerS: p.Rate, DurationS: summary.DurationS, Figures: summary.Figures}
	if p.Rate == 0 {
		s.say("peak: %.0f/s applied", summary.AppliedPerS)
	} else {
		step.Miss = s.goal.miss(m, full)
		step.Held = step.Miss == ""
		s.say("%.0f/s for %v: p99 %.2f ms, %d errors; %s", p.Rate, p.Duration, summary.P99, summary.Errors, cmp.Or(step.Miss, "held"))
	}
	s.Steps = append(s.Steps, step)
	return m, step.Held
}
