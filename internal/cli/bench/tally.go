package bench

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"example.com/catena"
)

// windowLength is the stretch of time that has a histogram of its own.
const windowLength = 10 * time.Second

// counts are calls by outcome.
type counts struct {
	Applied int64 `json:"applied"`
	Refused int64 `json:"refused"`
	// Shed calls had no effect: they were turned away, or ran out of time.
	Shed    int64 `json:"shed"`
	Unknown int64 `json:"unknown"`
	// Failed calls had any other outcome.
	Failed int64 `json:"failed"`
}

func (c *counts) answered() int64 { return c.Applied + c.Refused }
func (c *counts) errors() int64   { return c.Shed + c.Unknown + c.Failed }

func (c *counts) count(outcome catena.Outcome) {
	switch outcome {
	case catena.Applied:
		c.Applied++
	case catena.Refused:
		c.Refused++
	case catena.Retryable:
		c.Shed++
	case catena.Unknown:
		c.Unknown++
	default:
		c.Failed++
	}
}

func (c *counts) add(d counts) {
	*c = counts{c.Applied + d.Applied, c.Refused + d.Refused, c.Shed + d.Shed, c.Unknown + d.Unknown, c.Failed + d.Failed}
}

// tally is what became of one kind of call. An answer counts towards the rate if
// it came during the measurement. A wait or an error counts if its call was due
// then, so that a stall at the very end is not left out.
type tally struct {
	counts
	// Longest covers the errors too.
	Longest    time.Duration `json:"longest_ns"`
	FirstError string        `json:"first_error,omitempty"`
	Windows    []waits       `json:"windows"`
	// InWaves and Calm divide the same calls, if there are waves of saves.
	InWaves waits `json:"in_waves,omitzero"`
	Calm    waits `json:"calm,omitzero"`
}

func (t *tally) window(i int) *waits {
	for len(t.Windows) <= i {
		t.Windows = append(t.Windows, waits{})
	}
	return &t.Windows[i]
}

func (t *tally) merge(other *tally) {
	t.add(other.counts)
	t.Longest, t.FirstError = max(t.Longest, other.Longest), cmp.Or(t.FirstError, other.FirstError)
	t.InWaves.merge(&other.InWaves)
	t.Calm.merge(&other.Calm)
	for i := range other.Windows {
		t.window(i).merge(&other.Windows[i])
	}
}

// whole joins the windows.
func (t *tally) whole() *waits {
	all := new(waits)
	for i := range t.Windows {
		all.merge(&t.Windows[i])
	}
	return all
}

// millis returns a quantile of w, which is some or all of t's windows. One that
// falls among the misses is given as the longest wait.
func (t *tally) millis(w *waits, quantile float64) float64 {
	return min(w.quantile(quantile), t.Longest).Seconds() * 1000
}

// waits holds how long calls took.
type waits struct {
	// Micros has the calls that were answered.
	Micros histogram `json:"hdr_us,omitzero"`
	// Misses are the others, which rank as slower than any answer.
	Misses int64 `json:"misses"`
}

// histogram keeps microseconds to within 1%. The zero value is empty.
type histogram struct{ *hdrhistogram.Histogram }

const longestRecorded = time.Hour

func (h histogram) MarshalText() ([]byte, error) { return h.EncodeV2() }

func (h *histogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(text)
	return err
}

func (w *waits) answers() *hdrhistogram.Histogram {
	if w.Micros.Histogram == nil {
		w.Micros.Histogram = hdrhistogram.New(1, longestRecorded.Microseconds(), 2)
	}
	return w.Micros.Histogram
}

func (w *waits) record(wait time.Duration) {
	_ = w.answers().RecordValue(min(wait, longestRecorded).Microseconds()) // it is in range
}

func (w *waits) count(wait time.Duration, answered bool) {
	if answered {
		w.record(wait)
	} else {
		w.Misses++
	}
}

func (w *waits) merge(other *waits) {
	if w.Misses += other.Misses; other.Micros.Histogram != nil {
		w.Misses += w.answers().Merge(other.Micros.Histogram)
	}
}

// quantile is forever if it falls among the misses, and zero if there were no calls.
func (w *waits) quantile(q float64) time.Duration {
	var answered float64
	if w.Micros.Histogram != nil {
		answered = float64(w.Micros.TotalCount())
	}
	switch rank := math.Ceil(q * (answered + float64(w.Misses))); {
	case rank > answered:
		return forever
	case answered == 0:
		return 0
	default:
		return time.Duration(w.Micros.ValueAtPercentile(100*rank/answered)) * time.Microsecond
	}
}

// recorder takes the calls of one worker, or of a few.
type recorder struct {
	mutex        sync.Mutex
	tallies      [kinds]tally
	splitByWaves bool
	// all includes the warm-up.
	all counts
	// longest is the longest wait that has ended since the last call of progress.
	longest time.Duration
}

// record needs the mutex. The measurement runs from begin to end.
func (r *recorder) record(s *slot, outcome catena.Outcome, begin, end time.Duration) {
	r.all.count(outcome)
	t, wait := &r.tallies[s.kind], s.ended-s.intended
	r.longest = max(r.longest, wait)
	answered := outcome == catena.Applied || outcome == catena.Refused
	if answered && s.ended >= begin && s.ended < end {
		t.count(outcome)
	}
	if s.intended < begin {
		return
	}
	t.Longest = max(t.Longest, wait)
	t.window(int((s.intended-begin)/windowLength)).count(wait, answered)
	switch {
	case s.inWave:
		t.InWaves.count(wait, answered)
	case r.splitByWaves:
		t.Calm.count(wait, answered)
	}
	if answered {
		return
	}
	if t.count(outcome); t.FirstError == "" {
		t.FirstError = s.err.Error()
	}
}

func (r *recorder) progress() (all counts, longest time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	longest, r.longest = r.longest, 0
	return r.all, longest
}
