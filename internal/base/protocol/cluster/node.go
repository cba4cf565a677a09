package cluster

import (
	"time"

	"example.com/catena/internal/base/protocol/release"
)

// Registration is how a run of a node introduces itself to the service.
type Registration struct {
	Peer
	Address string
	Rack    string
	Host    string
	PID     int
	Dir     string
	Release string
	// Knows is the highest level that the node's program knows.
	Knows release.Level `json:",omitzero"`
	// Runs lists the runs whose writes the folder still has, this one included.
	Runs []RunID
	// Unread says that the start could not read all of the log. A later one may show more of any shard, or less.
	Unread bool `json:",omitempty"`

	// The rest says what the node knows of the cluster, at the time of registering.
	Binding Binding
	// Levels are those that the folder has stored.
	Levels release.Levels `json:",omitzero"`
	// Since is the version of the node's map, or zero if this run has had none.
	Since MapVersion
	// Recalled is from that map. It is sent only to a service that turns the node away.
	Recalled []Recollection `json:",omitempty"`
	// Firsthand comes with Recalled, and whenever the map is from a peer.
	Firsthand *Firsthand `json:",omitempty"`
	Memos     []Memo
	// Layout is that of the last map that the folder had before this run.
	Layout Layout `json:",omitzero"`
	// AsideFiles are those that the folder has.
	AsideFiles []AsideFile `json:",omitempty"`
	// ShardCounts is set if the binding has no settings.
	ShardCounts ShardCounts `json:",omitzero"`
	// Racks is how many the cluster had in the last map that the folder knows of, and Count is that map's.
	Racks   int
	Count   int     `json:",omitzero"`
	Origins Origins `json:",omitempty"`
	// Joined is the generation of the folder's first binding. It is zero in a folder from before that was stored.
	Joined Generation `json:",omitzero"`
	// Removals are those of the last map that the folder knows of.
	Removals Removals `json:",omitzero"`
	// Removed says that the service has turned the folder away for good.
	Removed bool `json:",omitempty"`
}

// Stall is the Health.DiskWait at which a disk counts as stalled.
const Stall = 250 * time.Millisecond

// Health is what a node's heartbeat says about it.
type Health struct {
	// DiskWait is how long the oldest disk operation that holds up the node's
	// chains has been running. Queueing under load does not count.
	DiskWait time.Duration
	// Unproven says that the disk has stalled, and has not passed a trial since.
	Unproven bool `json:",omitempty"`
	// Cut lists the neighbours whose link is broken or has gone silent.
	Cut []Peer
	// Reached lists those of the peers that the service asked about with which a link works in both directions.
	Reached []Peer `json:",omitempty"`
	// Hearsay has the troubles of those neighbours that the service does not hear.
	Hearsay []Hearsay `json:",omitempty"`
	// Stuck lists the replicas that have made no progress for a while, although they should have.
	Stuck []StuckReplica `json:",omitempty"`
	// Leaving asks for the node's roles to be handed over before it stops.
	Leaving bool
	// Levels are those that the folder has stored.
	Levels release.Levels `json:",omitzero"`
	// Pace is nil until the node has measured it. It is never changed.
	Pace *Pace `json:",omitempty"`
}

// Hearsay is what a node has told a neighbour, since it cannot tell the service.
type Hearsay struct {
	From Peer
	// Cut lists the runs of its own neighbours that have been silent for a second or more.
	Cut     []RunID `json:",omitempty"`
	Trouble Trouble `json:",omitzero"`
}

// Trouble sums up what would make the service replace a node that it hears. It is zero for a node that is well.
type Trouble struct {
	// Halt is the longest time for which the disk, or one of the replicas, has done nothing that it should have.
	Halt time.Duration
	// Slowness is the highest lasting reading of any gauge.
	Slowness  float32
	OutOfRoom bool
}

// Lesser troubles get no node replaced, and are not worth passing on.
const (
	leastHalt     = time.Second
	leastSlowness = 0.005
)

// Trouble sums up h and the state of the node's disk.
func (h *Health) Trouble(disk DiskState) Trouble {
	t := Trouble{Halt: h.DiskWait, OutOfRoom: disk >= DiskFull}
	for _, r := range h.Stuck {
		t.Halt = max(t.Halt, r.For)
	}
	if t.Halt < leastHalt {
		t.Halt = 0
	}
	if h.Pace != nil {
		for _, r := range h.Pace.Of {
			if r.Known && r.Least >= leastSlowness {
				t.Slowness = max(t.Slowness, r.Least)
			}
		}
	}
	return t
}

// StuckReplica is a replica that takes no events, or applies none of its committed entries.
type StuckReplica struct {
	Shard ShardID
	For   time.Duration
}

// NodeState is the service's view of a node.
type NodeState string

// The states of a node.
const (
	NodeUp      NodeState = "up"
	NodeSlow    NodeState = "slow"
	NodeStalled NodeState = "stalled"
	NodeDown    NodeState = "down"
)

// Works reports whether a node in this state carries its chains.
func (s NodeState) Works() bool { return s == NodeUp || s == NodeSlow }

// Node is a node as the map shows it.
type Node struct {
	Name    NodeName  `json:"name"`
	Run     RunID     `json:"run,string"`
	Address string    `json:"address"`
	Rack    string    `json:"rack"`
	Host    string    `json:"host"`
	State   NodeState `json:"state"`
}
