package rows

import (
	"container/heap"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
)

// deadlines queues a memtable's records that expire. Only the owner uses it.
//
// A record with flagQueued has a timer that is no later than its deadline. So a key that is renewed in place needs no other.
type deadlines struct {
	timers timers
	// first is the earliest that any record has had.
	first wire.Deadline
	// taken says that some timer has been given out.
	taken bool
}

type timer struct {
	at  wire.Deadline
	ref arena.Ref
}

// timerOverhead has room for a timer in a growing slice, and for the flush's list of deadlines.
const timerOverhead = 64

// timers is a heap. It grows and shrinks by Fix, since Push and Pop would allocate.
type timers []timer

func (h *timers) Len() int           { return len(*h) }
func (h *timers) Less(i, j int) bool { return (*h)[i].at < (*h)[j].at }
func (h *timers) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (*timers) Push(any)             { panic("rows: timers grow by add") }
func (*timers) Pop() any             { panic("rows: timers shrink by dropFirst") }

func (h *timers) add(ref arena.Ref, r *record) {
	r.flags |= flagQueued
	*h = append(*h, timer{r.deadline(), ref})
	heap.Fix(h, len(*h)-1)
}

func (h *timers) dropFirst() {
	last := len(*h) - 1
	(*h)[0] = (*h)[last]
	if *h = (*h)[:last]; last > 0 {
		heap.Fix(h, 0)
	}
}

func (h *timers) next() wire.Deadline {
	if len(*h) == 0 {
		return 0
	}
	return (*h)[0].at
}

// noteDeadline follows each value with a deadline that is stored in a record of the active memtable, which had before until then.
func (t *Table) noteDeadline(ref arena.Ref, r *record, before wire.Deadline) {
	g := t.active()
	if d := &g.deadlines; r.flags&flagQueued == 0 || r.deadline().Before(before) {
		d.timers.add(ref, r)
		d.first = d.first.Earlier(r.deadline())
		g.groupsSize += timerOverhead
		t.timersMade++
	}
}

// TimersMade returns how many deadlines the table has taken.
func (t *Table) TimersMade() uint64 { return t.timersMade }

// NextDeadline is no later than that of any row which is not released, apart from those that TakeDue has given out.
func (t *Table) NextDeadline() (next wire.Deadline) {
	for _, g := range t.memtables {
		next = next.Earlier(g.deadlines.timers.next())
	}
	return next
}

// OldestDeadlines returns the earliest deadline in the memtable that is released next, and the earliest that TakeDue has not given out.
func (t *Table) OldestDeadlines() (first, untaken wire.Deadline) {
	d := &t.memtables[0].deadlines
	return d.first, d.timers.next()
}

// TakeDue looks at no more than so many rows that are not released, and gives out those that expire before due,
// until take wants no more. The stored key is valid until the table changes.
func (t *Table) TakeDue(due wire.Deadline, most int, take func(stored []byte, at wire.Deadline) (more bool)) {
	for _, g := range t.memtables {
		for d := &g.deadlines; most > 0 && d.timers.next().Before(due); most-- {
			ref := d.timers[0].ref
			r := recordAt(t.pool, ref)
			d.timers.dropFirst()
			d.taken, r.flags = true, r.flags&^flagQueued
			switch at := r.deadline(); {
			case at == 0 || r.flags&flagReplaced != 0:
			case at.Before(due):
				if !take(r.key(), at) {
					return
				}
			default:
				d.timers.add(ref, r)
			}
		}
	}
}

// Requeue undoes TakeDue.
func (t *Table) Requeue() {
	for _, g := range t.memtables {
		d := &g.deadlines
		if !d.taken {
			continue
		}
		d.timers, d.taken = d.timers[:0], false
		for _, span := range g.log.Spans {
			eachRecord(t.pool, span, func(ref arena.Ref, r *record) {
				if r.deadline() != 0 && r.flags&flagReplaced == 0 {
					d.timers.add(ref, r)
				}
			})
		}
	}
}
