package sim

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
)

// An entry is committed once all members of an open epoch have synced it. Its tail may find that out at any later time,
// even after a forced recovery has gone on without the entry. It is then one more commit that the recovery has lost.

// overtaking is the truth about the entries that recoveries beyond the contract have left to such tails.
type overtaking struct {
	// assembled is the last of those recoveries, and forcedAt the seal of the last that was forced.
	assembled *cluster.Assembly
	forcedAt  cluster.Epoch
	// undecided has the entries that each disk had at a forced recovery, and that no tail had committed.
	undecided map[*node][]cluster.Position
}

func (au *auditor) noteUndecided(s *shard, a *cluster.Assembly, seal cluster.Epoch) {
	if s.assembled = a; !s.forced {
		return
	}
	if s.forcedAt = seal; s.undecided == nil {
		s.undecided = map[*node][]cluster.Position{}
	}
	for _, n := range au.nodes {
		if stored := n.disk.copyOf(s); stored != nil {
			for _, e := range stored.log {
				if e.Epoch != 0 && s.everCommitted[e.Position] == nil {
					s.undecided[n] = append(s.undecided[n], e.Position)
				}
			}
		}
	}
}

// overtaken reports whether a forced recovery that r has not heard of has left an entry out.
func (r *replica) overtaken(at cluster.Position) bool {
	s := r.shard
	return r.config.Epoch < s.forcedAt && (at.Seq > s.assembled.End.Seq || !s.assembled.Table.Has(at))
}

// hadWhenOvertaken reports whether n's disk had such an entry at that recovery. It may have dropped it since.
func (r *replica) hadWhenOvertaken(n *node, at cluster.Position) bool {
	return r.overtaken(at) && slices.Contains(r.shard.undecided[n], at)
}

// recordOvertaken adds an entry to the history that was lost. Its tail must keep it like any other write of that.
func (r *replica) recordOvertaken(e cluster.Entry) {
	s := r.shard
	follows := r.positionOf(e.Seq - 1)
	c := committed{e, r.executionOf(e, follows), r.config.Epoch, follows}
	for _, w := range c.writes {
		r.checkNewVersion(e.Position, w)
	}
	if s.lostIn[e.Position] = s.forcedAt; len(e.Payload) > 0 {
		s.leftOut = append(s.leftOut, leftOutWrite{r.node, e.Position, s.forcedAt})
	}
	r.logf("commits %v, which a recovery has left out", e.Position)
	s.everCommitted[e.Position], s.cutAt = &c, max(s.cutAt, s.forcedAt)
}
