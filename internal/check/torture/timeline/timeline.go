// Package timeline records a load's throughput and waits over time, sums them
// up for any window, and draws them with the faults marked.
//
// A wait belongs to the moment at which its trade was meant to start, and
// throughput to the moment of the answer. Percentiles are at most 7% too high;
// longest waits are exact.
package timeline

import (
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Tick is the timeline's resolution.
const Tick = 100 * time.Millisecond

// Class sorts trades.
type Class int

// A trade is Spared unless the scenario has singled out its chain as Hit.
// Failed trades are the ones that were turned away or left unknown.
const (
	Spared Class = iota
	Hit
	Failed
	classes
)

// Window is a span of time since the timeline's start.
type Window struct{ From, To time.Duration }

// Mark labels a fault.
type Mark struct {
	Window
	Label string
}

// Timeline is safe for concurrent use.
type Timeline struct {
	start time.Time

	mu    sync.Mutex
	ticks []tick
	marks []Mark
}

type tick struct {
	answered int
	waits    [classes]waits
}

type waits struct {
	micros  *hdrhistogram.Histogram // nil while empty
	longest time.Duration
}

func (w *waits) histogram() *hdrhistogram.Histogram {
	if w.micros == nil {
		w.micros = hdrhistogram.New(1, time.Hour.Microseconds(), 1)
	}
	return w.micros
}

// New starts a timeline.
func New() *Timeline { return &Timeline{start: time.Now()} }

// Now returns the time since the start.
func (t *Timeline) Now() time.Duration { return time.Since(t.start) }

// Add records one trade.
func (t *Timeline) Add(class Class, intended time.Time, wait time.Duration) {
	begin := max(0, intended.Sub(t.start))
	wait = max(0, wait)
	last := int((begin + wait) / Tick)
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.ticks) <= last {
		t.ticks = append(t.ticks, tick{})
	}
	if class != Failed {
		t.ticks[last].answered++
	}
	w := &t.ticks[begin/Tick].waits[class]
	w.longest = max(w.longest, wait)
	_ = w.histogram().RecordValue(min(wait, time.Hour).Microseconds())
}

// Mark labels a window in the picture.
func (t *Timeline) Mark(w Window, label string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.marks = append(t.marks, Mark{w, label})
}

// Summary describes the trades of a window.
type Summary struct {
	// Rate is answers per second, and Failed a count. Both cover every class.
	Rate   float64
	Failed int64
	// The rest covers the classes that were asked for.
	Count             int64
	P50, P99, Longest time.Duration
}

// Sum describes the ticks that w touches. With no classes it covers the trades that did not fail.
func (t *Timeline) Sum(w Window, of ...Class) Summary {
	if len(of) == 0 {
		of = []Class{Spared, Hit}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var s Summary
	var all waits
	first, end := int(max(0, w.From)/Tick), int((w.To+Tick-1)/Tick)
	for i := first; i < min(end, len(t.ticks)); i++ {
		s.Rate += float64(t.ticks[i].answered) / (time.Duration(end-first) * Tick).Seconds()
		for class, w := range t.ticks[i].waits {
			if w.micros != nil && Class(class) == Failed {
				s.Failed += w.micros.TotalCount()
			}
			if w.micros != nil && slices.Contains(of, Class(class)) {
				all.histogram().Merge(w.micros)
				s.Longest = max(s.Longest, w.longest)
			}
		}
	}
	percentile := func(p float64) time.Duration {
		return min(s.Longest, time.Duration(all.histogram().ValueAtQuantile(p))*time.Microsecond)
	}
	s.Count, s.P50, s.P99 = all.histogram().TotalCount(), percentile(50), percentile(99)
	return s
}
