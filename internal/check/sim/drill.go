package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/mesh"
	server "example.com/catena/internal/replication/replica"
)

// The drill's cluster, load and script.
const (
	nodesPerMachine = 3
	drillRacks      = 4
	// A shard's client makes a write about every writeGap, and repeats it every retryGap until it commits.
	writeGap = 500 * ms
	retryGap = 20 * ms
	// Machines stay away for awayFor, and a step ends restFor after every chain is whole.
	awayFor = 19 * time.Second
	restFor = 5 * time.Second
)

// DrillOptions choose a drill.
type DrillOptions struct {
	Seed          uint64
	Nodes, Shards int
	// PacketRate, unless zero, is how many packets the leader's machine handles in a second.
	PacketRate int
	// LeaderDiesAfter counts from the moment that a rack vanishes for the second time.
	LeaderDiesAfter time.Duration
}

// Step is what one step of a drill cost. All times are virtual.
type Step struct {
	Name   string
	Length time.Duration
	// Waits has, sorted, the longest wait for a commit of each shard that lost a
	// member or got a new epoch. Stranded counts those left out because they lost every member.
	Waits    []time.Duration
	Stranded int
	// Target bounds the waits, unless it is zero.
	Target         time.Duration
	Epochs         int
	Received, Sent Traffic
	// LongestQueue is the longest that a packet waited at the leader.
	LongestQueue time.Duration
	// Whole is how long it took until every chain was whole. It is zero while machines are away.
	Whole time.Duration
}

// Wait returns the wait that this percentage of the shards did not exceed.
func (s *Step) Wait(percent int) time.Duration {
	if len(s.Waits) == 0 {
		return 0
	}
	return s.Waits[(len(s.Waits)*percent+99)/100-1]
}

// Traffic counts the leader's messages in one direction.
type Traffic struct{ Total, Busiest100ms int }

func countTraffic(times []time.Duration) Traffic {
	t, first := Traffic{Total: len(times)}, 0
	for i, at := range times {
		for at-times[first] >= 100*ms {
			first++
		}
		t.Busiest100ms = max(t.Busiest100ms, i-first+1)
	}
	return t
}

// drill is a timed world, with the record of the step under way.
type drill struct {
	*world
	writers []writer
	done    func(Step)

	report         Step
	received, sent []time.Duration
}

// writer is a shard's client. It knows each new head at once.
type writer struct {
	// pending is the write that has waited since then, or zero.
	pending            requestID
	since, longest     time.Duration
	affected, stranded bool
}

// Drill takes a cluster with the server's defaults through a cold start and the
// loss and return of many machines, and calls done after each step. It returns
// the first broken rule. A missed target is none.
func Drill(o DrillOptions, done func(Step)) error {
	d, err := newDrill(o, done)
	if err != nil {
		return err
	}
	return d.attempt(func() { d.play(o.LeaderDiesAfter) })
}

func newDrill(o DrillOptions, done func(Step)) (*drill, error) {
	if least := drillRacks * nodesPerMachine; o.Nodes < least || o.Shards < 1 {
		return nil, fmt.Errorf("a drill needs at least %d nodes and a shard", least)
	}
	if o.LeaderDiesAfter < 0 || o.LeaderDiesAfter >= awayFor {
		return nil, fmt.Errorf("the leader must die within the %v for which the rack is away", awayFor)
	}
	shape, planner, err := serverDefaults(o.Nodes, o.Shards)
	if err != nil {
		return nil, err
	}
	w := newWorld(settings{
		cluster: shape, planner: planner, nodeCount: o.Nodes, racks: drillRacks, timed: true, packetRate: o.PacketRate,
		hop: ms, sync: 3 * ms / 2, raft: 5 * ms, notice: mesh.SilentTicks * mesh.TickEvery,
		flush: forever, copy: time.Second, room: 1 << 20, replicaSizes: server.UsualSizes, cores: 4, writesInEntry: 100,
	}, rand.New(rand.NewPCG(o.Seed, 0)), nil)
	w.drill = &drill{world: w, writers: make([]writer, o.Shards), done: done}
	return w.drill, nil
}

func (d *drill) play(leaderDiesAfter time.Duration) {
	loaded := true
	for _, s := range d.shards {
		var loop func()
		loop = func() {
			if loaded {
				d.write(s)
				d.after(d.around(writeGap), loop)
			}
		}
		d.after(d.upTo(writeGap), loop)
	}
	machines := slices.Collect(slices.Chunk(d.nodes, nodesPerMachine))
	d.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	rack := slices.DeleteFunc(slices.Clone(machines), func(m []*node) bool { return m[0].rack != machines[0][0].rack })
	few := max(len(machines)*3/100, 1)

	d.measure("cold start", 30*time.Second, d.awaitWhole)
	d.vanish("in one rack", rack[:few], time.Second)
	d.vanish("a whole rack", rack, 3*time.Second)
	d.after(leaderDiesAfter, d.service.replaceLeader)
	d.vanish("then the leader", rack, 0)
	d.vanish("in any rack", machines[len(machines)-few:], time.Second)
	loaded = false
	d.settle()
}

// vanish cuts machines off without a word, and lets them return.
func (d *drill) vanish(which string, machines [][]*node, target time.Duration) {
	nodes := slices.Concat(machines...)
	d.measure(fmt.Sprintf("%d vanish, %s", len(machines), which), target, func() {
		for _, n := range nodes {
			d.nemesis.isolate(n, awayFor)
		}
		for i, s := range d.shards {
			present := slices.DeleteFunc(slices.Clone(s.config.Members), func(m cluster.Member) bool {
				return d.byName[m.Node].isolation.covers(d.now)
			})
			d.writers[i].affected, d.writers[i].stranded = len(present) < len(s.config.Members), len(present) == 0
		}
		d.runFor(awayFor)
	})
	d.measure("they return", 0, func() {
		// A node has given up on a stream that was silent for so long.
		for _, n := range nodes {
			n.latest.session = nil
		}
		d.awaitWhole()
	})
}

func (d *drill) awaitWhole() {
	began := d.now
	for {
		i := slices.IndexFunc(d.shards, func(s *shard) bool { return !d.whole(s) })
		if i < 0 {
			break
		}
		if d.now-began > patience {
			d.failf("%v", &shardError{d.world, d.shards[i], errNotWhole})
		}
		d.runFor(retryGap)
	}
	d.report.Whole = d.now - began
	d.runFor(restFor)
}

// measure runs one step. Each shard begins it with a new write, since one
// that is under way might still commit on a chain that has just broken.
func (d *drill) measure(name string, target time.Duration, run func()) {
	began := d.now
	d.report, d.received, d.sent = Step{Name: name, Target: target}, d.received[:0], d.sent[:0]
	clear(d.writers)
	for _, s := range d.shards {
		d.write(s)
	}
	run()
	for _, c := range d.writers {
		if c.pending != 0 {
			c.longest = max(c.longest, d.now-c.since)
		}
		if c.stranded {
			d.report.Stranded++
		} else if c.affected {
			d.report.Waits = append(d.report.Waits, c.longest)
		}
	}
	slices.Sort(d.report.Waits)
	d.report.Length, d.report.Received, d.report.Sent = d.now-began, countTraffic(d.received), countTraffic(d.sent)
	d.done(d.report)
}

// write starts a write to s, unless one is pending.
func (d *drill) write(s *shard) {
	c := &d.writers[s.id]
	if c.pending != 0 {
		return
	}
	id := s.newRequest()
	c.pending, c.since = id, d.now
	var try func()
	try = func() {
		if c.pending != id {
			return
		}
		if len(s.heads) > 0 {
			d.application.sendWrite(s, s.heads[len(s.heads)-1], id)
		}
		d.after(retryGap, try)
	}
	try()
}

// noteEpoch keeps a write pending until the new epoch commits one, so that no stall falls between two writes.
func (d *drill) noteEpoch(s *shard) {
	d.report.Epochs++
	d.writers[s.id].affected = true
	d.write(s)
}

func (d *drill) noteWrite(s *shard, id requestID, in cluster.Epoch) {
	if c := &d.writers[s.id]; c.pending == id {
		if c.pending, c.longest = 0, max(c.longest, d.now-c.since); in < s.config.Epoch {
			d.write(s)
		}
	}
}
