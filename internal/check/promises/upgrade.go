package promises

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// upgrade goes to the new program, half way back, forward again and through `catena upgrade`.
// At each step, nodes and the membership leader are killed.
func (n *nemesis) upgrade() error {
	older := n.load.options.From
	if older == "" {
		return nil
	}
	half := slices.Concat(n.choose(n.nodes, nodeCount/2+1), n.choose(n.members, len(n.members)/2+1))
	return steps(n.replacePrograms(n.binary, n.everyone()), n.replacePrograms(older, half), n.blackout, n.healed,
		n.replacePrograms(n.binary, half), n.raiseLevel, n.healed)
}

func (n *nemesis) replacePrograms(program string, processes []*process) step {
	return func() error {
		for _, p := range n.choose(processes, len(processes)) {
			replace := func() error {
				n.load.logf("%v will run %s", p, program)
				p.Args[0] = program
				return nil
			}
			stop := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[n.random.IntN(2)]
			down := append(n.victims(), n.operator.leader())
			if err := steps(n.send(stop, p), replace, n.restart(600, p), n.send(syscall.SIGKILL, down...), n.wait(1200), n.restart(200, down...), n.healed); err != nil {
				return err
			}
		}
		return nil
	}
}

// raiseLevel kills between the pin and the change that puts the level in force.
// A paused node cannot store the pin, which leaves time for that.
func (n *nemesis) raiseLevel() error {
	leader := n.operator.leader()
	down := append(n.victims(), leader)
	ended := make(chan error, 1)
	down[0].Pause()
	go func() {
		output, err := n.tool("upgrade", "--for", (patience - 10*time.Second).String())
		n.load.logf("upgrade: %q", output)
		ended <- err
	}()
	for len(ended) == 0 {
		if s, err := n.load.statusAt(n.ctx, leader.Address); err == nil && s.Upgrade.Pinned {
			n.load.logf("the level is pinned, and not in force")
			break
		}
		time.Sleep(2 * time.Millisecond)
	}
	err := steps(n.send(syscall.SIGKILL, down...), n.wait(1200), n.restart(200, down...))
	if failure := <-ended; err == nil && failure != nil {
		err = fmt.Errorf("the upgrade did not outlast the kills: %w", failure)
	}
	return err
}
