package rounds

import (
	"sync"
	"sync/atomic"
	"time"
)

// urgency says when a task is to run.
type urgency = int32

const (
	notDue urgency = iota
	dueLast
	dueNow
)

// Task is work that runs once after any number of wakes, and never on two loops
// at once. It must not block, and should leave long work to further runs. A nil task ignores wakes.
type Task struct {
	pool *Pool
	// wanted changes under the pool's lock, which also guards running and blocked.
	wanted           atomic.Int32
	running, blocked bool

	// mu is held during a run. run is nil once the task has been stopped.
	mu  sync.Mutex
	run func(now time.Time)
}

// NewTask returns a task that is not due.
func (p *Pool) NewTask(run func(now time.Time)) *Task { return &Task{pool: p, run: run} }

// Wake has the task run after those that are due.
func (t *Task) Wake() { t.wake(dueNow) }

// WakeLast has it run once the round's other tasks have, and those that they wake.
func (t *Task) WakeLast() { t.wake(dueLast) }

func (t *Task) wake(u urgency) {
	if t == nil || t.wanted.Load() >= u {
		return
	}
	t.pool.mu.Lock()
	defer t.pool.mu.Unlock()
	if u > t.wanted.Load() {
		t.queueLocked(u)
	}
}

func (t *Task) queueLocked(u urgency) {
	p := t.pool
	switch t.wanted.Store(u); {
	case t.running:
		return
	case u == dueNow:
		p.due.PushBack(t)
	default:
		p.last.PushBack(t)
	}
	if p.period == 0 && (p.working == 0 || p.needsHelpLocked(time.Now())) {
		p.callLocked()
	}
}

func (t *Task) startLocked(u urgency) bool {
	if t.running || t.wanted.Load() != u {
		return false
	}
	t.running = true
	t.wanted.Store(notDue)
	return true
}

func (t *Task) runOnce(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.run != nil {
		t.run(now)
	}
}

func (t *Task) endLocked() {
	t.running = false
	if u := t.wanted.Load(); u != notDue {
		t.queueLocked(u)
	}
}

// Block lets the running task wait for the disk in f, while other loops carry on.
// A pool has a loop for one such task.
func (t *Task) Block(f func()) {
	p := t.pool
	p.mu.Lock()
	// A loop that has been relieved has left already.
	leaves := p.runsLocked(t)
	if t.blocked = true; leaves {
		p.leaveLocked()
	}
	p.mu.Unlock()
	f()
	p.mu.Lock()
	if t.blocked = false; leaves {
		p.working++
	}
	p.mu.Unlock()
}

func (p *Pool) runsLocked(t *Task) bool {
	for _, l := range p.loops {
		if l.task == t {
			l.seen = false
			return true
		}
	}
	return false
}

// Stop waits for a run that is under way, and prevents any other.
func (t *Task) Stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.run = nil
}
