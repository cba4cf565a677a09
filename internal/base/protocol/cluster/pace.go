package cluster

import "time"

// Tick is how often a node looks at its replicas' time-outs.
const Tick = 50 * time.Millisecond

// Gauge is one way in which a node can be slow.
type Gauge int

// The gauges. A node that is slow in one seems slow in later ones too, so the first is the cause.
const (
	// Lag is how long the process is kept from running.
	Lag Gauge = iota
	// Loss is the share of packets that are lost on most of the node's links.
	Loss
	// Trip is the round trip on most of the node's links.
	Trip
	// Sync is how long a round of the log takes.
	Sync
	// Read is how long a read of a database's file takes.
	Read
	Gauges
)

// String returns the gauge's name in status and metrics.
func (g Gauge) String() string { return [...]string{"cpu", "loss", "network", "sync", "read"}[g] }

// Range sums up a gauge's last few readings. They are in seconds, but for Loss.
type Range struct {
	// Known is set if there has been a reading lately.
	Known bool `json:"k,omitempty"`
	// Least is zero until there have been enough readings to show a lasting condition.
	Least float32 `json:"l,omitempty"`
	Most  float32 `json:"m,omitempty"`
}

// Pace is how quickly a node has done its work in about the last second, and how much work that was.
type Pace struct {
	Of [Gauges]Range
	// WriteLoad and ReadLoad are in bytes a second, and CPULoad is the share of its cores that the node used.
	WriteLoad, ReadLoad, CPULoad float32
	// NetLoad is the bytes a second that it sent and received, or zero if it does not tell.
	NetLoad float32 `json:",omitempty"`
	// Calls is how many reads and writes its replicas took from callers in a second.
	Calls float32 `json:",omitempty"`
	// BusyCores is the share of its cores' time that went to anything, a virtual machine's host included, or zero if it does not tell.
	BusyCores float32 `json:",omitempty"`
	// Outlier is nil unless one link has lasted at a longer round trip than all the node's others.
	Outlier *Outlier `json:",omitempty"`
}

// Outlier is a node's slowest link.
type Outlier struct {
	To NodeName
	// Trip is the least of its last readings, and Next the most of the next slowest link's. They are in seconds.
	Trip, Next float32
}
