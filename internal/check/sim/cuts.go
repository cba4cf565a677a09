package sim

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/replication/mesh"
)

// check is a link that the service has a process try.
type check struct {
	peer     cluster.Peer
	from, to time.Duration
}

func (p *process) check(peers []cluster.Peer) {
	p.checks = slices.DeleteFunc(p.checks, func(c check) bool { return p.now >= c.to })
	for _, peer := range peers {
		i := slices.IndexFunc(p.checks, func(c check) bool { return c.peer == peer })
		if i < 0 {
			i, p.checks = len(p.checks), append(p.checks, check{peer: peer, from: p.now + 2*p.hop})
		}
		p.checks[i].to = p.now + mesh.CheckTicks*mesh.TickEvery
	}
}

// reached lists the checks that pass. As with a neighbour, a cut takes a while to show.
func (p *process) reached() (peers []cluster.Peer) {
	for _, c := range p.checks {
		other := p.byName[c.peer.Node]
		neverWorked := p.now < c.from+p.notice && (p.blocked(link{p.node, other}, 0) || p.blocked(link{other, p.node}, 0))
		if p.now >= c.from && p.now < c.to && !neverWorked && !p.seemsCut(c.peer) {
			peers = append(peers, c.peer)
		}
	}
	return peers
}
