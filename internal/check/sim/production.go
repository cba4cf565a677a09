package sim

import (
	"time"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
)

const tick = cluster.Tick

// serverDefaults returns what a member of the service uses if it is given only the cluster's size.
func serverDefaults(nodes, shards int) (cluster.Settings, plan.Options, error) {
	var o membership.Options
	_, err := kong.Must(&o).Parse([]string{"--dir=unused", "--listen=unused", "--peers=unused"})
	o.Nodes = nodes
	planning := o.Planning()
	planning.FirstLevel = release.Highest
	return cluster.Settings{Shards: shards, Replicas: o.Replicas, MinCopies: o.MinCopies, IDWindow: o.IDWindow}, planning, err
}

// electionTime draws how long two followers are without a leader: until the
// first times out, and for the two votes and the commit that follow.
func (sv *service) electionTime() time.Duration {
	timeout := group.ElectionTimeout(time.Duration(len(sv.nodes)) * membership.TolerancePerNode)
	spread := group.ElectionTimeout(0)
	return timeout + min(sv.upTo(spread), sv.upTo(spread)) + 3*sv.raft
}
