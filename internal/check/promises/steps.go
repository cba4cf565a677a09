package promises

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
)

// stepFaults has an episode for each fault, just before a node sends each kind of message between partitions, and just after it gets one.
func (n *nemesis) stepFaults() (episodes []step) {
	for _, message := range []string{"prepare", "vote", "commit", "abort", "done"} {
		for _, point := range []string{"sends " + message, "gets " + message} {
			faults := []func(*process) error{n.killStopped, n.keepStopped}
			if n.network != nil {
				faults = append(faults, n.cutStopped)
			}
			for _, fault := range faults {
				episodes = append(episodes, func() error { return n.atStep(point, fault) })
			}
		}
	}
	return episodes
}

// atStep asks one node after another to stop itself at a step, since only a head comes to any.
func (n *nemesis) atStep(point string, fault func(*process) error) error {
	if err := n.healed(); err != nil {
		return err
	}
	// A frozen cluster decides no commit. Only reads cross partitions there, and they end with an abort.
	if n.operator.frozen {
		point = strings.NewReplacer("commit", "abort", "done", "abort").Replace(point)
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		p := n.victims()[0]
		if err := p.setStop(point); err != nil {
			return err
		}
		stopped := p.stopsWithin(2 * time.Second)
		if err := p.setStop(""); err != nil {
			return err
		}
		if stopped || p.stopsWithin(200*time.Millisecond) {
			n.load.logf("stopped as it %s: %v", point, p)
			return fault(p)
		}
	}
	return fmt.Errorf("the run proves too little: no node stopped as it %s; build the program with -tags faults", point)
}

func (n *nemesis) killStopped(p *process) error { return n.outage(syscall.SIGKILL, p) }

// keepStopped lets the node go on only after others have taken its place.
func (n *nemesis) keepStopped(p *process) error {
	return steps(n.operator.serving("with a node stopped"), n.wait(1000), n.send(syscall.SIGCONT, p))
}

func (n *nemesis) cutStopped(p *process) error {
	side := []*process{p}
	return steps(n.note("cut off", p), n.during(n.around(side), n.send(syscall.SIGCONT, p), n.operator.serving("with a node cut off"), n.wait(1000)))
}

func (p *process) setStop(point string) error { return p.setSwitch("StopAt", point) }

// setSwitch changes one of the process's switches, which it reads at its start and at each SIGWINCH.
func (p *process) setSwitch(name string, value any) error {
	if p.switches == "" {
		return nil
	}
	p.switching.Lock()
	defer p.switching.Unlock()
	p.switched[name] = value
	err := os.WriteFile(p.switches+".new", []byte(show(p.switched)), 0o600)
	if err == nil {
		err = os.Rename(p.switches+".new", p.switches)
	}
	if pid := p.PID(); err == nil && pid != 0 {
		err = syscall.Kill(pid, syscall.SIGWINCH)
	}
	if errors.Is(err, syscall.ESRCH) {
		return nil
	}
	return err
}

func (p *process) stopsWithin(wait time.Duration) bool {
	for deadline := time.Now().Add(wait); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID())); strings.Contains(string(stat), ") T ") {
			return true
		}
	}
	return false
}
