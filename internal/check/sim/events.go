package sim

import "time"

// event is something that happens at a virtual time. Ties go to the one queued first.
type event struct {
	at    time.Duration
	order uint64
	// owner, if not nil, is the process that the event happens in.
	owner *process
	do    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// eventQueue is a binary heap. container/heap would allocate for each event.
type eventQueue struct {
	heap   []event
	pushed uint64
}

func (q *eventQueue) push(e event) {
	q.pushed++
	e.order = q.pushed
	q.heap = append(q.heap, e)
	i := len(q.heap) - 1
	for ; i > 0 && e.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *eventQueue) pop() event {
	size := len(q.heap) - 1
	first, moved := q.heap[0], q.heap[size]
	i := 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && q.heap[child+1].before(&q.heap[child]) {
			child++
		}
		if !q.heap[child].before(&moved) {
			break
		}
		q.heap[i] = q.heap[child]
	}
	q.heap[i] = moved
	q.heap = q.heap[:size]
	return first
}

func (w *world) after(delay time.Duration, do func()) {
	w.events.push(event{at: w.now + delay, do: do})
}

// after runs do in p, which never happens if p dies first, and late if p is paused.
func (p *process) after(delay time.Duration, do func()) {
	p.events.push(event{at: p.now + delay, owner: p, do: do})
}

// step runs the next event. There always is one, since the service keeps ticking.
func (w *world) step() {
	e := w.events.pop()
	w.now = e.at
	w.counts[Events]++
	switch p := e.owner; {
	case p == nil:
		e.do()
	case p.dead:
	case p.pause.covers(w.now):
		p.after(p.pause.until-w.now, e.do)
	default:
		e.do()
		p.endBatch()
	}
}

func (w *world) runFor(length time.Duration) {
	end := w.now + length
	for w.events.heap[0].at <= end {
		w.step()
	}
	w.now = end
}

// period is a span of time in which something is broken.
type period struct{ since, until time.Duration }

func (p period) covers(now time.Duration) bool { return now < p.until }

// lasted reports whether the period covers now, and has done so for length.
func (p period) lasted(now, length time.Duration) bool { return p.covers(now) && now-p.since >= length }

// remaining is how long the period lasts from now.
func (p period) remaining(now time.Duration) time.Duration { return max(p.until-now, 0) }

// extended returns a period that lasts at least length from now.
func (p period) extended(now, length time.Duration) period {
	if !p.covers(now) {
		p.since = now
	}
	return period{p.since, max(p.until, now+length)}
}
