// Package ring has a double-ended queue that grows as needed, so that steady use allocates nothing.
package ring

// Queue is empty at first. It forgets a value that leaves, so that it can be collected.
type Queue[T any] struct {
	// The length of ring is zero or a power of two.
	ring         []T
	front, count int
}

// BeginIn gives an empty queue its first space, whose length is a power of two. Space in the queue's owner is fetched with that.
func (q *Queue[T]) BeginIn(space []T) { q.ring = space }

// Len counts the values.
func (q *Queue[T]) Len() int { return q.count }

// At returns the place of the i-th value from the front.
func (q *Queue[T]) At(i int) *T { return &q.ring[(q.front+i)&(len(q.ring)-1)] }

// PushBack adds a last value.
func (q *Queue[T]) PushBack(v T) {
	if q.count == len(q.ring) {
		q.grow()
	}
	*q.At(q.count) = v
	q.count++
}

// PushFront adds a first value.
func (q *Queue[T]) PushFront(v T) {
	if q.count == len(q.ring) {
		q.grow()
	}
	q.front--
	*q.At(0) = v
	q.count++
}

// PopFront takes the first value. There must be one.
func (q *Queue[T]) PopFront() (v T) {
	first := q.At(0)
	v, *first = *first, v
	q.front++
	q.count--
	return v
}

// DropBack removes the last value. There must be one.
func (q *Queue[T]) DropBack() {
	var zero T
	q.count--
	*q.At(q.count) = zero
}

// Reset removes all values.
func (q *Queue[T]) Reset() {
	for q.count > 0 {
		q.DropBack()
	}
}

func (q *Queue[T]) grow() {
	grown := make([]T, max(2*q.count, 8))
	for i := range q.count {
		grown[i] = *q.At(i)
	}
	q.ring, q.front = grown, 0
}
