package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// A verdict on a node's copy holds only for the run that showed it. The next may start on another volume, or on
// a snapshot from before a discard, which even lists the same runs as the folder that passed. So any copy
// from before the shard's last rift makes its node late, until it has been looked at in this run.

// folder says that a node has a copy of the shard.
type folder struct {
	of      *node
	session int
	// taken is the newest epoch in the copy's table. A chain that names one of the folder's
	// runs would prove nothing, since a snapshot from earlier in that run lists it too.
	taken cluster.Epoch
	// since is when the node registered with it.
	since time.Duration
	// memoless is set for a copy that took part in a chain and has no memo, as release 0.2.0 leaves it, until that needs no alarm.
	memoless bool
}

func (f folder) stale() bool { return f.session != f.of.session }

// noteFolder tells the shards of which n's new session has a copy. That is known
// before any of its reports, and so before it can be given a place in the chain.
func (j *keeper) noteFolder(n *node, memos []cluster.Memo) {
	j.noteFiles(n)
	for _, m := range memos {
		if !m.Held || int(m.Shard) >= len(j.shards) {
			continue
		}
		f, s := folder{of: n, session: n.session, taken: m.Taken, since: j.now}, j.shards[m.Shard]
		f.memoless = m.Taken > 0 && m.Epoch == 0 && m.Sealed == 0
		s.folders = append(slices.DeleteFunc(s.folders, folder.stale), f)
	}
}

// forgetErased drops what the leader knows of copies that are gone, and of sessions that are.
func (s *shard) forgetErased() {
	s.folders = slices.DeleteFunc(s.folders, func(f folder) bool {
		r, _ := s.report(f.of)
		return f.stale() || r.Erased
	})
	s.reports = slices.DeleteFunc(s.reports, func(r report) bool { return r.Erased || r.stale() })
}

// knownCopies returns the copies that this leader has been told of, by a report or else by a registration.
func (s *shard) knownCopies() (copies []folder) {
	for _, r := range s.reports {
		if !r.stale() && !r.Erased {
			copies = append(copies, folder{of: r.from, taken: r.Taken})
		}
	}
	for _, f := range s.folders {
		if _, reported := s.report(f.of); !reported && !f.stale() {
			copies = append(copies, f)
		}
	}
	return copies
}

// doubtFolders compares the nodes' folders with the record. It makes each node late whose copy is older than the last rift, and has not been looked at.
func (j *keeper) doubtFolders(s *shard) {
	r := s.record
	if len(r.Rifts) == 0 {
		return
	}
	var doubted []cluster.NodeName
	for _, f := range s.knownCopies() {
		n := f.of
		if f.taken < r.Rifts.Until() && !slices.Contains(r.Passed, n.Peer) && r.Config.Index(n.Peer) < 0 && !r.IsLate(n.Node) && !n.removed() {
			doubted = append(doubted, n.Node)
		}
	}
	if len(doubted) > 0 {
		j.edit(s, func(r *state.ShardRecord) { r.MakeLate(doubted...) })
	}
}

func (n *node) removed() bool { return n.gone() && n.record.Removed }
