// Package spin has a lock for what a node's loops share.
//
// A goroutine that is locked to its thread parks at a high price: its core idles, and it needs a second thread to wake,
// which may itself wait for a core for milliseconds. A loop that parks holds up its task for as long (journal/parking.md).
package spin

import (
	"sync"
	"sync/atomic"
)

// A try takes about a nanosecond.
const tries, patientTries = 10_000, 200_000

// pinned counts such goroutines in the process.
var pinned atomic.Int32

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
	for range n {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
