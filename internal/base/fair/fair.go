// Package fair has a queue in which partitions alternate. Whatever one of them
// has waiting, the first item of another is behind at most one item of each.
package fair

import "hash/maphash"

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
	// An empty queue has no room, and so keeps none of the memory that a backlog took. byKey is the room's.
	room  *room[T]
	byKey map[Key]*flow[T]
	// first starts a circle of the flows, none of which is empty.
	first     *flow[T]
	len, size int
}

// flow is one key's items.
type flow[T any] struct {
	oldest, newest *node[T]
	len, size      int
	previous, next *flow[T]
}

type node[T any] struct {
	Item[T]
	next *node[T]
}

func (f *flow[T]) pushBack(n *node[T]) {
	if f.oldest == nil {
		f.oldest = n
	} else {
		f.newest.next = n
	}
	f.newest, n.next = n, nil
}

func (f *flow[T]) pushFront(n *node[T]) {
	if f.oldest == nil {
		f.newest = n
	}
	f.oldest, n.next = n, f.oldest
}

func (f *flow[T]) popFront() (n *node[T]) {
	n, f.oldest = f.oldest, f.oldest.next
	return n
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
		return &f.oldest.Item
	}
	return nil
}

// HasItsShare reports whether a key's items are at least as large as those of the average key.
func (q *Queue[T]) HasItsShare(key Key) bool {
	return q.len > 0 && q.SizeOf(key)*q.Keys() >= q.size
}

// Push adds an item behind those of its key.
func (q *Queue[T]) Push(item Item[T]) {
	f, n := q.count(&item)
	f.pushBack(n)
}

// Return undoes the Pop of an item. Several must be returned in the reverse order.
func (q *Queue[T]) Return(item Item[T]) {
	f, n := q.count(&item)
	f.pushFront(n)
	q.unlink(f)
	q.link(f)
	q.first = f
}

// count returns a node with the item, and the flow to which the caller adds it.
func (q *Queue[T]) count(item *Item[T]) (*flow[T], *node[T]) {
	if q.room == nil {
		q.room = takeRoom[T]()
		q.byKey = q.room.byKey
	}
	f := q.byKey[item.Key]
	if f == nil {
		f = q.room.takeFlow()
		q.byKey[item.Key] = f
		q.link(f)
	}
	f.size, f.len, q.size, q.len = f.size+item.Size, f.len+1, q.size+item.Size, q.len+1
	n := q.room.takeNode(q.len)
	n.Item = *item
	return f, n
}

// Pop removes the first item of the next key that is allowed, and puts that key last. A nil allowed allows all.
func (q *Queue[T]) Pop(allowed func(Key) bool) (item Item[T], ok bool) {
	if f := q.next(allowed); f != nil {
		item, ok = f.oldest.Item, true
		q.dropOldest(f)
	}
	return item, ok
}

// Has reports whether Pop would find an item.
func (q *Queue[T]) Has(allowed func(Key) bool) bool { return q.next(allowed) != nil }

func (q *Queue[T]) next(allowed func(Key) bool) *flow[T] {
	f := q.first
	for range len(q.byKey) {
		if allowed == nil || allowed(f.oldest.Key) {
			return f
		}
		f = f.next
	}
	return nil
}

func (q *Queue[T]) dropOldest(f *flow[T]) {
	n := f.popFront()
	f.size, f.len, q.size, q.len = f.size-n.Size, f.len-1, q.size-n.Size, q.len-1
	switch {
	case f.len == 0:
		q.unlink(f)
		delete(q.byKey, n.Key)
		q.room.freeFlow(f)
	case f == q.first:
		q.first = f.next
	default:
		q.unlink(f)
		q.link(f)
	}
	if q.room.freeNode(n); q.len == 0 {
		q.room.leave()
		*q = Queue[T]{}
	}
}

// PopWhile removes each key's first items for as long as take accepts them.
func (q *Queue[T]) PopWhile(take func(*Item[T]) bool) {
	f := q.first
	for range len(q.byKey) {
		next := f.next
		// A flow that has ended may be another queue's at once.
		for left := f.len; left > 0 && take(&f.oldest.Item); left-- {
			q.dropOldest(f)
		}
		f = next
	}
}

// DeleteFunc removes all values that are unwanted.
func (q *Queue[T]) DeleteFunc(unwanted func(T) bool) {
	f := q.first
	for range len(q.byKey) {
		next := f.next
		for range f.len {
			if unwanted(f.oldest.Value) {
				q.dropOldest(f)
			} else {
				f.pushBack(f.popFront())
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
