// Package gauge turns a node's many small waits into the few figures that it reports of its pace.
package gauge

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Waits gathers the lengths of operations, from any goroutine.
type Waits struct{ micros, squares atomic.Uint64 }

// Add notes one operation.
func (w *Waits) Add(d time.Duration) {
	micros := uint64(min(d, time.Minute).Microseconds()) + 1
	w.micros.Add(micros)
	w.squares.Add(micros * micros)
}

// Take returns the mean length in seconds of the operations since the last call, if there were any. Each
// counts as much as it lasted, since that is the chance of a caller meeting it: a thousand quick ones hide no long one.
func (w *Waits) Take() (seconds float64, ok bool) {
	squares, micros := w.squares.Swap(0), w.micros.Swap(0)
	if micros == 0 {
		return 0, false
	}
	return float64(squares) / float64(micros) / 1e6, true
}

const (
	// Lasting is how many readings in a row make a condition. One pause can touch two.
	Lasting = 4
	// Readings are forgotten after this many periods without one.
	staleAfter = 25
)

// Recent keeps a gauge's last readings.
type Recent struct {
	readings []float32
	missed   int
}

// Note ends a period, which had a reading if ok is set.
func (r *Recent) Note(reading float64, ok bool) {
	if ok {
		r.readings, r.missed = append(r.readings[max(len(r.readings)-Lasting+1, 0):], float32(reading)), 0
	} else if r.missed++; r.missed > staleAfter {
		r.readings = nil
	}
}

// Range sums the readings up.
func (r *Recent) Range() cluster.Range {
	switch len(r.readings) {
	case 0:
		return cluster.Range{}
	case Lasting:
		return cluster.Range{Known: true, Least: slices.Min(r.readings), Most: slices.Max(r.readings)}
	}
	return cluster.Range{Known: true, Most: slices.Max(r.readings)}
}

// Mean is zero if there is no reading.
func (r *Recent) Mean() (mean float32) {
	for _, reading := range r.readings {
		mean += reading / float32(len(r.readings))
	}
	return mean
}
