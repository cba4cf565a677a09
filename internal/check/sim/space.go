package sim

import (
	"time"

	"example.com/catena/internal/base/cluster"
)

// The model has no bytes. A disk's state and room are drawn, since they only
// steer the planner, whose choices must be safe whatever the nodes say.
const (
	copySize   = 100
	diskMargin = 150
	plenty     = 1 << 30
)

// fillDisks leaves n with little room or none, and sometimes its neighbours too, as replicas fill together.
func (w *world) fillDisks(n *node, length time.Duration) {
	for range pick(w.random, 1, 1, 2, 2*len(w.nodes)) {
		n.shortage, n.room = n.shortage.extended(w.now, 2*length), pick[int64](w.random, 0, 0, copySize, 3*copySize)
		n = w.neighbour(n)
	}
}

// reportDisk follows a heartbeat if the node's room has changed, or the session is new.
func (p *process) reportDisk() {
	room := int64(plenty)
	if p.node.shortage.covers(p.now) {
		room = p.node.room
	}
	if p.session.toldRoom != nil && *p.session.toldRoom == room {
		return
	}
	p.session.toldRoom = &room
	d := cluster.Disk{Size: plenty, Room: room, Margin: diskMargin, Shards: map[cluster.ShardID]int64{}}
	for _, r := range p.replicas {
		d.Shards[r.shard.id] = copySize
	}
	if room == 0 {
		d.State = cluster.DiskFull
	} else if room < diskMargin {
		d.State = cluster.DiskLow
	}
	p.tell(nil, func(s *session, now time.Duration) {
		s.leader.planner.ReportDisk(now, p.peer, d)
		p.planSoon(s.leader)
	})
}
