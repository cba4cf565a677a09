package sim

import (
	"fmt"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/chain"
)

// node is a machine, which outlives its processes.
type node struct {
	name cluster.NodeName
	host string
	rack string
	// toldRacks is the number of racks in the last registration that a leader has had.
	toldRacks int
	// herald is set if clients ask the node for the map.
	herald bool
	disk   disk
	// image is an earlier state of the disk, which a fault may put back.
	image disk
	// latest is the running process, or the last one.
	latest *process
	// lostRuns counts the runs of the whole world up to the last time that this disk was lost.
	lostRuns  uint32
	destroyed bool
	// declaredDestroyed is set once the operator has said so, rightly or not.
	declaredDestroyed bool

	isolation, diskStall, databaseStall period
	slow                                slowness
	// During a shortage the disk has only so much room.
	shortage period
	room     int64
	volume
	// The service hears nothing from the node while it is mute, and it hears nothing while deaf.
	mute, deaf period
}

// kept reports whether the disk still has what run wrote to it.
func (n *node) kept(run cluster.RunID) bool { return uint32(run) > n.lostRuns }

// process is one run of a node. It does what the real node's runtime does, for models.
type process struct {
	*world
	node *node
	peer cluster.Peer

	dead bool
	// deathKnown is when the neighbours notice the death.
	deathKnown time.Duration
	pause      period
	leaving    bool

	replicas []*replica
	touched  []*replica
	flushDue bool

	// memos include those that are not yet synced.
	memos       []cluster.Memo
	unsynced    []logWrite
	synced      chain.Ticket
	syncStarted time.Duration

	lastArrival map[*process]time.Duration
	agent
	stream
}

func (w *world) addNode() *node {
	i := len(w.nodes)
	machine := i
	if w.timed {
		machine /= nodesPerMachine
	}
	n := &node{
		name: cluster.NodeName(fmt.Sprintf("n%d", i)), host: fmt.Sprintf("n%d", machine), rack: fmt.Sprintf("r%d", machine%w.racks),
		herald: i < cluster.Heralds,
	}
	w.nodes, w.byName[n.name] = append(w.nodes, n), n
	return n
}

// start runs a new process on n, unless one is running.
func (w *world) start(n *node) {
	if n.destroyed || n.latest != nil && !n.latest.dead {
		return
	}
	// The low half numbers the runs. The high half hides their order from the code under test.
	w.runs++
	run := cluster.RunID(w.random.Uint32N(256))<<32 | cluster.RunID(w.runs)
	p := &process{world: w, node: n, peer: cluster.Peer{Node: n.name, Run: run}, lastArrival: map[*process]time.Duration{}}
	n.latest, n.disk.runs = p, append(n.disk.runs, run)
	p.memos = n.disk.memos
	w.logf("%v starts", p.peer)
	for _, c := range n.disk.copies {
		p.open(c)
	}
	var loop func()
	loop = func() {
		p.tick()
		p.after(tick, loop)
	}
	p.after(w.upTo(tick), loop)
}

// stop ends n's process. Without power the machine goes silent, and the log
// keeps only some of its unsynced writes, since a torn end is cut off.
func (w *world) stop(n *node, powerLost bool) {
	p := n.latest
	if p.dead {
		return
	}
	w.logf("%v stops (power lost: %v)", p.peer, powerLost)
	p.dead, p.deathKnown = true, w.now
	kept := len(p.unsynced)
	if powerLost {
		kept = pick(w.random, 0, w.random.IntN(kept+1))
		p.deathKnown += w.notice
	} else {
		p.disconnect()
	}
	p.persist(kept)
	for _, r := range p.replicas {
		if r.installing && w.chance(0.5) {
			r.replaceDatabase()
		}
	}
}

func (p *process) tick() {
	for _, r := range p.replicas {
		r.touch().Tick()
	}
	if p.timed {
		p.tickStream()
	} else {
		p.keepInTouch()
	}
}

func (p *process) diskDelay(mean time.Duration) time.Duration {
	return p.node.diskStall.remaining(p.now) + p.slowedBy(p.node, cluster.Sync) + p.around(mean)
}

func (p *process) replica(id cluster.ShardID) *replica {
	for _, r := range p.replicas {
		if r.shard.id == id {
			return r
		}
	}
	return nil
}

func (p *process) configure(c *cluster.Config) {
	p.remember(c)
	r := p.replica(c.Shard)
	if r == nil {
		if !c.Names(p.peer) {
			return
		}
		stored := &shardCopy{shard: p.shards[c.Shard]}
		p.node.disk.copies = append(p.node.disk.copies, stored)
		r = p.open(stored)
	}
	if r.stuck.covers(p.now) {
		r.waiting = c
		return
	}
	r.waiting = nil
	if p.trace != nil {
		r.logf("learns of epoch %d, open %v", c.Epoch, c.Open)
	}
	r.config = c
	r.touch().Configure(c)
}

// endBatch flushes the replicas that had events, now or after a few more.
func (p *process) endBatch() {
	switch {
	case len(p.touched) == 0 || p.flushDue:
	case p.chance(p.batching):
		p.flushDue = true
		p.after(p.upTo(p.hop), p.flushAll)
	default:
		p.flushAll()
	}
}

func (p *process) flushAll() {
	for _, r := range p.touched {
		r.flushChain()
	}
	p.touched, p.flushDue = p.touched[:0], false
}
