package node

import (
	"fmt"
	"net/http"
	"slices"

	"example.com/catena/internal/admin/retire"
	"example.com/catena/internal/base/protocol/cluster"
)

func (n *node) retireRoutes(mux *http.ServeMux) *retire.Promise {
	promise := new(retire.Promise)
	consent := func(r *retire.Record) ([]retire.Server, error) {
		// A command lists the servers only once it means to go on.
		if r.Cluster == n.clusterID() && len(r.Servers) > 0 {
			if err := promise.Give(); err != nil {
				return nil, err
			}
		}
		return n.mayRetire(r)
	}
	live := &retire.Live{FS: n.space.Files(), Dir: n.Dir, Self: retire.Server{Node: n.self.Node, Address: n.Advertise}, Consent: consent, Stop: n.retired.Raise}
	live.Routes(mux)
	return promise
}

// mayRetire does not rely on the command's look at the status. A frozen
// cluster that was cloned from a live one has its ID, and may list its addresses.
func (n *node) mayRetire(r *retire.Record) ([]retire.Server, error) {
	if r.Cluster != n.clusterID() {
		return nil, retire.ErrStranger
	}
	if n.agent.Refusal() != "" {
		// It may be a clone, and must not count for the folder that has its name.
		r.Keeper.Node += cluster.NodeName(" turned away at " + n.Advertise)
	}
	m := n.newestMap()
	if m == nil {
		return nil, nil
	}
	for _, report := range n.agent.Reports() {
		if int(report.Shard) >= len(m.Shards) || report.Access != cluster.Unrestricted {
			continue
		}
		if c := m.Shards[report.Shard]; c.Open && slices.Contains(c.FullMembers(), cluster.Member{Peer: n.self, Role: cluster.Full}) {
			return nil, fmt.Errorf("node %q serves shard %d, which is not frozen; if it has only missed the freeze, restart it", n.self.Node, c.Shard)
		}
	}
	return nil, nil
}
