package main

import (
	"cmp"
	"fmt"
	"log"
	"math"
	"strconv"
	"time"
)

// The search follows that of `catena bench kestrel`.
const (
	trialsInFull = 12
	// The trials, and then the full steps, end when the bounds are this close.
	closeEnough, confirmedEnough = 1.05, 1.12
	lowestRate, firstTrialRate   = 100, 20_000
)

// runKestrel loads the data, and runs each argument on it: a rate of trades, or "score".
func runKestrel(k *kestrel, age int, full phase, args []string) {
	rates := make([]float64, len(args))
	for i, arg := range args {
		var err error
		if rates[i], err = strconv.ParseFloat(arg, 64); arg != "score" && (err != nil || !(rates[i] >= 1 && rates[i] <= 1e8)) {
			log.Fatalf("bad run %q: want a rate of trades, or score", arg)
		}
	}
	began := time.Now()
	k.load(age)
	fmt.Printf("loaded %d realms in %.0f s\n", realms, time.Since(began).Seconds())
	for i, arg := range args {
		full.rate = rates[i]
		var result *step
		if arg == "score" {
			result = score(full, func(p phase) *step {
				s := k.measure(p)
				fmt.Printf("  %.0f/s for %v: p99 %.1f ms; %s\n", p.rate, p.length, s.whole(0).ms(0.99), cmp.Or(s.miss, "held"))
				return s
			})
		} else {
			result = k.measure(full)
		}
		k.audit()
		fmt.Printf("%spostgres-kestrel shards=%d run=%s audit=ok %s\n", result.details(), len(k.shards), arg, result)
		if arg == "score" && result.miss != "" {
			log.Fatal("no rate that was tried held")
		}
	}
}

// score returns the full step of the highest rate that held, or else the last one.
func score(full phase, measure func(phase) *step) *step {
	full.rate = max(bisectWithTrials(full, measure), lowestRate)
	best, bad := measure(full), 0.0
	for retreat := 0.05; best.miss != "" && full.rate > lowestRate; retreat = min(2*retreat, 0.75) {
		bad, full.rate = full.rate, math.Round(max(full.rate*(1-retreat), lowestRate))
		best = measure(full)
	}
	for best.miss == "" && bad > confirmedEnough*best.rate {
		full.rate = math.Round(math.Sqrt(best.rate * bad))
		s := measure(full)
		if s.miss == "" {
			best = s
		} else {
			bad = full.rate
		}
	}
	return best
}

// bisectWithTrials doubles the rate until a short step fails, and then bisects.
func bisectWithTrials(full phase, measure func(phase) *step) (good float64) {
	length := min(full.length, max(2*time.Second, full.length/trialsInFull))
	trial := phase{rate: firstTrialRate, warmUp: length / 4, length: length, inMemory: full.inMemory}
	// The first step only warms the caches.
	measure(trial)
	for bad := math.Inf(1); bad > closeEnough*good && bad > 2*lowestRate; trial.rate = math.Round(min((good+bad)/2, max(2*good, trial.rate))) {
		s := measure(trial)
		// One hiccup can spoil so short a step, and would cap the whole search.
		if s.miss != "" && s.whole(0).ms(0.5) <= calls[0].limit.Seconds()*1000 {
			s = measure(trial)
		}
		if s.miss == "" {
			good = trial.rate
		} else {
			bad = trial.rate
		}
	}
	return good
}
