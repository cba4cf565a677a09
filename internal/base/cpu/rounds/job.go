package rounds

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/spin"
)

// With thousands of streams, each brings one call at a time, and none of its memory is in a cache. As a task of its own it
// would wait for that memory, and twice for the pool's lock, which the loops' cores pass back and forth. So the
// streams that are due share tasks, and each one's memory is fetched while the one before it is in the kernel (journal/lone-calls.md).

const (
	// fullBatch is the weight at which further jobs get another task, which another loop can take. It is 50 to 150 µs of work.
	fullBatch = 16
	// A job weighs one, and one more for so many bytes of its last run. So busy streams have tasks to themselves.
	bytesPerWeight = 2 << 10
)

// Stage is a job's place in a round.
type Stage urgency

// These are the places that Task.Wake, Task.WakeToSend and Task.WakeToAnswer give.
const (
	ToRead   = Stage(dueNow)
	ToSend   = Stage(dueToSend)
	ToAnswer = Stage(dueToAnswer)
)

// Mover reads or writes a stream.
type Mover interface {
	// Move must not block, and should leave long work to further runs.
	Move(now time.Time) (bytes int)
}

// The bits of Job.state.
const (
	jobDue = 1 << iota
	jobRunning
)

// Job is a Task for one direction of a stream: it runs once after any number of wakes, and never on two
// loops at once. It is meant to be a field of its Mover, and must not be copied. The zero value ignores wakes.
type Job struct {
	state atomic.Int32
	// weight changes only during a run.
	weight  int32
	batches *batches
	touches prefetch.Set

	// mu is held during a run. mover is nil once the job has been stopped.
	mu    sync.Mutex
	mover Mover
}

// Assign comes before any other use. touches is the memory that a run uses.
func (j *Job) Assign(p *Pool, s Stage, m Mover, touches prefetch.Set) {
	p.batches[s].assigned.Do(func() { p.batches[s].pool, p.batches[s].stage = p, s })
	j.batches, j.mover, j.weight, j.touches = &p.batches[s], m, 1, touches
}

// Assigned reports whether Assign has been called.
func (j *Job) Assigned() bool { return j.batches != nil }

// Wake has the job run at its stage.
func (j *Job) Wake() {
	if j.batches != nil && j.state.Load()&jobDue == 0 && j.state.Or(jobDue) == 0 {
		j.batches.add(j)
	}
}

// Stop waits for a run that is under way, and prevents any other.
func (j *Job) Stop() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.mover = nil
}

func (j *Job) run(now time.Time) {
	j.state.Store(jobRunning)
	if j.mu.Lock(); j.mover != nil {
		j.weight = int32(min(1+j.mover.Move(now)/bytesPerWeight, fullBatch))
	}
	j.mu.Unlock()
	if j.state.And(^jobRunning)&jobDue != 0 {
		j.batches.add(j)
	}
}

// batches has the jobs of one stage that are due.
type batches struct {
	assigned sync.Once
	pool     *Pool
	stage    Stage

	mu spin.Mutex
	// open takes the next job. Its task is due, and has not begun.
	open  *batch
	spare []*batch
}

type batch struct {
	task   *Task
	jobs   []*Job
	weight int32
}

func (s *batches) add(j *Job) {
	s.mu.Lock()
	b := s.open
	fresh := b == nil || b.weight+j.weight > fullBatch
	if fresh {
		b = s.takeSpareLocked()
		s.open = b
	}
	b.jobs, b.weight = append(b.jobs, j), b.weight+j.weight
	s.mu.Unlock()
	if fresh {
		b.task.wake(urgency(s.stage))
	}
}

func (s *batches) takeSpareLocked() (b *batch) {
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
		return b
	}
	b = &batch{jobs: make([]*Job, 0, fullBatch)}
	b.task = s.pool.NewTask(func(now time.Time) { s.run(b, now) })
	return b
}

func (s *batches) run(b *batch, now time.Time) {
	s.mu.Lock()
	if s.open == b {
		s.open = nil
	}
	s.mu.Unlock()
	for _, j := range b.jobs {
		prefetch.Write(j)
	}
	for _, j := range b.jobs {
		prefetch.ReadSlice(j.touches)
	}
	b.jobs[0].touches.Read()
	for i, j := range b.jobs {
		if i+1 < len(b.jobs) {
			b.jobs[i+1].touches.Read()
		}
		j.run(now)
	}
	clear(b.jobs)
	b.jobs, b.weight = b.jobs[:0], 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare = append(s.spare, b)
}
