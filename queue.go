package catena

// queue is a double-ended queue of calls, in a ring whose size is a power of two.
type queue struct {
	ring       []*call
	first, len int
}

// at returns the place of the i-th call from the front.
func (q *queue) at(i int) **call { return &q.ring[(q.first+i)&(len(q.ring)-1)] }

func (q *queue) pushBack(k *call) {
	q.makeRoom()
	*q.at(q.len) = k
	q.len++
}

func (q *queue) pushFront(k *call) {
	q.makeRoom()
	q.first--
	*q.at(0) = k
	q.len++
}

func (q *queue) popFront() *call {
	k := *q.at(0)
	*q.at(0) = nil
	q.first++
	q.len--
	return k
}

func (q *queue) makeRoom() {
	if q.len < len(q.ring) {
		return
	}
	ring := make([]*call, max(2*q.len, 8))
	for i := range q.len {
		ring[i] = *q.at(i)
	}
	q.ring, q.first = ring, 0
}
