package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// A nemesis injects one episode of faults after another. Each ends with all processes running.
// No episode damages more than f disks, and those that damage any start and end with whole chains.
type nemesis struct {
	*cluster
	ctx      context.Context
	load     *workload
	random   *rand.Rand
	operator *operator
}

func newNemesis(ctx context.Context, c *cluster, load *workload, random *rand.Rand) *nemesis {
	return &nemesis{cluster: c, ctx: ctx, load: load, random: random, operator: &operator{cluster: c, ctx: ctx, load: load}}
}

// deck returns the episodes that the options ask for.
func (n *nemesis) deck() []step {
	if n.load.options.Disk > 0 {
		return []step{n.fillWithData, n.fillWithData, n.clutterOne, n.clutterAll, n.starve}
	}
	if n.load.options.Steps {
		return n.stepFaults()
	}
	if n.load.options.Power {
		return []step{n.cutPower}
	}
	if n.load.options.Crashes {
		return []step{n.crash, n.crash, n.flap, n.crashMost, n.blackout, n.blackout, n.blackoutTwice, n.longAbsence}
	}
	folders := []step{n.harmFiles, n.harmFiles, n.blackoutWithHarm, n.blackoutWithHarm,
		n.loseService, n.rollBackService, n.loseServiceInRepair, n.loseServiceWithOldDisk, n.loseServiceAndDisks}
	if n.load.options.Folders {
		return slices.Concat(folders, folders, []step{n.blackoutWithLateNode})
	}
	episodes := []func() error{
		n.crash, n.crash, n.terminate, n.pause, n.pause, n.flap, n.longAbsence, n.crashMost,
		n.loseLeader, n.loseQuorum, n.damageMember, n.damageNodes, n.damageNodes,
		n.blackout, n.blackoutWithDamage, n.blackoutWithDamage, n.drain,
		n.damageInTurn, n.blackoutTwice, n.blackoutWithAbsence, n.blackoutWithLateNode, n.leaveOne,
		n.damageBesideStandIns, n.damageBesideStandIns, n.destroy, n.destroyInBlackout,
	}
	if n.network != nil {
		episodes = append(episodes, n.isolate, n.split, n.isolateAndCrash, n.fray)
	}
	return append(episodes, folders...)
}

// run deals the episodes like a deck of cards, until the time is up.
func (n *nemesis) run(until time.Time) error {
	episodes := n.deck()
	if n.load.options.ThreeRacks && n.load.options.Disk == 0 {
		episodes = append(episodes, slices.Repeat([]step{n.leaveOneRack}, 1+len(episodes)/4)...)
	}
	if n.load.options.Mixed {
		episodes = append(episodes, slices.Repeat([]step{n.isolate, n.flapRack}, 1+len(episodes)/8)...)
		// A short run may not get to any of those.
		if err := steps(n.isolateOne, n.flapRack, n.crash); err != nil {
			return err
		}
	}
	if n.load.options.Disk == 0 && n.load.options.Freezes > 0 {
		episodes = n.addFreezes(episodes)
		// A short run may not get to any of those.
		if err := steps(n.wait(1500), n.whileFrozen(n.blackout)); err != nil {
			return err
		}
	}
	for {
		for _, i := range n.random.Perm(len(episodes)) {
			if n.ctx.Err() != nil || !n.load.goesOn(until) {
				return n.ctx.Err()
			}
			n.sleep(1500)
			n.lull()
			if err := steps(episodes[i], n.crashed); err != nil {
				return err
			}
		}
	}
}

// lull lets the links between nodes fall idle, and keeps them so while the next episode begins.
func (n *nemesis) lull() {
	if length := n.load.options.Lull; length > 0 {
		overlap := time.Duration(500+n.random.IntN(1500)) * time.Millisecond
		n.load.lullEnd.Store(n.load.now() + int64(length+overlap))
		time.Sleep(length)
	}
}

// sleep waits for a random time of up to so many milliseconds.
func (n *nemesis) sleep(most int) { time.Sleep(time.Duration(n.random.IntN(most)) * time.Millisecond) }

func (n *nemesis) choose(from []*process, count int) []*process {
	chosen := slices.Clone(from)
	n.random.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	return chosen[:count]
}

// victims draws between one and f nodes.
func (n *nemesis) victims() []*process {
	chosen := n.choose(n.nodes, 1+n.random.IntN(tolerated))
	n.load.suspect.Store(&chosen[0].Address)
	return chosen
}

// A step is part of an episode.
type step = func() error

func steps(all ...step) error {
	for _, s := range all {
		if err := s(); err != nil {
			return err
		}
	}
	return nil
}

// background starts run. stop ends its context, and waits for its result.
func background(ctx context.Context, run func(context.Context) error) (stop step) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() { ended <- run(ctx) }()
	return func() error {
		cancel()
		return <-ended
	}
}

func (n *nemesis) healed() error { return n.awaitWhole(n.ctx) }

func (n *nemesis) wait(most int) step { return func() error { n.sleep(most); return nil } }

func (n *nemesis) send(signal syscall.Signal, to ...*process) step {
	return func() error {
		n.load.logf("%v: %v", signal, to)
		switch signal {
		case syscall.SIGSTOP:
			each(to, (*process).Pause)
			each(to, (*process).noteHalt)
		case syscall.SIGCONT:
			each(to, (*process).Resume)
		case syscall.SIGTERM:
			return terminate(to...)
		default:
			kill(to...)
		}
		return nil
	}
}

// restart starts the processes in any order, with gaps of up to so many milliseconds.
func (n *nemesis) restart(gap int, processes ...*process) step {
	return func() error {
		for _, p := range n.choose(processes, len(processes)) {
			if err := n.start(p); err != nil {
				return err
			}
			n.sleep(gap)
		}
		n.load.logf("started: %v", processes)
		return nil
	}
}

func (n *nemesis) outage(signal syscall.Signal, down ...*process) error {
	return steps(n.send(signal, down...), n.wait(2000), n.restart(300, down...))
}

func (n *nemesis) crash() error     { return n.outage(syscall.SIGKILL, n.victims()...) }
func (n *nemesis) terminate() error { return n.outage(syscall.SIGTERM, n.victims()...) }
func (n *nemesis) blackout() error  { return n.outage(syscall.SIGKILL, n.everyone()...) }

// crashMost stops more than f nodes, but keeps their disks.
func (n *nemesis) crashMost() error {
	return n.outage(syscall.SIGKILL, n.choose(n.nodes, tolerated+1+n.random.IntN(2))...)
}

func (n *nemesis) pause() error {
	paused := n.victims()
	return steps(n.send(syscall.SIGSTOP, paused...), n.wait(2500), n.send(syscall.SIGCONT, paused...))
}

// flap crashes nodes in the middle of the repairs that the last crash began.
func (n *nemesis) flap() error {
	for range 6 {
		down := n.victims()
		if err := steps(n.send(syscall.SIGKILL, down...), n.wait(400), n.restart(1, down...), n.wait(400)); err != nil {
			return err
		}
	}
	return nil
}

// longAbsence keeps f nodes away for longer than the stand-ins' grace.
func (n *nemesis) longAbsence() error {
	down := n.choose(n.nodes, tolerated)
	return steps(n.healed, n.send(syscall.SIGKILL, down...), n.operator.serving("with f nodes down"),
		func() error { time.Sleep(4 * time.Second); return nil }, n.restart(300, down...))
}

// loseLeader takes the membership leader away just as it has a repair to make.
func (n *nemesis) loseLeader() error {
	leader := n.operator.leader()
	away, back := n.send(syscall.SIGKILL, leader), n.restart(1, leader)
	if n.random.IntN(2) == 0 {
		away, back = n.send(syscall.SIGSTOP, leader), n.send(syscall.SIGCONT, leader)
	}
	down := n.victims()
	return steps(n.send(syscall.SIGKILL, down...), n.wait(400), away, n.wait(2500), n.restart(300, down...), back)
}

func (n *nemesis) loseQuorum() error {
	down := n.choose(n.members, 2+n.random.IntN(2))
	return steps(n.healed, n.send(syscall.SIGKILL, down...), n.wait(3000), n.operator.serving("without a membership quorum"),
		n.crash, n.wait(1000), n.restart(300, down...))
}

func (n *nemesis) drain() error {
	name := n.choose(n.nodes, 1)[0].Name
	command := func(verb string) step {
		return func() error {
			n.load.logf("%s: %s", verb, name)
			_, err := n.tool(verb, name)
			return err
		}
	}
	return steps(n.healed, command("drain"), n.wait(1500), n.crash, n.healed, command("undrain"))
}

func (n *nemesis) damageNodes() error { return n.damage(n.victims(), nil) }

func (n *nemesis) damageMember() error { return n.damage(n.choose(n.members, 1), n.victims()) }

func (n *nemesis) blackoutWithDamage() error {
	hurt := n.victims()
	return n.damage(hurt, without(n.everyone(), hurt))
}

// damage kills the hurt and the others together, and restarts the hurt on empty or old folders.
func (n *nemesis) damage(hurt, others []*process) error {
	down := slices.Concat(hurt, others)
	return steps(n.prepare(hurt...), n.send(syscall.SIGKILL, down...), rollBack(hurt...),
		n.wait(1000), n.restart(400, down...), n.healed)
}

// damageInTurn takes a second disk while the first is away or being rebuilt.
func (n *nemesis) damageInTurn() error {
	hurt := n.choose(n.nodes, tolerated)
	all := []step{n.prepare(hurt...)}
	for _, p := range hurt {
		all = append(all, n.send(syscall.SIGKILL, p), rollBack(p), n.wait(800), n.restart(400, p))
	}
	return steps(append(all, n.healed)...)
}

// damageBesideStandIns takes f disks of a chain while its other member is away. The old
// writes are then only on the absent node, and the new ones only on a stand-in.
func (n *nemesis) damageBesideStandIns() error {
	chain, err := n.chain()
	if err != nil {
		return err
	}
	away, hurt := chain[0], chain[1:]
	down := hurt
	if n.random.IntN(2) == 0 {
		down = without(n.nodes, chain[:1])
	}
	return steps(n.prepare(hurt...), n.send(syscall.SIGKILL, away), n.operator.serving("with one node down"), n.wait(2000),
		n.send(syscall.SIGKILL, down...), rollBack(hurt...), n.restart(400, append(slices.Clone(down), away)...), n.healed)
}

// chain returns the f+1 members of a random shard, in any order.
func (n *nemesis) chain() ([]*process, error) {
	shard := n.random.IntN(shards)
	for {
		if err := n.healed(); err != nil {
			return nil, err
		}
		s, err := n.status()
		if err != nil || !n.whole(s) {
			continue
		}
		var members []*process
		for _, m := range s.Shards[shard].Members {
			members = append(members, n.nodes[slices.IndexFunc(n.nodes, func(p *process) bool { return p.Name == m.Node })])
		}
		return n.choose(members, tolerated+1), nil
	}
}

// destroy follows the manual for nodes that have died: declare, remove, and start them afresh.
func (n *nemesis) destroy() error {
	lost := n.victims()
	return steps(n.healed, n.send(syscall.SIGKILL, lost...), wipe(lost...), n.operator.order("destroyed", lost...),
		n.operator.serving("with disks declared destroyed"), n.operator.order("remove", lost...), n.restart(300, lost...), n.healed)
}

// destroyInBlackout demands a recovery from one disk of a chain, once the others are declared lost.
func (n *nemesis) destroyInBlackout() error {
	lost := n.choose(n.nodes, tolerated)
	return steps(n.healed, n.send(syscall.SIGKILL, n.everyone()...), wipe(lost...),
		n.restart(100, without(n.everyone(), lost)...), n.wait(2000), n.operator.order("destroyed", lost...),
		n.operator.serving("after a blackout, with f disks declared destroyed"), n.restart(300, lost...), n.healed)
}

func wipe(lost ...*process) step {
	return func() error {
		for _, p := range lost {
			if err := os.RemoveAll(p.Dir); err != nil {
				return err
			}
		}
		return nil
	}
}

// blackoutTwice interrupts the recovery from a blackout that cost a disk.
func (n *nemesis) blackoutTwice() error {
	hurt, all := n.choose(n.nodes, 1), n.everyone()
	return steps(n.prepare(hurt...), n.send(syscall.SIGKILL, all...), rollBack(hurt...), n.restart(1, all...), n.wait(1800),
		n.send(syscall.SIGKILL, all...), n.restart(100, all...), n.healed)
}

// blackoutWithAbsence demands a recovery although one node does not come back, once the
// operator has said to go on without it. No disk is old, so nothing may be lost.
func (n *nemesis) blackoutWithAbsence() error {
	nodes := n.choose(n.nodes, nodeCount)
	away := nodes[0].Name
	goOn := n.operator.attend(func(s shardStatus) bool { return s.Available },
		func(s shardStatus) bool { return slices.Contains(s.RecoversWithout, away) }, "recover", "--without", away)
	// The node may have logged writes that were in flight when the power went.
	discard := n.operator.attend(func(s shardStatus) bool { return s.Problem == "" },
		func(s shardStatus) bool { return slices.Contains(s.KeptBy, away) }, "discard", away)
	return steps(n.healed, n.send(syscall.SIGKILL, n.everyone()...), n.restart(100, slices.Concat(n.members, nodes[1:])...),
		n.operator.awaitDown(nodes[0]), goOn, n.operator.serving("after a blackout, with one node away"), n.wait(1000), n.restart(1, nodes[0]), discard, n.healed)
}

// blackoutWithLateNode brings f members of a chain back from old folders, well before the one that has the newest writes.
func (n *nemesis) blackoutWithLateNode() error {
	chain, err := n.chain()
	if err != nil {
		return err
	}
	late, hurt := chain[:1], chain[1:]
	absence := func() error { time.Sleep(n.load.options.Late); return nil }
	return steps(n.prepare(hurt...), n.send(syscall.SIGKILL, n.everyone()...), rollBack(hurt...),
		n.restart(100, without(n.everyone(), late)...), absence, n.wait(12000), n.restart(1, late...), n.healed)
}

// leaveOne demands that nothing is acknowledged with fewer than --min-copies nodes.
func (n *nemesis) leaveOne() error {
	down := n.choose(n.nodes, nodeCount-1)
	return steps(n.send(syscall.SIGKILL, down[:2]...), n.wait(1000), n.send(syscall.SIGKILL, down[2:]...),
		n.operator.noWrites("with one node alive"), n.restart(300, down...))
}

// largeRack draws one of the two racks of three that have two nodes.
func (n *nemesis) largeRack() []*process {
	first := n.random.IntN(2)
	return []*process{n.nodes[first], n.nodes[first+3]}
}

// leaveOneRack demands that the two nodes of a rack acknowledge nothing by themselves, although they
// are --min-copies. Then one node of a second rack must be enough, or the lone rack loses its disks.
func (n *nemesis) leaveOneRack() error {
	lone := n.largeRack()
	down := n.choose(without(n.nodes, lone), nodeCount-len(lone))
	begin := []step{n.healed, n.send(syscall.SIGKILL, down[:2]...), n.operator.serving("with f nodes down"), n.wait(2000),
		n.send(syscall.SIGKILL, down[2]), n.operator.noWrites("with one rack of three alive")}
	if n.random.IntN(2) == 0 {
		return steps(append(begin, n.restart(1, down[0]), n.operator.serving("with one node of a second rack"), n.restart(300, down[1:]...))...)
	}
	return steps(append(begin, n.send(syscall.SIGKILL, lone...), wipe(lone...), n.restart(300, n.nodes...), n.healed)...)
}

// prepare lets the processes' folders move on from old ones, and ends with whole chains.
func (n *nemesis) prepare(hurt ...*process) step {
	return func() error {
		return steps(n.healed, func() error { return n.keepOldFolders(hurt) }, n.wait(2500), n.healed)
	}
}

func rollBack(hurt ...*process) step {
	return func() error {
		for _, p := range hurt {
			if err := errors.Join(os.RemoveAll(p.Dir), os.Rename(p.Dir+".old", p.Dir)); err != nil {
				return err
			}
		}
		return nil
	}
}

// keepOldFolders makes the folder that each process will go back to. It is empty, or a copy.
func (n *nemesis) keepOldFolders(processes []*process) error {
	for _, p := range processes {
		var err error
		if n.random.IntN(3) == 0 {
			n.load.logf("will be wiped: %v", p)
			err = os.Mkdir(p.Dir+".old", 0o755)
		} else {
			err = n.keepCopies(p)()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepCopies copies each folder while its process is paused, as a disk's snapshot would.
func (n *nemesis) keepCopies(processes ...*process) step {
	return func() (err error) {
		for _, p := range processes {
			n.load.logf("copied as it is now: %v", p)
			p.Pause()
			time.Sleep(30 * time.Millisecond) // for system calls in progress
			err = errors.Join(err, os.CopyFS(p.Dir+".old", os.DirFS(p.Dir)))
			p.Resume()
		}
		return err
	}
}
