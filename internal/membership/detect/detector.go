package detect

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Cluster is what a Detector is told of the nodes' work.
type Cluster struct {
	// Expected is how many nodes there will be, if that is known, and Tolerated how many of a chain may fail.
	Expected, Tolerated int
	// PartedFor is how long two nodes are kept apart after a cut between them.
	PartedFor time.Duration
	// Neighbours returns the nodes that share a chain with this one. It may repeat them.
	Neighbours func(cluster.NodeName) []*Node
	// Whole reports whether all chains that concern a node are.
	Whole func(cluster.NodeName) bool
	// Changed says that the node's state, its hold or one of its links may have changed.
	Changed func(cluster.NodeName)
}

// Detector is one leader's view of the nodes' health.
type Detector struct {
	options Options
	cluster Cluster
	// now starts at zero and leaves out the time for which the leader was paused.
	now, callerAt time.Duration

	nodes  []*Node
	byName map[cluster.NodeName]*Node
	// stride is the step by which nodes is sampled.
	stride int
	// probes lists the nodes to ask for a heartbeat.
	probes []*Node
	// cutsStand is set while more than a few live nodes are parted by cuts that are not mended.
	cutsStand bool
	limits
}

// New starts a leadership. Times are read from any monotonic clock.
func New(o Options, c Cluster, now time.Duration) *Detector {
	d := &Detector{options: o.WithDefaults(), cluster: c, callerAt: now, byName: map[cluster.NodeName]*Node{}}
	d.setLimits()
	return d
}

// Advance moves the detector's clock, and returns it. A long gap between calls means
// that the leader itself was not listening, so it must not count as anyone's silence.
func (d *Detector) Advance(now time.Duration) time.Duration {
	if now > d.callerAt {
		d.now += min(now-d.callerAt, 2*d.options.Heartbeat)
		d.callerAt = now
	}
	return d.now
}

// Add starts to watch a node, which is Unheard.
func (d *Detector) Add(name cluster.NodeName) *Node {
	n := &Node{peer: cluster.Peer{Node: name}, index: len(d.nodes)}
	d.nodes, d.byName[name] = append(d.nodes, n), n
	d.stride = strideFor(len(d.nodes))
	return n
}

// Recall tells of a node that has not registered with this leader, or has been removed.
func (d *Detector) Recall(n *Node, record cluster.Node) {
	n.peer.Run, n.rack, n.registered = record.Run, record.Rack, false
	n.slow = record.State == cluster.NodeSlow
}

// Register starts a session with a run of the node.
func (d *Detector) Register(n *Node, run cluster.RunID, rack string) {
	if run != n.peer.Run {
		if n.registered && n.State != Failed && !n.health.Leaving {
			d.strike(n, 0)
		}
		n.health, n.cuts, n.stuck, n.closed, n.failed, n.late = cluster.Health{}, nil, nil, true, false, peak{}
		n.checks, n.hearsay, n.drag, n.benchedTill = nil, nil, nil, 0
	}
	d.hear(n)
	n.peer.Run, n.rack, n.registered = run, rack, true
	if len(n.checks) > 0 {
		d.order(n)
	}
	d.Judge(n)
}

// Heartbeat takes a registered node's health.
func (d *Detector) Heartbeat(n *Node, h cluster.Health) {
	d.hear(n)
	d.noteHiccups(n, &h)
	d.noteCuts(n, h.Cut)
	d.noteReached(n, h.Reached)
	n.hearsay = h.Hearsay
	n.health, n.health.Cut, n.health.Reached, n.health.Hearsay, n.health.Stuck = h, nil, nil, nil, nil
	d.noteStuck(n, h.Stuck)
	if h.Pace != nil {
		d.notePace(n)
		d.weighOutlier(n)
		d.weighLag(n)
		d.weighDrag(n)
	}
	d.Judge(n)
}

// Disconnected says that a session's connection has closed. With a neighbour's
// word that is enough to declare the node failed, with no wait for silence.
func (d *Detector) Disconnected(n *Node) {
	n.closed, n.dueAt = true, min(n.dueAt, d.now)
	d.Judge(n)
}

// Sweep weighs the neighbours' reports and the passing of time. Call it several times in each Options.Heartbeat.
func (d *Detector) Sweep() {
	d.setLimits()
	d.weighCuts()
	for _, n := range d.nodes {
		if n.accused && d.now-n.heardAt >= d.silence-d.answerTime() {
			d.Ask(n)
		}
		// A healthy node that is not overdue has nothing to run out.
		if n.State != Up || n.Held || d.now >= n.dueAt {
			d.Judge(n)
		}
	}
}
