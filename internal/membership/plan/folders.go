package plan

import (
	"slices"

	"example.com/catena/internal/base/cluster"
)

// A forced recovery's verdict on a node holds only for the run that answered. The next may start on
// another volume, or on a snapshot from before a discard, which even lists the same runs as the folder
// that passed. So any copy from before the recovery makes its node late, until it has been checked in this run.

// checkedEpochs bounds the table that a shard keeps for good. A copy whose last write is older counts as left out.
const checkedEpochs = 16

// Checked is what a shard remembers of its last forced recovery.
type Checked struct {
	// Table is the end of the history that the recovery chose.
	Table cluster.EpochTable `json:"table"`
	// Copies has, for each node, the last that had no write which the history lacks.
	Copies []CheckedCopy `json:"copies,omitempty"`
}

// CheckedCopy is the copy that one run showed.
type CheckedCopy struct {
	cluster.Peer
	// LastWrite lets the same copy pass in a later run, although Checked.Table may not reach back to it.
	LastWrite cluster.Position `json:"last_write,omitzero"`
}

func (c Checked) seal() cluster.Epoch { return c.Table.Newest() }

// with returns c once peer's copy has passed.
func (c Checked) with(peer cluster.Peer, lastWrite cluster.Position) Checked {
	others := slices.DeleteFunc(slices.Clone(c.Copies), func(old CheckedCopy) bool { return old.Node == peer.Node })
	c.Copies = append(others, CheckedCopy{peer, lastWrite})
	return c
}

func (c Checked) covers(n *node) bool {
	return slices.ContainsFunc(c.Copies, func(passed CheckedCopy) bool { return passed.Peer == n.Peer })
}

// passed reports whether a copy that ended with this write has passed before.
func (c Checked) passed(lastWrite cluster.Position) bool {
	return slices.ContainsFunc(c.Copies, func(passed CheckedCopy) bool { return passed.LastWrite == lastWrite })
}

// precedes reports whether the copy has taken a table since the recovery, which only one that was let in does.
func (c Checked) precedes(h *cluster.Holdings) bool {
	return len(c.Table) > 0 && h.Table.Newest() > c.seal()
}

// folder says that a node had a copy of the shard when it registered. That is known
// before any of its reports, and so before it can be given a place in the chain.
type folder struct {
	of      *node
	session int
	// taken is the newest epoch in the copy's table. A chain that names one of the folder's
	// runs would prove nothing, since a snapshot from earlier in that run lists it too.
	taken cluster.Epoch
}

func (f folder) stale() bool { return f.session != f.of.session }

// noteFolder tells the shards of which n's new session has a copy.
func (p *Planner) noteFolder(n *node, memos []cluster.Memo) {
	for _, m := range memos {
		if !m.Held || int(m.Shard) >= len(p.shards) {
			continue
		}
		f, s := folder{of: n, session: n.session, taken: m.Taken}, p.shards[m.Shard]
		s.folders = append(slices.DeleteFunc(s.folders, folder.stale), f)
	}
}

// doubtFolders makes each node late whose copy the last forced recovery has not seen.
func (p *Planner) doubtFolders(s *shard) {
	r := s.record
	if len(r.Checked.Table) == 0 {
		return
	}
	// A forced recovery that starts over will judge the nodes that it asks by its own history.
	startsOver := r.forced() && r.Config.Recovery != nil && r.Config.Recovery.Assembly == nil
	var doubted []cluster.NodeName
	for _, f := range s.folders {
		switch n := f.of; {
		case f.stale(), f.taken > r.Checked.seal(), r.Checked.covers(n), r.Config.Index(n.Peer) >= 0:
		case slices.Contains(r.Config.Late, n.Node), startsOver && r.Config.Asks(n.Node):
		default:
			doubted = append(doubted, n.Node)
		}
	}
	if len(doubted) > 0 {
		p.edit(s, func(r *ShardRecord) {
			r.setLate(append(slices.Clip(r.Late), LateNodes{Nodes: doubted, Table: r.Checked.Table}))
		})
	}
}
