package chain

import "example.com/catena/internal/base/cluster"

// queue is a ring that grows as needed, so steady use allocates nothing.
type queue[T any] struct {
	// The length of ring is zero or a power of two.
	ring         []T
	front, count int
}

func (q *queue[T]) len() int    { return q.count }
func (q *queue[T]) at(i int) *T { return &q.ring[(q.front+i)&(len(q.ring)-1)] }

func (q *queue[T]) push(v T) {
	if q.count == len(q.ring) {
		grown := make([]T, max(2*q.count, 8))
		copy(grown[copy(grown, q.ring[q.front:]):], q.ring[:q.front])
		q.ring, q.front = grown, 0
	}
	*q.at(q.count) = v
	q.count++
}

func (q *queue[T]) popFront() {
	var zero T
	*q.at(0) = zero
	q.front, q.count = (q.front+1)&(len(q.ring)-1), q.count-1
}

func (q *queue[T]) popBack() {
	var zero T
	q.count--
	*q.at(q.count) = zero
}

func (q *queue[T]) reset() {
	for q.count > 0 {
		q.popBack()
	}
}

// window holds consecutive entries in memory.
type window struct{ queue[resident] }

type resident struct {
	cluster.Entry
	// end is the running total of payload bytes, this entry's included.
	end uint64
}

// add takes the entry after the window's last.
func (w *window) add(e cluster.Entry) {
	end := uint64(len(e.Payload))
	if w.len() > 0 {
		end += w.at(w.len() - 1).end
	}
	w.push(resident{e, end})
}

// get returns the entry numbered seq, or nil.
func (w *window) get(seq cluster.Seq) *cluster.Entry {
	if w.len() == 0 || seq-w.at(0).Seq >= cluster.Seq(w.len()) {
		return nil
	}
	return &w.at(int(seq - w.at(0).Seq)).Entry
}

func (w *window) bytes() int { return w.bytesThrough(endless) }

// bytesThrough sums the payloads of the entries up to seq.
func (w *window) bytesThrough(seq cluster.Seq) int {
	if w.len() == 0 || seq < w.at(0).Seq {
		return 0
	}
	first, last := w.at(0), w.at(int(min(seq-w.at(0).Seq, cluster.Seq(w.len()-1))))
	return int(last.end-first.end) + len(first.Payload)
}

func (w *window) dropThrough(seq cluster.Seq) {
	for w.len() > 0 && w.at(0).Seq <= seq {
		w.popFront()
	}
}

func (w *window) dropFrom(seq cluster.Seq) {
	for w.len() > 0 && w.at(w.len()-1).Seq >= seq {
		w.popBack()
	}
}
