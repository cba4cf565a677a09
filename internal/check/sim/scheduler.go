package sim

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	server "example.com/catena/internal/replication/replica"
)

// origin is the wall clock at the start of a run.
var origin = time.Unix(1_800_000_000, 0)

// scheduler runs a process's steps and jobs in virtual time, one at a time.
type scheduler struct{ *process }

func (s scheduler) Now() time.Time        { return origin.Add(s.now) }
func (s scheduler) Cores() int            { return s.cores }
func (s scheduler) AddCalls(n int)        { s.callsInProgress += n }
func (s scheduler) Go(run func())         { s.jobs = append(s.jobs, &job{run: run}) }
func (s scheduler) Sleep(d time.Duration) { s.sleep(context.Background(), d) }

func (s scheduler) After(d time.Duration, f func()) (stop func() bool) {
	due := true
	stop = func() bool {
		was := due
		due = false
		return was
	}
	s.after(d, func() {
		if stop() {
			f()
		}
	})
	return stop
}

func (s scheduler) Receive(ctx context.Context, c <-chan struct{}) {
	s.await(func() bool {
		select {
		case <-c:
			return true
		default:
			return ctx.Err() != nil
		}
	})
}

func (s scheduler) NewTask(id cluster.ShardID, run func(time.Time)) server.Task {
	r := s.placeFor(id)
	r.run = run
	return task{r}
}

type task struct{ *replica }

func (t task) Wake()     { t.wake() }
func (t task) WakeLast() { t.wake() }
func (t task) Stop()     {}

// wake has a step follow the present batch of events.
func (r *replica) wake() {
	if !r.isDue {
		r.isDue, r.due = true, append(r.due, r)
	}
}

// stepsInARow is how often a replica that has more to do may step before time moves on.
const stepsInARow = 4

// endBatch follows each event. The replicas that it woke step now, or after a few more events.
func (p *process) endBatch() {
	for round := 0; ; round++ {
		switch p.runJobs(); {
		case len(p.due) == 0 || p.gathering:
			return
		case round == stepsInARow || p.chance(p.batching):
			p.gathering = true
			p.after(1+p.upTo(p.hop/time.Duration(1+round*round)), func() {
				p.gathering = false
				p.stepAll()
			})
			return
		}
		p.stepAll()
	}
}

func (p *process) stepAll() {
	due := p.due
	p.due, p.spareDue = p.spareDue[:0], due
	// The code under test wakes its replicas in the order of a map.
	slices.SortFunc(due, func(a, b *replica) int { return cmp.Compare(a.shard.id, b.shard.id) })
	for _, r := range due {
		if r.isDue = false; !r.stuck.covers(p.now) {
			r.stepOnce()
		}
	}
}

// job is one of the replicas' background jobs. Its code waits as it does on a node, so it runs as a coroutine.
type job struct {
	run func()
	// ready is set while the job waits.
	ready func() bool
	// thread is set from its first run.
	thread *thread
}

// thread is a coroutine that runs one job after another.
type thread struct {
	job    *job
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

// killed unwinds the job of a process that has died.
type killed struct{}

func (w *world) takeThread() *thread {
	if n := len(w.idleThreads); n > 0 {
		t := w.idleThreads[n-1]
		w.idleThreads = w.idleThreads[:n-1]
		return t
	}
	t := new(thread)
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			switch cause := recover().(type) {
			case nil, killed:
			case violation:
				panic(cause)
			default:
				panic(violation{fmt.Errorf("panic in a job: %v\n%s", cause, debug.Stack())})
			}
		}()
		for t.yield = yield; ; {
			t.job.run()
			if t.job = nil; !yield(struct{}{}) {
				return
			}
		}
	})
	return t
}

// runJobs runs each job until it ends or has to wait.
func (p *process) runJobs() {
	for i := 0; i < len(p.jobs); i++ {
		j := p.jobs[i]
		if j.ready != nil && !j.ready() {
			continue
		}
		if j.thread == nil {
			j.thread = p.takeThread()
		}
		j.thread.job, j.ready, p.runningJob = j, nil, j
		j.thread.resume()
		if p.runningJob = nil; j.ready == nil {
			p.idleThreads, p.jobs = append(p.idleThreads, j.thread), slices.Delete(p.jobs, i, i+1)
		}
		// An earlier job may have waited for this one.
		i = -1
	}
}

// await lets the running job wait. ready is asked after each event, until it says yes.
func (p *process) await(ready func() bool) {
	j := p.runningJob
	if j == nil {
		p.failf("%v waits in a step", p.peer)
	}
	if ready() {
		return
	}
	if j.ready = ready; !j.thread.yield(struct{}{}) {
		panic(killed{})
	}
}

// sleep lets the running job wait for d, or until ctx ends.
func (p *process) sleep(ctx context.Context, d time.Duration) {
	over := d <= 0
	if !over {
		p.after(d, func() { over = true })
	}
	p.await(func() bool { return over || ctx.Err() != nil })
}

func (p *process) killJobs() {
	for _, j := range p.jobs {
		if j.thread != nil {
			j.thread.stop()
		}
	}
	p.jobs = nil
}

// endThreads frees the coroutines at the end of a run.
func (w *world) endThreads() {
	for _, n := range w.nodes {
		n.latest.killJobs()
	}
	for _, t := range w.idleThreads {
		t.stop()
	}
}

// AdmitBulk holds nothing back, since the model's writes are small.
func (scheduler) AdmitBulk(time.Time, int, int, float64) time.Duration { return 0 }
