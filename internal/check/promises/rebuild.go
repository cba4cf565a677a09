package promises

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

// loseService empties every member's folder under running nodes.
func (n *nemesis) loseService() error {
	return steps(n.healed, n.send(syscall.SIGKILL, n.members...), wipe(n.members...), n.restart(100, n.members...),
		n.wait(2000), n.operator.serving("with the membership service lost"), n.operator.rebuild("", nil), n.healed)
}

// rollBackService puts all members' folders back to before a change of a chain.
func (n *nemesis) rollBackService() error {
	chain, err := n.chain()
	if err != nil {
		return err
	}
	return steps(n.keepCopies(n.members...), n.send(syscall.SIGKILL, chain[0]), n.operator.serving("with one node down"), n.restart(1, chain[0]), n.healed,
		n.send(syscall.SIGKILL, n.members...), rollBack(n.members...), n.restart(100, n.members...),
		n.wait(3000), n.operator.serving("with the membership service rolled back"), n.operator.rebuild("", nil), n.healed)
}

// loseServiceInRepair loses the service and the power while chains are leaving f nodes behind.
// Those come back and look complete, and two others, which may hold the later chains, come late.
func (n *nemesis) loseServiceInRepair() error {
	nodes := n.choose(n.nodes, nodeCount)
	behind, late := nodes[:tolerated], nodes[tolerated:][:1+n.random.IntN(tolerated)]
	return steps(n.healed, n.send(syscall.SIGKILL, behind...), n.wait([]int{500, 5000}[n.random.IntN(2)]),
		n.send(syscall.SIGKILL, n.everyone()...), wipe(n.members...), n.restart(100, without(n.everyone(), late)...),
		n.operator.rebuild("--stopped", late), n.wait(3000), n.restart(300, late...), n.healed, n.discardKept)
}

// loseServiceWithOldDisk brings a whole chain back as it once was. Its one member that knew of
// the later chain has an older folder, and the others that did come late.
func (n *nemesis) loseServiceWithOldDisk() error {
	chain, err := n.chain()
	if err != nil {
		return err
	}
	late := without(n.nodes, chain)
	return steps(n.keepCopies(chain[0]), n.send(syscall.SIGKILL, chain[1:]...), n.operator.serving("with f nodes down"), n.wait(5000),
		n.send(syscall.SIGKILL, n.everyone()...), wipe(n.members...), rollBack(chain[0]), n.restart(100, without(n.everyone(), late)...),
		n.operator.rebuild("--stopped", late), n.wait(3000), n.restart(300, late...), n.healed, n.discardKept)
}

// loseServiceAndDisks is the loss of hosts that had both members and nodes.
func (n *nemesis) loseServiceAndDisks() error {
	lost := n.victims()
	down := slices.Concat(n.members, lost)
	if n.random.IntN(2) == 0 {
		down = n.everyone()
	}
	return steps(n.healed, n.send(syscall.SIGKILL, down...), wipe(n.members...), wipe(lost...), n.restart(100, without(down, lost)...),
		n.operator.rebuild("--destroyed", lost), n.operator.serving("after a rebuild without up to f disks"), n.restart(300, lost...), n.healed)
}

// discardKept follows the manual for a head that failed with writes in flight, and keeps them after a
// rebuild. Its node would otherwise be no spare for that shard. The history shows any that was acknowledged.
func (n *nemesis) discardKept() error {
	for _, p := range n.nodes {
		keeps := func(s shardStatus) bool { return slices.Contains(s.KeptBy, p.Name) }
		if err := n.operator.attend(func(s shardStatus) bool { return !keeps(s) }, keeps, "discard", p.Name)(); err != nil {
			return err
		}
	}
	return n.healed()
}

// rebuild repeats the command of docs/operate/recovery.md until the nodes have reported and it
// is accepted. The flag says what became of the absent ones.
func (o *operator) rebuild(flag string, absent []*process) step {
	command := []string{"rebuild-membership", "--nodes", fmt.Sprint(nodeCount), "--timeout", "3s"}
	for _, p := range absent {
		command = append(command, flag, p.Name)
	}
	return func() error {
		for deadline := time.Now().Add(patience); ; time.Sleep(300 * time.Millisecond) {
			before := o.generation()
			output, err := o.tool(command...)
			// The command also fails if it was accepted, and shards still wait.
			if err == nil || o.generation() > before && before >= 0 {
				o.load.logf("%v: %s", command, strings.Join(strings.Fields(string(output)), " "))
				return nil
			}
			if time.Now().After(deadline) {
				return err
			}
		}
	}
}

// generation counts the rebuilds that the service knows of, by its map's version, or is -1.
func (o *operator) generation() int64 {
	s, err := o.status()
	if err != nil {
		return -1
	}
	return s.Version / 1e12
}
