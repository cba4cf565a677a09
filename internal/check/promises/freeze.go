package promises

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
)

// addFreezes deals some of the episodes once more, each in a frozen cluster.
func (n *nemesis) addFreezes(episodes []step) []step {
	count := (len(episodes)*n.load.options.Freezes + 99) / 100
	for i, order := 0, n.random.Perm(len(episodes)); i < count; i++ {
		episodes = append(episodes, n.whileFrozen(episodes[order[i%len(order)]]))
	}
	for range (count + 3) / 4 {
		episodes = append(episodes, n.whileFrozen(n.thawLate))
	}
	return episodes
}

// whileFrozen runs an episode between a freeze and a thaw, either of which may meet a crash.
func (n *nemesis) whileFrozen(episode step) step {
	return func() error {
		return steps(n.amidCrash(n.operator.insistOn(freezeCall)), n.operator.serving("as soon as it is frozen"), episode,
			n.operator.serving("after faults in a freeze"), n.amidCrash(n.operator.insistOn(thawCall)))
	}
}

// thawLate interrupts a thaw on its way to paused nodes, where it must not undo the next freeze.
func (n *nemesis) thawLate() error {
	paused := n.victims()
	if err := steps(n.healed, n.send(syscall.SIGSTOP, paused...)); err != nil {
		return err
	}
	_ = n.operator.attempt(thawCall, time.Duration(100+n.random.IntN(900))*time.Millisecond) // the history has its outcome
	resume, freeze := n.send(syscall.SIGCONT, paused...), n.operator.insistOn(freezeCall)
	if n.random.IntN(2) == 0 {
		return steps(resume, freeze, n.wait(1500))
	}
	return steps(freeze, resume, n.wait(1500))
}

// amidCrash runs a command, and half of the time kills nodes as it begins.
func (n *nemesis) amidCrash(command step) step {
	return func() error {
		if n.random.IntN(2) == 0 {
			return command()
		}
		var group errgroup.Group
		group.Go(command)
		err := steps(n.wait(60), n.crash)
		return errors.Join(err, group.Wait())
	}
}

// insistOn repeats a freeze or a thaw until it succeeds.
func (o *operator) insistOn(kind string, flags ...string) step {
	return func() error {
		for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
			if err := o.attempt(kind, patience, flags...); err == nil || time.Now().After(deadline) {
				o.frozen = kind == freezeCall
				return err
			}
		}
	}
}

// attempt runs a freeze or a thaw once, and records it.
func (o *operator) attempt(kind string, limit time.Duration, flags ...string) error {
	c := &call{Kind: kind, Via: "command", Start: o.load.now(), Reply: reply{Outcome: applied}}
	_, err := o.toolWithin(limit, append([]string{kind}, flags...)...)
	if err != nil {
		c.Reply = reply{Outcome: unknown, Message: err.Error()}
	}
	o.load.finish(c)
	o.load.logf("%s: %s %.200q", kind, c.Reply.Outcome, c.Reply.Message)
	return err
}

// demandCeded tries a thaw, after which no shard may answer a read.
func (o *operator) demandCeded() error {
	if _, err := o.toolWithin(patience, thawCall); err == nil {
		return errors.New("a thaw has opened a cluster whose standby is promoted")
	}
	for i := range 8 * shards {
		client := o.load.clients[i%len(o.load.clients)].client
		if _, err := client.Get(o.ctx, fmt.Sprint(o.load.prefix, "probe-", i), "n"); err == nil {
			return errors.New("a cluster whose standby is promoted has answered a read")
		}
	}
	return nil
}

// probeFrozen demands that every shard answers a read, and tells a write that it is frozen.
func (l *workload) probeFrozen() error {
	return l.probeShards(func(result catena.Result, err error) error {
		if got := replyOf(result, err); got.Reason != frozen {
			return fmt.Errorf("a write to a frozen cluster ended with %+v", got)
		}
		return nil
	})
}
