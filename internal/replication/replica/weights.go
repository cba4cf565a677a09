package replica

import (
	"example.com/catena/internal/base/protocol/wire"
)

// A node's replicas step in turn, so what a step takes from each backlog is that kind's share of a node that is overloaded.
// Small writes get smallParts of the work for each part that reads get, and bulk writes too (journal/overload.md).
const (
	// A small call's byte costs as much as largeBytes of a large one, which are only copied.
	largeBytes = 16
	smallParts = 2
	readsTurn  = fullBatch / smallParts
	// A batch of less work was ended by something else than its size, such as a long call.
	busyBatch = fullBatch / 4
)

// workOf returns the bytes of small calls that cost as much as a call of that size.
func workOf(size int) int {
	if size >= wire.Large {
		return size / largeBytes
	}
	return size
}

// bulkAllowance is what a head's small writes have earned for its bulk writes.
type bulkAllowance struct {
	// applies says that the last batch was busy, and has left a backlog.
	applies bool
	bytes   int
}

// earnForBulk is told how many calls of a batch of writes have run.
func (r *replica) earnForBulk(used int) {
	l, a, small, work := &r.writes.ready, &r.writes.bulk.allowance, 0, 0
	for i := range l.batch[:min(used, len(l.batch))] {
		size := len(l.batch[i].Request)
		if work += workOf(size); size < wire.Large {
			small += size
		}
	}
	applies := work >= busyBatch && l.backlog() > 0
	// No event would come for the bulk writes that it has held back.
	r.more = r.more || a.applies && !applies
	a.applies, a.bytes = applies, min(a.bytes+small*largeBytes/smallParts, bulkBatch)
}

// limit returns how many of the bytes may be taken now.
func (a *bulkAllowance) limit(bytes int) int {
	if a.applies {
		return min(bytes, a.bytes)
	}
	return bytes
}

func (a *bulkAllowance) spend(bytes int) {
	if a.applies {
		a.bytes -= bytes
	}
}
