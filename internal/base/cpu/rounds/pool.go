// Package rounds runs a node's tasks on a few loops. A task reads a stream, steps a
// replica, writes a stream or writes the log. Waking a thread or sending a packet costs
// as much as a whole trade, so a busy node does each of these once in a round, for all that has gathered.
//
// A round begins when a loop asks which sockets have bytes. Tasks then run by their urgency, and within
// that in the order in which they were woken. One that is already due keeps its place. That alone
// makes a round read every stream, then step every replica, and then write every stream once.
//
// A node with few streams or few calls begins a round as soon as a byte arrives. With more, a clock
// begins them, and nothing else wakes a thread (see pace). Any free loop takes the next round, or
// helps with a long one. So a task that is slow, or whose thread has lost its core, holds up only itself.
package rounds

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/ring"
)

// helpAfter is how long a round runs before another loop is woken for the tasks that are left.
// A short round is best left to one: the other would take as long to wake, and its caches are cold.
const helpAfter = 200 * time.Microsecond

// longestRound is how long a round lasts at most without a clock, while its loops are too busy to hear the sockets.
const longestRound = 300 * time.Microsecond

// mostPeriods bounds a clocked round likewise.
const mostPeriods = 3

// longestRun is how long a loop works before it lets other goroutines run. The
// runtime would take its thread only after 10 ms, and in the middle of a task.
const longestRun = 2 * time.Millisecond

// Pool is a node's loops. Any goroutine may call its methods.
type Pool struct {
	cores   int
	poller  *poller
	weight  atomic.Int64
	counted atomic.Uint64
	batches [dueNow + 1]batches

	mu spin.Mutex
	// queues has the tasks by their urgency.
	queues [dueNow + 1]ring.Queue[*Task]
	loops  []*loop
	// working counts the loops that will look at the queues soon.
	working int
	// called says that a loop has been woken, and has not begun to work yet. nudged says so of one that naps.
	called, nudged bool
	began          time.Time
	pace           pace
	// period is zero unless the clock begins the rounds.
	period time.Duration
	// mayLook says that the round has yet to take its second look at the sockets.
	mayLook bool
	closed  bool
	// alive counts the loops' goroutines. The last one closes the poller.
	alive int
	// allowed are the process's cores. seated counts the loops that have a seat, and napping those of them that wait.
	allowed         []int
	seats           []*seat
	seated, napping int
}

// loop is one goroutine's state, under the pool's lock.
type loop struct {
	// task is the one that it runs. Relieve sets seen, and the task's end clears it.
	task     *Task
	seen     bool
	relieved bool
	seat     *seat
	// runningSince is when it last let other goroutines run. It is the loop's own, and needs no lock.
	runningSince time.Time
}

func (l *loop) giveWayAfter(run time.Duration, now time.Time) {
	if now.Sub(l.runningSince) >= run {
		runtime.Gosched()
		l.runningSince = time.Now()
	}
}

// Start returns a pool that keeps up to so many cores busy. It has one more loop, for a task that blocks.
func Start(cores int) (*Pool, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	p := &Pool{cores: cores, poller: poller, pace: pace{cores: cores}}
	p.mu.Lock()
	defer p.mu.Unlock()
	for range cores + 1 {
		p.loops = append(p.loops, p.startLoopLocked())
	}
	return p, nil
}

func (p *Pool) startLoopLocked() *loop {
	l := new(loop)
	p.alive++
	go func() {
		for p.work(l, p.poller.wait()) {
		}
	}()
	return l
}

// Close ends the loops. It does not wait for the tasks that are running, and no other starts.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed {
		p.closed = true
		p.poller.call()
		p.poller.nudge()
	}
}

// AddCalls changes the weight of the calls that the node has in progress, which sets the pace. See CallWeight.
func (p *Pool) AddCalls(weight int) {
	if weight != 0 {
		p.weight.Add(int64(weight))
	}
}

// SetDelay says by how much round trips to other nodes are longer than they can be.
func (p *Pool) SetDelay(delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pace.delay = delay
}

// Rounds counts those that have begun.
func (p *Pool) Rounds() uint64 { return p.counted.Load() }

// Relieve replaces each loop that has been in one task since the last call.
// However many tasks take long, the others so wait for at most two calls.
func (p *Pool) Relieve() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, l := range p.loops {
		switch {
		case l.task == nil || l.task.blocked || p.closed:
		case l.seen:
			l.relieved, p.loops[i] = true, p.startLoopLocked()
			p.working--
			p.vacateLocked(l)
		default:
			l.seen = true
		}
	}
	p.resumeLocked()
}

// work runs tasks until none is due and the loop has no seat. It reports whether the loop is to go on.
func (p *Pool) work(l *loop, why cause) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.runningSince = time.Now()
	p.working++
	p.called = p.called && why&called == 0
	for woke := true; !p.closed && !l.relieved; {
		p.reseatLocked(l)
		now := time.Now()
		// Without the clock, a loop that finds no other at work is in a new round.
		begin := woke && (why&^called != 0 || p.period == 0 && p.working == 1)
		// When all loops are busy, none hears the clock or the sockets.
		if begin || p.roundIsOverLocked(l, now) {
			p.beginLocked(now)
		}
		p.lookAgainLocked(now)
		var t *Task
		// One that has stood in for a block leaves the cores to the seated loops once those are back.
		if woke = false; l.seat != nil || p.seated == 0 || p.working <= p.cores || why&ticked != 0 {
			t = p.takeLocked()
		}
		switch {
		case t != nil:
			p.runLocked(l, t, now)
		case l.seat != nil:
			why, woke = p.napLocked(l, now), true
		default:
			p.working--
			return true
		}
	}
	p.vacateLocked(l)
	p.endLoopLocked()
	return false
}

// roundIsOverLocked gives a clocked round more periods for the tasks that it has left. Those are mostly its
// writes, which would otherwise wait behind all of the next round's reads.
func (p *Pool) roundIsOverLocked(l *loop, now time.Time) bool {
	lasted := now.Sub(p.began)
	if p.hasTasksLocked() {
		return lasted >= cmp.Or(mostPeriods*p.period, longestRound)
	}
	return l.seat != nil && p.period > 0 && lasted >= p.period
}

// runLocked lets go of the lock meanwhile.
func (p *Pool) runLocked(l *loop, t *Task, now time.Time) {
	if p.hasTasksLocked() && p.needsHelpLocked(now) {
		p.callLocked()
	}
	l.task = t
	p.mu.Unlock()
	t.runOnce(now)
	p.mu.Lock()
	l.task, l.seen = nil, false
	run := longestRun
	if l.seat != nil {
		run = longestSeatedRun
	}
	if t.endLocked(); now.Sub(l.runningSince) >= run && p.pace.listensTo == nil {
		p.mu.Unlock()
		l.giveWayAfter(run, now)
		p.mu.Lock()
	}
}

func (p *Pool) endLoopLocked() {
	if p.alive--; p.alive == 0 {
		p.poller.close()
	} else if p.closed {
		p.poller.call()
		p.poller.nudge()
	}
}

// beginLocked begins a round. It lets go of the lock meanwhile.
func (p *Pool) beginLocked(now time.Time) {
	p.counted.Add(1)
	p.began, p.period = now, p.pace.next(now, int(p.weight.Load()), int(p.poller.census.counted.Load()))
	p.routeLocked()
	period, tick := p.period, p.period
	if p.seated > 0 {
		tick = max(standbyAfter, mostPeriods*period)
	}
	p.mayLook = false
	p.mu.Unlock()
	if tick > 0 {
		p.poller.setClock(tick)
	}
	p.poller.poll(now)
	p.mu.Lock()
	// What the last round left must not wait for ever behind newer tasks.
	for u := dueNow - 1; u > notDue; u-- {
		for q := &p.queues[u]; q.Len() > 0; {
			if t := q.PopFront(); t.wanted.Load() == u {
				t.queueLocked(dueNow)
			}
		}
	}
	p.mayLook = period > 0
}

// lookAgainLocked takes in what has arrived during a clocked round's reads and steps, before the round writes.
// That then leaves in the same packets, and so a period sooner. It lets go of the lock meanwhile.
func (p *Pool) lookAgainLocked(now time.Time) {
	if p.mayLook && p.queues[dueNow].Len() == 0 && p.hasTasksLocked() {
		p.mayLook = false
		p.mu.Unlock()
		p.poller.poll(now)
		p.mu.Lock()
	}
}

func (p *Pool) hasTasksLocked() bool {
	for u := range p.queues {
		if p.queues[u].Len() > 0 {
			return true
		}
	}
	return false
}

func (p *Pool) needsHelpLocked(now time.Time) bool {
	after := helpAfter
	if p.napping > 0 {
		// A seated loop wakes at once, on a core of its own.
		after = seatsApart
	}
	return p.working < p.cores && now.Sub(p.began) >= after
}

// takeLocked passes over the places that tasks have left for earlier ones.
func (p *Pool) takeLocked() *Task {
	for u := dueNow; u > notDue; u-- {
		for q := &p.queues[u]; q.Len() > 0; {
			if t := q.PopFront(); t.startLocked(u) {
				return t
			}
		}
	}
	return nil
}

// callLocked wakes a loop, unless one is on its way.
func (p *Pool) callLocked() {
	switch {
	case p.nudged || p.closed:
	case p.napping > 0:
		p.nudged = true
		p.poller.nudge()
	case !p.called:
		p.called = true
		p.poller.call()
	}
}

// resumeLocked wakes a loop for the tasks of a round that all have left.
func (p *Pool) resumeLocked() {
	if p.working == 0 && p.hasTasksLocked() {
		p.callLocked()
	}
}
