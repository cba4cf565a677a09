package launch

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Process is one run of a Command.
type Process struct {
	Command
	cmd  *exec.Cmd
	done chan struct{}
}

// Start runs c, and appends its output to c.Log.
func Start(c Command) (*Process, error) {
	log, err := os.OpenFile(c.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &Process{Command: c, cmd: exec.Command(c.Args[0], c.Args[1:]...), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.Env = append(slices.DeleteFunc(os.Environ(), isForAnotherCluster), c.Env...)
	p.cmd.SysProcAttr = childAttributes()
	started := make(chan error)
	go func() {
		// The kernel ties a child's life to the thread that started it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.done)
		err := p.cmd.Start()
		if started <- err; err == nil {
			_ = p.cmd.Wait() // State reports it
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", c.Name, err)
	}
	return p, nil
}

// isForAnotherCluster picks out the variables that would make a child
// unreachable. All other flags may reach the children through the environment.
func isForAnotherCluster(variable string) bool {
	return strings.HasPrefix(variable, "CATENA_TLS_") || strings.HasPrefix(variable, "CATENA_ADVERTISE=")
}

// PID returns the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// State says how the process ended, and is nil until it has.
func (p *Process) State() *os.ProcessState {
	select {
	case <-p.done:
		return p.cmd.ProcessState
	default:
		return nil
	}
}

// Signal does nothing to a process that has ended.
func (p *Process) Signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// Stop asks the processes to end, kills those that take longer than grace, and
// returns once all have ended.
func Stop(grace time.Duration, processes ...*Process) {
	for _, p := range processes {
		p.Signal(syscall.SIGTERM)
		p.Signal(syscall.SIGCONT)
	}
	kill := time.AfterFunc(grace, func() {
		for _, p := range processes {
			p.Signal(syscall.SIGKILL)
		}
	})
	defer kill.Stop()
	for _, p := range processes {
		<-p.done
	}
}

// LogTail returns up to n of the last lines of the command's log.
func (c *Command) LogTail(n int) string {
	const mostBytes = 64 << 10
	log, err := os.Open(c.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-mostBytes, io.SeekEnd) // a shorter log is read from its start
	text, err := io.ReadAll(log)
	if err != nil {
		return err.Error()
	}
	lines := bytes.SplitAfter(bytes.TrimSpace(text), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-n):], nil))
}
