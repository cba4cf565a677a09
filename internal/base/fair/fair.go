// Package fair has a queue in which partitions alternate. Whatever one of them
// has waiting, the first item of another is behind at most one item of each.
package fair

import (
	"hash/maphash"
	"sync"

	"example.com/catena/internal/base/ring"
)

// Key stands for a partition. Two that share a key merely share a place in the order.
type Key uint64

var seed = maphash.MakeSeed()

// KeyOf returns a partition's key.
func KeyOf(partition []byte) Key { return Key(maphash.Bytes(seed, partition)) }

// Item is a value in a queue. Its size is in any unit that the queue's user likes.
type Item[T any] struct {
	Key   Key
	Size  int
	Value T
}

// Queue keeps the order of each key's items. The zero value is empty.
type Queue[T any] struct {
	byKey map[Key]*flow[T]
	// first starts a circle of the flows, none of which is empty.
	first *flow[T]
	// spare has flows that have ended, for the next that begin.
	spare []*flow[T]
	// drained has the last one to end, unless garbage has been collected twice since. So a backlog
	// that comes and goes need not grow anew each time, and an idle queue keeps none of its memory.
	drained   *sync.Pool
	len, size int
}

// mostSpare bounds what a queue keeps of flows that have ended.
const mostSpare = 8

// flow is one key's items.
type flow[T any] struct {
	items          ring.Queue[Item[T]]
	size           int
	previous, next *flow[T]
}

// Len counts the items.
func (q *Queue[T]) Len() int { return q.len }

// Size is the sum of their sizes.
func (q *Queue[T]) Size() int { return q.size }

// Keys counts the keys that have items.
func (q *Queue[T]) Keys() int { return len(q.byKey) }

// SizeOf is the sum of the sizes of a key's items.
func (q *Queue[T]) SizeOf(key Key) int {
	if f := q.byKey[key]; f != nil {
		return f.size
	}
	return 0
}

// Oldest returns a key's first item, or nil.
func (q *Queue[T]) Oldest(key Key) *Item[T] {
	if f := q.byKey[key]; f != nil {
		return f.items.At(0)
	}
	return nil
}

// HasItsShare reports whether a key's items are at least as large as those of the average key.
func (q *Queue[T]) HasItsShare(key Key) bool {
	return q.len > 0 && q.SizeOf(key)*q.Keys() >= q.size
}

// Push adds an item behind those of its key.
func (q *Queue[T]) Push(item Item[T]) { q.count(item).items.PushBack(item) }

// Return undoes the Pop of an item. Several must be returned in the reverse order.
func (q *Queue[T]) Return(item Item[T]) {
	f := q.count(item)
	f.items.PushFront(item)
	q.unlink(f)
	q.link(f)
	q.first = f
}

// count returns the flow to which the caller adds the item.
func (q *Queue[T]) count(item Item[T]) *flow[T] {
	f := q.byKey[item.Key]
	if f == nil {
		if q.byKey == nil {
			q.byKey = map[Key]*flow[T]{}
		}
		f = q.emptyFlow()
		q.byKey[item.Key] = f
		q.link(f)
	}
	f.size, q.size, q.len = f.size+item.Size, q.size+item.Size, q.len+1
	return f
}

func (q *Queue[T]) emptyFlow() (f *flow[T]) {
	if last := len(q.spare) - 1; last >= 0 {
		f, q.spare = q.spare[last], q.spare[:last]
		return f
	}
	if q.drained == nil {
		q.drained = &sync.Pool{New: func() any { return new(flow[T]) }}
	}
	return q.drained.Get().(*flow[T])
}

// Pop removes the first item of the next key that is allowed, and puts that key last. A nil allowed allows all.
func (q *Queue[T]) Pop(allowed func(Key) bool) (item Item[T], ok bool) {
	if f := q.next(allowed); f != nil {
		return q.pop(f), true
	}
	return item, false
}

// Has reports whether Pop would find an item.
func (q *Queue[T]) Has(allowed func(Key) bool) bool { return q.next(allowed) != nil }

func (q *Queue[T]) next(allowed func(Key) bool) *flow[T] {
	f := q.first
	for range len(q.byKey) {
		if allowed == nil || allowed(f.items.At(0).Key) {
			return f
		}
		f = f.next
	}
	return nil
}

func (q *Queue[T]) pop(f *flow[T]) Item[T] {
	item := f.items.PopFront()
	f.size, q.size, q.len = f.size-item.Size, q.size-item.Size, q.len-1
	if q.first == f && f.items.Len() > 0 {
		q.first = f.next
		return item
	}
	if q.unlink(f); f.items.Len() > 0 {
		q.link(f)
		return item
	}
	delete(q.byKey, item.Key)
	if q.len == 0 {
		*q = Queue[T]{drained: q.drained}
		q.drained.Put(f)
	} else if len(q.spare) < mostSpare {
		q.spare = append(q.spare, f)
	}
	return item
}

// PopWhile removes each key's first items for as long as take accepts them.
func (q *Queue[T]) PopWhile(take func(*Item[T]) bool) {
	f := q.first
	for range len(q.byKey) {
		next := f.next
		for f.items.Len() > 0 && take(f.items.At(0)) {
			q.pop(f)
		}
		f = next
	}
}

// DeleteFunc removes all values that are unwanted.
func (q *Queue[T]) DeleteFunc(unwanted func(T) bool) {
	f := q.first
	for range len(q.byKey) {
		next := f.next
		for range f.items.Len() {
			if unwanted(f.items.At(0).Value) {
				q.pop(f)
			} else {
				f.items.PushBack(f.items.PopFront())
			}
		}
		f = next
	}
}

// link puts a flow last.
func (q *Queue[T]) link(f *flow[T]) {
	if q.first == nil {
		q.first, f.previous, f.next = f, f, f
		return
	}
	f.previous, f.next = q.first.previous, q.first
	f.previous.next, f.next.previous = f, f
}

func (q *Queue[T]) unlink(f *flow[T]) {
	f.previous.next, f.next.previous = f.next, f.previous
	switch {
	case f.next == f:
		q.first = nil
	case q.first == f:
		q.first = f.next
	}
}
