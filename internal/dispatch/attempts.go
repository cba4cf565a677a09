package dispatch

import (
	"iter"
	"maps"
	"slices"

	"example.com/catena/internal/base/ring"
)

// maxGaps is how many attempts that are over may always lie behind one that is not.
const maxGaps = 1024

// attempts has a lane's calls in flight, by a number that is never used twice. The zero value is empty.
type attempts struct {
	// recent has those from number first on, with nil for those that are over.
	recent ring.Queue[*Call]
	first  uint64
	// slow has earlier ones. In recent, each would keep a place for every call that has overtaken it.
	slow  map[uint64]*Call
	count int
}

func (a *attempts) Len() int { return a.count }

// add returns the attempt's number.
func (a *attempts) add(k *Call) uint64 {
	a.recent.PushBack(k)
	a.count++
	return a.first + uint64(a.recent.Len()) - 1
}

// get returns nil for an attempt that is over.
func (a *attempts) get(number uint64) *Call {
	if i := number - a.first; i < uint64(a.recent.Len()) {
		return *a.recent.At(int(i))
	}
	return a.slow[number]
}

// remove ends an attempt that is in flight. trim must follow, after any number of them.
func (a *attempts) remove(number uint64) {
	if a.count--; number < a.first {
		delete(a.slow, number)
	} else {
		*a.recent.At(int(number - a.first)) = nil
	}
}

func (a *attempts) trim() {
	for ; a.recent.Len() > 0 && (*a.recent.At(0) == nil || a.recent.Len() > 2*a.count+maxGaps); a.first++ {
		if k := a.recent.PopFront(); k != nil {
			if a.slow == nil {
				a.slow = map[uint64]*Call{}
			}
			a.slow[a.first] = k
		}
	}
}

// all yields the attempts, the oldest first. They may be removed meanwhile.
func (a *attempts) all() iter.Seq2[uint64, *Call] {
	return func(yield func(uint64, *Call) bool) {
		if len(a.slow) > 0 {
			for _, number := range slices.Sorted(maps.Keys(a.slow)) {
				if !yield(number, a.slow[number]) {
					return
				}
			}
		}
		for i := range a.recent.Len() {
			if k := *a.recent.At(i); k != nil && !yield(a.first+uint64(i), k) {
				return
			}
		}
	}
}
