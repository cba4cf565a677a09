package fair

import (
	"reflect"
	"sync"
)

// A busy node's backlogs come and go many times a second. If each grew anew, any delay would
// bring the next garbage collection nearer, and that the next delay (journal/garbage.md).

// A room of more than keptNodes is used again only if its last backlog has needed this part of it.
const keptNodes, neededInRoom = 1024, 8

// room is the memory of one backlog after another, of any queues.
type room[T any] struct {
	byKey map[Key]*flow[T]
	// nodes and flows start lists of those that are free.
	nodes *node[T]
	flows *flow[T]
	// made counts all nodes, and needed the most that the present backlog has had.
	made, needed int
	vacant       *sync.Pool
}

// vacantRooms has a pool for each type of item.
var vacantRooms sync.Map

func takeRoom[T any]() *room[T] {
	pool, ok := vacantRooms.Load(reflect.TypeFor[T]())
	if !ok {
		vacant := new(sync.Pool)
		vacant.New = func() any { return &room[T]{byKey: map[Key]*flow[T]{}, vacant: vacant} }
		pool, _ = vacantRooms.LoadOrStore(reflect.TypeFor[T](), vacant)
	}
	return pool.(*sync.Pool).Get().(*room[T])
}

// leave follows the freeing of all its nodes and flows.
func (r *room[T]) leave() {
	if r.made <= max(keptNodes, neededInRoom*r.needed) {
		r.needed = 0
		r.vacant.Put(r)
	}
}

// takeNode is told how many are then in use.
func (r *room[T]) takeNode(inUse int) (n *node[T]) {
	if r.nodes == nil {
		const fewest, most = 8, 128
		more := make([]node[T], min(max(r.made, fewest), most))
		for i := range more {
			more[i].next, r.nodes = r.nodes, &more[i]
		}
		r.made += len(more)
	}
	n, r.nodes, r.needed = r.nodes, r.nodes.next, max(r.needed, inUse)
	return n
}

func (r *room[T]) freeNode(n *node[T]) { *n, r.nodes = node[T]{next: r.nodes}, n }

func (r *room[T]) takeFlow() (f *flow[T]) {
	if r.flows == nil {
		return new(flow[T])
	}
	f, r.flows = r.flows, r.flows.next
	return f
}

func (r *room[T]) freeFlow(f *flow[T]) { *f, r.flows = flow[T]{next: r.flows}, f }
