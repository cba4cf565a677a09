package torture

// The scenarios in which disks lose something.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/torture/timeline"
	"example.com/catena/internal/cli/launch"
)

func powerLoss(*Options) []trial {
	var trials []trial
	for _, replicas := range []int{3, 2, 1} {
		script := func(r *rig) {
			r.blackout("power loss", false, func() {})
			r.blackout("power loss, torn writes", true, func() {})
			if replicas < 3 {
				return
			}
			chain := r.wholeChain()
			r.blackout("power loss, head and tail empty", true, func() {
				r.wipe(chain[0])
				r.wipe(chain[2])
			})
			chain = r.wholeChain()
			r.backUp(chain[0])
			r.backUp(chain[1])
			r.awaitWhole()
			r.rest()
			r.blackout("power loss, head and middle old", true, func() {
				r.rollBack(chain[0])
				r.rollBack(chain[1])
			})
		}
		trials = append(trials, trial{name: fmt.Sprint(replicas, "-replicas"), Settings: launch.Settings{Replicas: replicas}, volatile: true, script: script})
	}
	return append(trials, savesThroughPowerLosses())
}

// blackout cuts the power of every process, and times their return.
func (r *rig) blackout(label string, tear bool, meanwhile func()) {
	var restart timeline.Window
	r.during(label, func() {
		r.powerOff(tear, r.cluster.All()...)
		meanwhile()
		restart.From = r.line.Now()
		r.restore(r.cluster.All()...)
		r.writeToEveryShard()
		restart.To = r.line.Now()
	})
	r.within(label+", every shard takes writes", restart, 10*time.Second)
	r.awaitWhole()
	r.rest()
}

// writeToEveryShard uses a client of its own, which has no backlog of trades.
func (r *rig) writeToEveryShard() {
	client, err := catena.NewClient(r.cluster.Address(), &catena.Options{Network: r.network()})
	r.must(err)
	defer client.Close()
	r.patiently(func(ctx context.Context) error {
		var writes errgroup.Group
		for _, partition := range testcluster.PartitionsByShard("probe-", r.Shards) {
			writes.Go(func() error {
				_, err := client.Commit(ctx, catena.NewTxn(partition).WithID(catena.NamedID(time.Now().String())).Add("probes", 1))
				return err
			})
		}
		return writes.Wait()
	})
}

func disks(o *Options) []trial {
	small := launch.Settings{Nodes: 4, Shards: 2}
	return []trial{
		{name: "failing", Settings: small, memory: 256 * bytesize.MiB, script: failingDisks},
		{name: "large-block", Settings: launch.Settings{Nodes: 4, Shards: 8}, memory: 256 * bytesize.MiB, script: damagedLargeValues},
		{name: "rewound", Settings: launch.Settings{Nodes: 3, Shards: 1}, memory: 256 * bytesize.MiB, realms: 10, rate: sized(o, 5000.0, 1000), volatile: true, script: rewoundDisks},
	}
}

func failingDisks(r *rig) {
	// enough makes every database write tables, and so need space.
	const enough = 100 * bytesize.MiB
	step := func(label string, place int, steps func(*process)) {
		victim := r.wholeChain()[place]
		r.note(label, r.during(label, func() {
			steps(victim)
			r.restore(victim)
			r.compareReplicas()
		}))
	}
	step("the head's disk is full", 0, func(p *process) {
		r.set(func(s *fault.Switches) { s.DiskFull = true }, p)
		r.ballast(enough)
		r.awaitReplaced(p)
	})
	step("the tail's disk is broken", 2, func(p *process) {
		r.set(func(s *fault.Switches) { s.DiskBroken = true }, p)
		r.awaitReplaced(p)
	})
	step("bits flip in the head's databases", 0, func(p *process) { r.flipBits(p, shardsFolder, 1) })
	for _, folder := range []string{logFolder, shardsFolder} {
		step("the tail returns with flipped bits in "+folder, 2, func(p *process) {
			r.kill(p)
			r.flipBits(p, folder, 1)
		})
	}
}

// damagedLargeValues has a node's databases found damaged while their readers are at a large block that is damaged too.
func damagedLargeValues(r *rig) {
	const size = 2 * bytesize.MiB
	r.saveGames(size)
	// A comparison puts the values into tables.
	r.compareReplicas()
	victim, game := r.wholeChain()[2], savedGame(size)
	label := "bits flip in large values, and then in all databases"
	r.note(label, r.during(label, func() {
		r.flipBitAfter(victim, game[size/2:][:32])
		var reads errgroup.Group
		for _, partition := range testcluster.PartitionsByShard("saves-", r.Shards) {
			reads.Go(func() error {
				got, err := r.client.Get(r.ctx, partition, "game")
				if err == nil && !bytes.Equal(got.Bytes, game) {
					return fmt.Errorf("the game of %s has changed", partition)
				}
				return err
			})
		}
		r.sleep(time.Second)
		r.flipBits(victim, shardsFolder, 1)
		r.compareReplicas()
		r.must(reads.Wait())
		r.kill(victim)
		r.restore(victim)
		r.compareReplicas()
	}))
}

func rewoundDisks(r *rig) {
	node := r.wholeChain()[2]
	r.backUp(node)
	r.awaitWhole()
	r.ballast(pastTheLog)
	r.blackout("power loss after the log was trimmed", true, func() {})

	installed := len(r.logged(snapshotInstalled, node))
	r.during("a folder from before the trim", func() {
		r.rollBack(node)
		r.restore(node)
		r.until("a snapshot is installed", func() bool { return len(r.logged(snapshotInstalled, node)) > installed })
	})
	r.blackout("power loss after a snapshot", false, func() {})
	// Only the snapshot's copy is left to bring the others back.
	r.blackout("power loss, the others empty", false, func() {
		for _, p := range without(r.cluster.Nodes(), node) {
			r.wipe(p)
		}
	})
}

func lastDisk(o *Options) []trial {
	orders := [][3]int{{0, 2, 1}, {2, 0, 1}, {0, 1, 2}, {1, 0, 2}, {1, 2, 0}, {2, 1, 0}}
	base := trial{Settings: launch.Settings{Nodes: 3, Shards: 2}, realms: 20, rate: 1000}
	within, beyond := base, base
	within.name, within.script = "two-copies", func(r *rig) {
		for _, order := range orders {
			chain := r.wholeChain()
			r.during(fmt.Sprint("fail one by one, wipe the last, restart in the order ", order), func() {
				r.outage("kill the head", 200*time.Millisecond, r.kill, chain[0])
				r.kill(chain[1])
				r.wipe(chain[2])
				for _, place := range order {
					r.restore(chain[place])
					r.sleep(sized(o, 3*time.Second, 300*time.Millisecond))
				}
			})
		}
	}
	// With one copy left, its loss is more than the contract covers. The shard must stay down.
	beyond.MinCopies = 1
	beyond.name, beyond.script = "one-copy", func(r *rig) {
		chain := r.wholeChain()
		last := chain[2]
		r.outage("kill the head", 0, r.kill, chain[0])
		r.outage("kill the middle", 500*time.Millisecond, r.kill, chain[1])
		r.during("the last disk is missing", func() {
			r.kill(last)
			r.must(os.Rename(last.Dir, oldFolder(last)))
			r.restore(chain...)
			r.expectUnavailable(last)
		})
		r.rollBack(last)
	}
	return []trial{within, beyond}
}

// expectUnavailable checks that shard 0 serves nothing, and names the node whose disk it needs.
func (r *rig) expectUnavailable(needed *process) {
	status := r.awaitStatus("shard 0 is sealed and names "+needed.Name, func(s *admin.Status) bool {
		return s.Shards[0].Sealed && strings.Contains(s.Shards[0].Problem, needed.Name)
	})
	r.say("shard 0: %s", status.Shards[0].Problem)
	ctx, cancel := context.WithTimeout(r.ctx, sized(r.options, 40*time.Second, 3*time.Second))
	defer cancel()
	if _, err := r.client.Get(ctx, testcluster.PartitionsByShard("probe-", r.Shards)[0], "probes"); !errors.Is(err, catena.ErrRetryable) {
		r.violation(fmt.Errorf("a shard without its last copy answered a read: %w", err))
	}
}
