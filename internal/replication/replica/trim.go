package replica

import (
	"unsafe"
)

// trimLists gives back the room that a burst of calls has taken. A decoded call has several times
// the size of a small request, and each replica in turn can get all of a client's calls at once.
func (r *replica) trimLists() {
	most := max(r.set.Ledger.Floor()/int(max(r.set.open.Load(), 1)), minShare) / batchesInShare
	trim(&r.reads.confirming, most)
	trim(&r.parcels.waiting, most)
	for _, l := range [...]*lineup{&r.reads.ready, &r.writes.ready} {
		trim(&l.arrived, most)
		trim(&l.batch, most)
		trim(&l.taken, most)
	}
}

// trim replaces a list that has more than most bytes unused.
func trim[T any](list *[]T, most int) {
	var item T
	if (cap(*list)-len(*list))*int(unsafe.Sizeof(item)) > most {
		*list = append([]T(nil), *list...)
	}
}
