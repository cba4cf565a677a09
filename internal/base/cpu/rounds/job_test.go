package rounds

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type moverFunc func() int

func (f moverFunc) Move(time.Time) int { return f() }

func newJob(p *Pool, s Stage, move moverFunc) *Job {
	j := new(Job)
	j.Assign(p, s, move, nil)
	return j
}

func TestEveryWakeOfAJobIsFollowedByARunAndRunsDoNotOverlap(t *testing.T) {
	bothPaces(t, 3, func(t *testing.T, p *Pool) {
		var wakers sync.WaitGroup
		for i := range 3 * fullBatch {
			var asked, seen, running atomic.Int64
			ran := make(chan struct{}, 1)
			job := newJob(p, []Stage{ToRead, ToSend, ToAnswer}[i%3], func() int {
				if running.Add(1) > 1 {
					t.Error("a job runs twice at once")
				}
				seen.Store(asked.Load())
				select {
				case ran <- struct{}{}:
				default:
				}
				// The next wake mostly comes during this run.
				runtime.Gosched()
				running.Add(-1)
				return i % 5 * bytesPerWeight
			})
			wakers.Go(func() {
				for range 50 {
					want := asked.Add(1)
					for job.Wake(); seen.Load() < want; {
						<-ran
					}
				}
			})
		}
		wakers.Wait()
	})
}

// sizesOfBatches wakes the jobs on a pool that has no loops, and returns how many each task has run.
func sizesOfBatches(p *Pool, jobs []*Job, runs *int) (sizes []int) {
	for _, j := range jobs {
		j.Wake()
	}
	for t := p.takeLocked(); t != nil; t = p.takeLocked() {
		*runs = 0
		t.runOnce(time.Time{})
		t.endLocked()
		sizes = append(sizes, *runs)
	}
	return sizes
}

func TestQuietStreamsShareATaskAndABusyOneHasItsOwn(t *testing.T) {
	p, runs := &Pool{closed: true}, 0
	var jobs []*Job
	for i := range fullBatch + 4 {
		jobs = append(jobs, newJob(p, ToAnswer, func() int {
			if runs++; i == 2 {
				return fullBatch * bytesPerWeight
			}
			return 100
		}))
	}
	if got := sizesOfBatches(p, jobs, &runs); !slices.Equal(got, []int{fullBatch, 4}) {
		t.Errorf("new jobs ran in batches of %v", got)
	}
	if got := sizesOfBatches(p, jobs, &runs); !slices.Equal(got, []int{2, 1, fullBatch, 1}) {
		t.Errorf("beside a busy job they ran in batches of %v", got)
	}
}

func TestAStoppedJobDoesNotRunAndTheRestOfItsBatchDoes(t *testing.T) {
	p, runs := &Pool{closed: true}, 0
	count := func() int { runs++; return 0 }
	jobs := []*Job{newJob(p, ToRead, count), newJob(p, ToRead, count), newJob(p, ToRead, count)}
	jobs[1].Wake()
	jobs[1].Stop()
	if got := sizesOfBatches(p, jobs, &runs); !slices.Equal(got, []int{2}) {
		t.Errorf("the batches had %v runs", got)
	}
}
