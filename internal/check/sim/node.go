package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/replication/chain"
	server "example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
)

// node is a machine, which outlives its processes.
type node struct {
	name cluster.NodeName
	host string
	rack string
	// toldRacks and toldCount are the numbers of racks and of shards in the last registration that a leader has had.
	toldRacks, toldCount int
	// herald is set if clients ask the node for the map.
	herald bool
	disk   disk
	// program is the highest level that its next process will know.
	program release.Level
	// image is an earlier state of the disk, which a fault may put back.
	image disk
	// latest is the running process, or the last one.
	latest *process
	// lostRuns counts the runs of the whole world up to the last time that this disk was lost.
	lostRuns uint32
	// regained has the runs among those whose disk has come back unharmed.
	regained  []cluster.RunID
	destroyed bool
	// declaredDestroyed is set once the operator has said so, rightly or not.
	declaredDestroyed bool

	isolation, diskStall, databaseStall period
	slow                                slowness
	// The wall clock is off by clockSkew while it is wrong.
	wrongClock period
	clockSkew  time.Duration
	// During a shortage the disk has only so much room.
	shortage period
	room     int64
	volume
	// The service hears nothing from the node while it is mute, and it hears nothing while deaf.
	mute, deaf period
	// dismissed has the shard and epoch of each discard that an operator has ordered.
	dismissed []cluster.AsideFile
}

// kept reports whether the disk still has what run wrote to it.
func (n *node) kept(run cluster.RunID) bool {
	return uint32(run) > n.lostRuns || slices.Contains(n.regained, run)
}

func (n *node) clockError(now time.Duration) time.Duration {
	if !n.wrongClock.covers(now) {
		return 0
	}
	return n.clockSkew
}

// process is one run of a node. It has the production replicas, and does for them what a node does.
type process struct {
	*world
	node  *node
	peer  cluster.Peer
	knows release.Level

	dead bool
	// deathKnown is when the neighbours notice the death.
	deathKnown time.Duration
	pause      period
	leaving    bool

	// set is nil until the replicas have started.
	set    *server.Set
	stores *store.Env
	// places has every replica, and replicas those that have a copy.
	places, replicas []*replica
	// due has those that are to step. gathering says that they wait for more events first.
	due, spareDue []*replica
	gathering     bool
	jobs          []*job
	runningJob    *job

	clients         [2]*client
	attempts        []*attempt
	callsInProgress int
	// measured is the disk as the replicas were last told.
	measured *cluster.Disk

	// memos include those that are not yet synced.
	memos []cluster.Memo
	// firstLayout is the one that the folder had when the run began.
	firstLayout cluster.Layout
	unsynced    []logWrite
	synced      chain.Ticket
	syncStarted time.Duration

	lastArrival map[*process]time.Duration
	agent
	stream
	// recalled stands for the map, and shownFiles are those of the last registration that was admitted.
	recalled   []cluster.Recollection
	shownFiles []cluster.AsideFile
	// configs has the newest of each shard, for letters.
	configs map[cluster.ShardID]*cluster.Config
}

func (w *world) addNode() *node {
	i := len(w.nodes)
	machine := i
	if w.timed {
		machine /= nodesPerMachine
	}
	n := &node{
		name: cluster.NodeName(fmt.Sprintf("n%d", i)), host: fmt.Sprintf("n%d", machine), rack: fmt.Sprintf("r%d", machine%w.racks),
		herald: i < cluster.Heralds, program: release.Highest,
	}
	if w.chance(w.olderPrograms) {
		n.program = w.olderProgram()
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
	p := &process{world: w, node: n, peer: cluster.Peer{Node: n.name, Run: run}, measured: roomyDisk, lastArrival: map[*process]time.Duration{}}
	p.configs, p.firstLayout = map[cluster.ShardID]*cluster.Config{}, n.disk.layout
	n.latest, n.disk.runs = p, append(n.disk.runs, run)
	// A program refuses a folder of a level that it does not know, and the operator replaces it.
	n.program = max(n.program, n.disk.levels.Pinned)
	p.memos, p.knows = n.disk.memos, n.program
	w.logf("%v starts, and knows level %d", p.peer, p.knows)
	var loop func()
	loop = func() {
		p.tick()
		p.after(tick, loop)
	}
	scheduler{p}.Go(func() {
		p.startReplicas()
		p.after(w.upTo(tick), loop)
	})
	p.endBatch()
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
	p.release()
}

// release frees the threads and the memory of a dead process.
func (p *process) release() {
	p.killJobs()
	for _, r := range p.places {
		if r.opened != nil && r.opened.Shard != nil {
			r.opened.mustSucceed(r.opened.Close())
		}
	}
}

func (p *process) tick() {
	if p.set == nil {
		return
	}
	p.measureDisk()
	p.set.Tick()
	if p.timed {
		p.tickStream()
	} else {
		p.keepInTouch()
	}
}

func (p *process) diskDelay(mean time.Duration) time.Duration {
	return p.node.diskStall.remaining(p.now) + p.slowedBy(p.node, cluster.Sync) + p.around(mean)
}

func (p *process) configure(news ...*cluster.Config) {
	for _, c := range news {
		p.remember(c)
		p.recalled = append(p.recalled, make([]cluster.Recollection, max(max(p.cluster.Shards, c.Count)-len(p.recalled), 0))...)
		p.configs[c.Shard] = c
		p.recalled[c.Shard].Opened = c.LastOpened()
		if c.Names(p.peer) || slices.ContainsFunc(p.places, func(r *replica) bool { return r.shard.id == c.Shard }) {
			p.placeFor(c.Shard).told = c
		}
	}
	p.set.Configure(p.cluster, p.level, news)
}
