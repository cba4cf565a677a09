package testcluster

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"example.com/catena/internal/cli/launch"
)

// Process is a node or a member, across its runs.
type Process struct {
	// Command may be changed between runs, by the goroutine that calls Start.
	launch.Command

	mutex sync.Mutex
	run   *launch.Process
	// paused and ended say what this package did to run.
	paused, ended bool
	// harmed says that it did either to any run.
	harmed bool
}

// Start starts the process unless it is running. It does not wait for it to serve.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningLocked() {
		return nil
	}
	run, err := launch.Start(p.Command)
	if err != nil {
		return err
	}
	p.run, p.paused, p.ended = run, false, false
	return nil
}

// Kill sends SIGKILL to all the processes at once, and waits for their end.
func Kill(processes ...*Process) {
	var runs []*launch.Process
	for _, p := range processes {
		if run := p.markEnded(); run != nil {
			run.Signal(syscall.SIGKILL)
			runs = append(runs, run)
		}
	}
	for _, run := range runs {
		<-run.Done()
	}
}

// Kill sends SIGKILL, and waits for the process to end.
func (p *Process) Kill() { Kill(p) }

// ExpectEnd says that the caller is about to make the process end itself, which is then no crash.
func (p *Process) ExpectEnd() { p.markEnded() }

// Stop sends SIGTERM, and returns an error unless the process exits cleanly within grace.
func (p *Process) Stop(grace time.Duration) error {
	run := p.markEnded()
	if run == nil {
		return p.Crashed()
	}
	if launch.Stop(grace, run); !run.State().Success() {
		return failure(run)
	}
	return nil
}

// Pause freezes the process with SIGSTOP.
func (p *Process) Pause() { p.setPaused(true, syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.setPaused(false, syscall.SIGCONT) }

// PID returns the ID of the process, or zero if it is not running.
func (p *Process) PID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.runningLocked() {
		return 0
	}
	return p.run.PID()
}

// Running reports whether the process is alive, paused or not.
func (p *Process) Running() bool { return p.PID() != 0 }

// Crashed returns an error, with the end of the log, if the last run ended by itself.
func (p *Process) Crashed() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run == nil || p.ended || p.runningLocked() {
		return nil
	}
	return failure(p.run)
}

func failure(run *launch.Process) error {
	return fmt.Errorf("%s ended (%v). %s ends with:\n%s", run.Name, run.State(), run.Log, run.LogTail(30))
}

func (p *Process) runningLocked() bool { return p.run != nil && p.run.State() == nil }

// markEnded returns the live run, whose end will then not count as a crash.
func (p *Process) markEnded() *launch.Process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.runningLocked() {
		return nil
	}
	p.ended, p.harmed = true, true
	return p.run
}

func (p *Process) wasHarmed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.harmed
}

func (p *Process) setPaused(paused bool, signal syscall.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningLocked() {
		p.paused, p.harmed = paused, true
		p.run.Signal(signal)
	}
}

// awake returns the runs that are alive and not paused.
func awake(processes []*Process) (runs []*launch.Process) {
	for _, p := range processes {
		p.mutex.Lock()
		if p.runningLocked() && !p.paused {
			runs = append(runs, p.run)
		}
		p.mutex.Unlock()
	}
	return runs
}
