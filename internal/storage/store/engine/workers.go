package engine

import "sync"

// workers runs jobs in the order given, on a fixed number of goroutines. Its
// queue is bounded by those who fill it: see store.Shard.Parked.
type workers struct {
	mu      sync.Mutex
	changed sync.Cond
	jobs    []func()
	stopped bool
	running sync.WaitGroup
}

func startWorkers(n int) *workers {
	w := &workers{}
	w.changed.L = &w.mu
	for range n {
		w.running.Go(func() {
			for job := w.next(); job != nil; job = w.next() {
				job()
			}
		})
	}
	return w
}

func (w *workers) next() func() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.jobs) == 0 {
		if w.stopped {
			return nil
		}
		w.changed.Wait()
	}
	job := w.jobs[0]
	w.jobs[0] = nil
	w.jobs = w.jobs[1:]
	return job
}

func (w *workers) submit(job func()) {
	w.mu.Lock()
	w.jobs = append(w.jobs, job)
	w.mu.Unlock()
	w.changed.Signal()
}

// stop returns when every job has run.
func (w *workers) stop() {
	w.mu.Lock()
	w.stopped = true
	w.mu.Unlock()
	w.changed.Broadcast()
	w.running.Wait()
}

// fetchWorkers is how many reads for parked calls a node runs at once.
const fetchWorkers = 32
