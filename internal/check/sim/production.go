package sim

import (
	"time"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/replication/mesh"
)

// The server does not export these. A test compares each with its source.
const (
	silentTicks   = 4
	newcomerTicks = 10

	planEvery        = 10 * time.Millisecond
	gapPerSession    = 30 * time.Microsecond
	tolerancePerNode = 500 * time.Microsecond
	quickRate        = 64 << 20
	slowRate         = 4 << 20
	frameCost        = 16 << 10

	raftTick      = 40 * time.Millisecond
	slowestTick   = 200 * time.Millisecond
	electionTicks = 10
)

const tick = mesh.TickEvery

// serverDefaults returns what a member of the service uses if it is given only the cluster's size.
func serverDefaults(nodes, shards int) (cluster.Settings, plan.Options, error) {
	var o membership.Options
	_, err := kong.Must(&o).Parse([]string{"--dir=unused", "--listen=unused", "--peers=unused"})
	return cluster.Settings{Shards: shards, Replicas: o.Replicas, MinCopies: o.MinCopies, IDWindow: o.IDWindow},
		plan.Options{FirstNodes: nodes, StandInGrace: o.StandInGrace, RecoveryGrace: o.RecoveryGrace, Silence: o.FailureTimeout}, err
}

// electionTime draws how long two followers are without a leader: until the
// first times out, and for the two votes and the commit that follow.
func (w *world) electionTime() time.Duration {
	raftTick := max(raftTick, min(time.Duration(len(w.nodes))*tolerancePerNode/electionTicks, slowestTick))
	timeout := electionTicks * raftTick
	return timeout + min(w.upTo(timeout), w.upTo(timeout)) + 3*w.raft
}
