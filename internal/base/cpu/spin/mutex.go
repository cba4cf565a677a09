// Package spin has a lock for what a node's loops share.
//
// A goroutine that is locked to its thread parks at a high price: its core idles, and it needs a second thread to wake,
// which may itself wait for a core for milliseconds. A loop that parks holds up its task for as long (journal/parking.md).
package spin

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/cores"
)

// A try takes about a nanosecond.
const tries, patientTries = 10_000, 200_000

// pinned counts such goroutines in the process.
var pinned atomic.Int32

// yielding counts the goroutines that wait by giving up their core. longestYielding is about one time slice.
var yielding atomic.Int32

const longestYielding = 3 * time.Millisecond

// AddPinned says that so many more goroutines are pinned to a core. While there are any, every Mutex tries longer.
func AddPinned(n int32) { pinned.Add(n) }

// Mutex is mostly held for far less time than it takes to park a goroutine and wake it.
type Mutex struct{ sync.Mutex }

// Lock keeps trying for a while before it parks.
func (m *Mutex) Lock() {
	if m.TryLock() {
		return
	}
	n := tries
	if pinned.Load() > 0 {
		n = patientTries
	}
	if !m.try(n) && !m.tryYielding() {
		m.Mutex.Lock()
	}
}

func (m *Mutex) try(times int) bool {
	for range times {
		if m.TryLock() {
			return true
		}
	}
	return false
}

// tryYielding is for a holder that has lost its core, perhaps to the caller. Only as many wait so as are pinned, and a crowd parks.
func (m *Mutex) tryYielding() bool {
	defer yielding.Add(-1)
	if yielding.Add(1) > pinned.Load() {
		return false
	}
	for began := time.Now(); time.Since(began) < longestYielding; {
		if cores.Yield(); m.try(2 * tries) {
			return true
		}
	}
	return false
}
