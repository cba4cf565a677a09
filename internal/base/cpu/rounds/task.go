package rounds

import (
	"sync"
	"sync/atomic"
	"time"
)

// urgency says when a task is to run. A round takes the most urgent first.
type urgency = int32

const (
	notDue urgency = iota
	dueLast
	dueToAnswer
	// dueToBlock follows the messages to other nodes, so that those sync at the same time.
	dueToBlock
	dueToSend
	// dueToBlockBriefly precedes them, so that an entry and the mark of its sync share a packet.
	dueToBlockBriefly
	dueNow
)

// A block is brief if it mostly takes less than this, or than a quarter of the period.
const briefBlock = 50 * time.Microsecond

// Task is work that runs once after any number of wakes, and never on two loops
// at once. It should leave long work to further runs, and waits only in Block. Otherwise it keeps its
// loop until Relieve replaces that, which suits only a call that is nearly always brief. A nil task ignores wakes.
type Task struct {
	pool *Pool
	// wanted changes under the pool's lock, which also guards running and blocked.
	wanted           atomic.Int32
	running, blocked bool
	// blocks is about how long Block takes, and brief what follows from that. Both change under the lock too.
	blocks time.Duration
	brief  atomic.Bool

	// mu is held during a run. run is nil once the task has been stopped.
	mu  sync.Mutex
	run func(now time.Time)
}

// NewTask returns a task that is not due.
func (p *Pool) NewTask(run func(now time.Time)) *Task {
	return &Task{pool: p, run: run, blocks: longestPeriod}
}

// Wake has the task run after those that are due.
func (t *Task) Wake() { t.wake(dueNow) }

// WakeToSend is for a task that writes to another node. It runs once those that may add to its packet have.
func (t *Task) WakeToSend() { t.wake(dueToSend) }

// WakeToAnswer is for one that writes to a client. That comes later, since a message to a node has more rounds ahead of it.
func (t *Task) WakeToAnswer() { t.wake(dueToAnswer) }

// WakeToBlock is for a task that calls Block.
func (t *Task) WakeToBlock() {
	if t != nil && t.brief.Load() {
		t.wake(dueToBlockBriefly)
	} else {
		t.wake(dueToBlock)
	}
}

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
	if t.wanted.Store(u); t.running {
		return
	}
	p.queues[u].PushBack(t)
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

// Block lets the running task wait for the disk in f, while other loops carry on. A pool has a loop for one such task.
// None is woken for a block that should be brief. If it is not, the round goes on at the next event, tick or Relieve.
func (t *Task) Block(f func()) {
	p := t.pool
	p.mu.Lock()
	// A loop that has been relieved has left already.
	leaves := p.runsLocked(t)
	if t.blocked = true; leaves {
		p.working--
	}
	if !t.brief.Load() {
		p.resumeLocked()
	}
	p.mu.Unlock()
	began := time.Now()
	f()
	took := time.Since(began)
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.blocked = false; leaves {
		p.working++
	}
	// One stall must not count for long.
	t.blocks += (min(took, longestPeriod) - t.blocks) / 8
	t.brief.Store(t.blocks < max(briefBlock, p.period/4))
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
