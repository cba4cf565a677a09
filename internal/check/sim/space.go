package sim

import (
	"reflect"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// During the faults a disk's state and room are drawn, since they only steer the planner,
// whose choices must be safe whatever the nodes say. In crowd.go they follow from its copies.
const (
	copySize   = 100
	diskMargin = 150
	plenty     = 1 << 30
)

// fillDisks leaves n with little room or none, and sometimes its neighbours too, as replicas fill together.
func (ns *nemesis) fillDisks(n *node, length time.Duration) {
	for range pick(ns.random, 1, 1, 2, 2*len(ns.nodes)) {
		n.shortage, n.room = n.shortage.extended(ns.now, 2*length), pick[int64](ns.random, 0, 0, copySize, 3*copySize)
		n = ns.neighbour(n)
	}
}

// account is the model of a space.Account.
type account struct{ *process }

func (a account) Disk() *cluster.Disk { return a.measured }
func (account) Logged(int)            {}

var roomyDisk = &cluster.Disk{Room: 1 << 40, Claimable: 1 << 40}

// measureDisk tells the replicas of a shortage, which they pass on to their heads.
func (p *process) measureDisk() {
	n := p.node
	switch p.measured = roomyDisk; {
	case !n.shortage.covers(p.now):
	case n.room > 0:
		p.measured = &cluster.Disk{Room: n.room, Claimable: n.room, State: cluster.DiskLow}
	case n.shortage.lasted(p.now, p.faultLength):
		p.measured = &cluster.Disk{State: cluster.DiskExhausted}
	default:
		p.measured = &cluster.Disk{State: cluster.DiskFull, JustFilled: !n.shortage.lasted(p.now, 2*tick)}
	}
	p.set.Measured(p.measured)
}

// reportDisk follows a heartbeat if the node's room has changed, or the session is new.
func (p *process) reportDisk() {
	var d *cluster.Disk
	switch told := p.session.toldDisk; {
	case p.crowd.sizes != nil:
		if d = p.measure(); reflect.DeepEqual(d, told) {
			return
		}
	case told != nil && told.Room == p.drawnRoom():
		return
	default:
		d = p.drawnDisk()
	}
	p.session.toldDisk = d
	if p.trace != nil {
		p.logf("%v has the disk %+v", p.peer, *d)
	}
	p.tell(nil, func(s *session, now time.Duration) {
		s.leader.planner.ReportDisk(now, p.peer, *d)
		p.service.planSoon(s.leader)
	})
}

func (p *process) drawnRoom() int64 {
	if p.node.shortage.covers(p.now) {
		return p.node.room
	}
	return plenty
}

func (p *process) drawnDisk() *cluster.Disk {
	d := &cluster.Disk{Size: plenty, Claimable: p.drawnRoom(), Margin: diskMargin, Shards: map[cluster.ShardID]int64{}}
	for _, r := range p.replicas {
		d.Shards[r.shard.id] = copySize
	}
	d.Balance(p.drawnRoom(), cluster.DiskOK)
	return d
}
