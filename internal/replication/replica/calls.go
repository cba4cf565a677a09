package replica

import (
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// refuse gives each of the calls the one reply, and returns the emptied slice.
func (r *replica) refuse(calls []store.Call, reply []byte) []store.Call {
	for i := range calls {
		r.noteAnswer(&calls[i], reply)
		r.immediate.Add(&calls[i], reply)
	}
	r.set.Front.TurnedAway.Count(reply, len(calls))
	clear(calls)
	return calls[:0]
}

// takeCalls appends to calls those from q.TakeCalls that still have time left.
func (r *replica) takeCalls(calls []store.Call, held *buffer.Retained, q *front.Queue, least, most int) []store.Call {
	had, kept := len(calls), len(calls)
	calls, took := q.TakeCalls(calls, held, &r.leases.large, least, most)
	if !took {
		return calls
	}
	for i := kept; i < len(calls); i++ {
		if r.noteAwaited(&calls[i]); calls[i].Deadline < r.now {
			r.noteAnswer(&calls[i], front.TooLate)
			r.immediate.Add(&calls[i], front.TooLate)
			continue
		}
		if kept != i {
			calls[kept] = calls[i]
		}
		kept++
	}
	if kept == had {
		// No work follows from these frames, so nothing else would bring us back for the next.
		r.more = true
	}
	r.set.Front.TurnedAway.Count(front.TooLate, len(calls)-kept)
	clear(calls[kept:])
	return calls[:kept]
}
