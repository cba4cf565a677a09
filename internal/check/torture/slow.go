package torture

// The scenario in which a node stays up, but holds its chains back.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/torture/timeline"
	"example.com/catena/internal/cli/bench"
	"example.com/catena/internal/cli/launch"
)

const (
	// headRate is Kestrel's peak for each node, in trades a second as a head.
	headRate = 3333
	// hiddenAfter is how long a slow node may show in the waits.
	hiddenAfter = 2 * time.Second
	// observed is how long a cluster must have run for its time-outs to follow its waits.
	observed = 30 * time.Second
)

func slow(o *Options) []trial {
	kestrel := func(name string, script func(*rig)) trial {
		nodes := sized(o, 8, 5)
		return trial{
			name: name, kestrel: true, Settings: launch.Settings{Nodes: nodes, Racks: 4, Shards: sized(o, 40, 10)},
			memory: sized(o, 512*bytesize.MiB, 128*bytesize.MiB), realms: sized(o, 200, 40), players: sized(o, 100, 20),
			rate: sized(o, float64(nodes*headRate), shortRate),
			script: func(r *rig) {
				r.sleep(sized(o, observed, 0))
				r.calm.From, r.calm.To = max(r.calm.From, r.line.Now()-5*time.Second), r.line.Now()
				r.sleep(2 * timeline.Tick)
				script(r)
			},
		}
	}
	if o.Short {
		return []trial{kestrel("short", func(r *rig) {
			r.slowDown(0, slowSyncs(150*time.Millisecond))
			r.slowDown(1, slowPackets(150*time.Millisecond))
			r.sharedTrouble(lossEverywhere(0.01), time.Second)
		})}
	}
	delays := func(kind func(time.Duration) ailment) func(*rig) {
		return func(r *rig) {
			for i, d := range []time.Duration{20, 50, 150} {
				r.slowDown(i, kind(d*time.Millisecond))
			}
		}
	}
	nearPeak := func(name string, a ailment) trial {
		t := kestrel(name, func(r *rig) { r.sharedTrouble(a, o.Duration) })
		t.rate, t.ofPeak = 0, 0.8
		return t
	}
	return []trial{
		kestrel("syncs", delays(slowSyncs)),
		kestrel("reads", delays(slowReads)),
		kestrel("packets", delays(slowPackets)),
		kestrel("loss-and-cpu", func(r *rig) {
			r.slowDown(0, packetLoss)
			r.slowDown(1, starvation)
		}),
		kestrel("link", slowLink),
		kestrel("failures", failOneNode),
		kestrel("common-causes", func(r *rig) {
			for _, a := range []ailment{lossEverywhere(0.01), hotShard, slowSyncs(50 * time.Millisecond), slowPackets(20 * time.Millisecond)} {
				r.sharedTrouble(a, 20*time.Second)
			}
		}),
		nearPeak("calm", ailment{label: "no fault", last: func(r *rig, d time.Duration, _ ...*process) { r.sleep(d) }}),
		nearPeak("calm-with-loss", lossEverywhere(0.001)),
	}
}

// ailment is a way to be slow.
type ailment struct {
	label string
	// cause is a word that the status must have in the node's problem.
	cause string
	// last has the nodes suffer for d. It may leave switches set.
	last func(r *rig, d time.Duration, nodes ...*process)
}

func bySwitch(label, cause string, change func(*fault.Switches)) ailment {
	return ailment{label, cause, func(r *rig, d time.Duration, nodes ...*process) {
		r.set(change, nodes...)
		r.sleep(d)
	}}
}

func slowSyncs(d time.Duration) ailment {
	return bySwitch(fmt.Sprintf("syncs %v slow", d), "syncs", func(s *fault.Switches) { s.SyncDelay = d })
}

func slowReads(d time.Duration) ailment {
	return bySwitch(fmt.Sprintf("reads %v slow", d), "reads", func(s *fault.Switches) { s.ReadDelay = d })
}

func slowPackets(d time.Duration) ailment {
	return bySwitch(fmt.Sprintf("packets %v slow", d), "round trips", func(s *fault.Switches) { s.NetDelay = d })
}

func losing(share float64, from fault.Peers) func(*fault.Switches) {
	return func(s *fault.Switches) { s.Loss, s.LossPeers = share, from }
}

func lossEverywhere(share float64) ailment {
	return ailment{label: fmt.Sprintf("%v%% of all packets lost", 100*share), last: func(r *rig, d time.Duration, _ ...*process) {
		r.set(losing(share, fault.Peers{fault.Everyone}), r.cluster.All()...)
		r.sleep(d)
	}}
}

var packetLoss = ailment{"2% of packets lost", "packets", func(r *rig, d time.Duration, nodes ...*process) {
	r.set(losing(0.02, peers(nodes...)), without(r.cluster.All(), nodes...)...)
	r.set(losing(0.02, fault.Peers{fault.Everyone}), nodes...)
	r.sleep(d)
}}

// starvation does what a throttled container or a crowded host does.
var starvation = ailment{"stopped for 40 ms in every 50", "CPU", func(r *rig, d time.Duration, nodes ...*process) {
	for end := time.Now().Add(d); time.Now().Before(end) && sleep.For(r.ctx, 10*time.Millisecond); {
		r.freeze(nodes...)
		time.Sleep(40 * time.Millisecond)
		for _, p := range nodes {
			p.Resume()
		}
	}
}}

var hotShard = ailment{label: "one shard is offered all that it takes", last: func(r *rig, d time.Duration, _ ...*process) {
	workload := bench.Reference()
	workload.Realms = 1
	hot, err := bench.New(bench.Config{Workload: workload, Clients: r.load.senders})
	r.must(err)
	r.must(hot.Load(r.ctx))
	hot.Run(r.ctx, bench.Phase{Duration: d})
}}

// slowDown has one node suffer, and then get well.
func (r *rig) slowDown(node int, a ailment) {
	victim, length := r.cluster.Nodes()[node], sized(r.options, 8*time.Second, 3*time.Second)
	r.load.singleOut(r.status(), victim)
	seen := make(chan *admin.Status, 1)
	look := time.AfterFunc(length-time.Second/2, func() {
		status, _ := r.cluster.Status(r.ctx) // none counts as one that names nobody
		seen <- status
	})
	defer look.Stop()
	w := r.during(victim.Name+": "+a.label, func() { a.last(r, length, victim) })
	status := <-seen
	r.note(a.label, w)
	r.recovers(a.label, w)
	r.undisturbed(a.label+", other chains", w)
	r.target(a.label+", status names the node and the cause, and no other node", func() (string, bool) {
		if status == nil {
			return "no status", false
		}
		named := slices.DeleteFunc(slices.Clone(status.Nodes), func(n admin.Node) bool { return n.State != "slow" })
		if len(named) != 1 {
			return fmt.Sprintf("%d nodes are slow", len(named)), false
		}
		return fmt.Sprintf("%s: %s", named[0].Name, named[0].Problem), named[0].Name == nodeName(victim) && strings.Contains(named[0].Problem, a.cause)
	})
	r.within(a.label+", whole again", r.comeBack(r.cluster.All()...), 30*time.Second)
	r.rest()
}

// slowLink delays the packets between the head and the middle of one chain, and no others.
func slowLink(r *rig) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond} {
		ends, label := r.wholeChain()[:2], fmt.Sprintf("one link %v slow", delay)
		var status *admin.Status
		var epochs int
		w := r.during(label, func() {
			r.set(func(s *fault.Switches) { s.NetDelay, s.DelayPeers = delay, peers(ends[1]) }, ends[0])
			r.sleep(2 * hiddenAfter)
			epochs = r.epochs()
			r.sleep(6 * hiddenAfter)
			status, epochs = r.status(), r.epochs()-epochs
		})
		r.note(label, w)
		r.recovers(label, w)
		r.none("chain reconfigured again while "+label, epochs)
		r.target(label+", status names both ends, and no other node", func() (string, bool) {
			named := slices.DeleteFunc(slices.Clone(status.Nodes), func(n admin.Node) bool { return n.Problem == "" })
			isEnd := func(n admin.Node) bool { return n.Name == nodeName(ends[0]) || n.Name == nodeName(ends[1]) }
			if len(named) != 2 {
				return fmt.Sprintf("%d nodes have a problem", len(named)), false
			}
			return fmt.Sprintf("%s: %s", named[0].Name, named[0].Problem), isEnd(named[0]) && isEnd(named[1])
		})
		r.within(label+", whole again", r.comeBack(ends...), 30*time.Second)
		r.rest()
	}
}

// recovers is the target that a lasting fault soon ceases to show.
func (r *rig) recovers(what string, w timeline.Window) {
	r.target(fmt.Sprintf("%s, p99 within twice the calm one after %v", what, hiddenAfter), func() (string, bool) {
		calm, after := r.line.Sum(r.calm), r.line.Sum(timeline.Window{From: w.From + timeline.Tick + hiddenAfter, To: w.To - timeline.Tick})
		back := w.From
		for back < w.To && r.line.Sum(timeline.Window{From: back, To: w.To - timeline.Tick}).P99 > 2*calm.P99 {
			back += timeline.Tick
		}
		return fmt.Sprintf("%s against %s, and within it from %.1f s on", millis(after.P99), millis(calm.P99), (back - w.From).Seconds()),
			after.P99 <= 2*calm.P99 && after.Count > 0 && after.Failed == 0
	})
}

// sharedTrouble has all nodes suffer alike, for which none is to blame.
func (r *rig) sharedTrouble(a ailment, d time.Duration) {
	repairs, epochs := r.repairs(), r.epochs()
	r.note("all nodes: "+a.label, r.during("all nodes: "+a.label, func() { a.last(r, d, r.cluster.Nodes()...) }))
	r.comeBack(r.cluster.All()...)
	r.rest()
	r.none("chain reconfigured with "+a.label, r.epochs()-epochs)
	r.none("chain repaired with "+a.label, r.repairs()-repairs)
}

// failOneNode has the faults of crash and disk-stall, with the targets for Kestrel's load.
func failOneNode(r *rig) {
	stall := func(nodes ...*process) { r.set(func(s *fault.Switches) { s.StallDisk = true }, nodes...) }
	for i, way := range []struct {
		label string
		begin func(...*process)
		limit time.Duration
	}{
		{"freeze", r.freeze, 150 * time.Millisecond}, {"unplug", r.unplug, 150 * time.Millisecond},
		{"stall the disk of", stall, 150 * time.Millisecond}, {"kill", r.kill, 100 * time.Millisecond},
	} {
		victim := r.cluster.Nodes()[i]
		label := way.label + " a node"
		r.load.singleOut(r.status(), victim)
		w := r.outage(label, 3*time.Second, way.begin, victim)
		r.longestWait(label, w, way.limit)
		r.undisturbed(label+", other chains", w)
		r.note("its return", r.comeBack(victim))
		r.rest()
	}
}
