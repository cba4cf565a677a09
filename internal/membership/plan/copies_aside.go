package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// Within f failures the writes behind a log's hole have never committed, but beyond f the same files may be their
// only record. So they are kept. No recovery can go on from them, and a chain that has too few nodes without
// their node has that move them to a file. The copy is then like any other, and the alarm is about the file.
// Nodes register with their files, so a service that has forgotten that alarm raises it again.

// setAside takes the next step towards that, for a shard that has a full copy and too few nodes.
func (j *keeper) setAside(s *shard) {
	var orders []cluster.Aside
	var done []cluster.Peer
	for _, a := range s.record.Alarms {
		n := j.node(a.Node)
		claim := s.claim(n, n.Peer)
		end, stranded := strands(s.record.Rifts, claim.Holdings)
		if !stranded || a.Unwanted || s.record.Forced() || !n.usable() || n.outOfRoom() {
			continue
		}
		if orders = append(orders, cluster.Aside{Peer: n.Peer, After: end}); claim.SetAside {
			done = append(done, n.Peer)
		}
	}
	if !slices.Equal(orders, s.record.Config.SetAside) {
		s.asideAt = j.now
		j.edit(s, func(r *state.ShardRecord) { r.Config.SetAside = orders })
	}
	// The first node to be let in may end the epoch, and with it the others' orders.
	if len(done) < len(orders) && j.until(s, s.asideAt+j.patience()) {
		return
	}
	for _, peer := range done {
		n := j.node(peer.Node)
		n.AsideFiles = append(slices.Clip(n.AsideFiles), cluster.AsideFile{Shard: s.id, Epoch: s.record.Config.Epoch, Run: peer.Run})
		j.edit(s, func(r *state.ShardRecord) {
			r.Alarms = slices.DeleteFunc(slices.Clone(r.Alarms), func(a state.Alarm) bool { return a.Node == peer.Node })
			forgetAside(r, peer.Node)
			r.Aside = append(r.Aside, peer.Node)
			passRun(r, peer)
		})
	}
}

// noteFiles tells the shards of which n's new session has a file.
func (j *keeper) noteFiles(n *node) {
	for _, file := range n.AsideFiles {
		if int(file.Shard) < len(j.shards) {
			s := j.shards[file.Shard]
			s.filedBy = append(without(s.filedBy, n), n)
			j.touch(s)
		}
	}
}

// alarmForFiles keeps an alarm for each node with a file that is not dismissed, until its disk is gone.
func (j *keeper) alarmForFiles(s *shard) {
	for _, n := range slices.Concat(j.lookUp(s.record.Aside), s.filedBy) {
		stands := func(file cluster.AsideFile) bool {
			covers := func(d state.Dismissal) bool { return d.Node == n.Node && file.Epoch <= d.Through }
			// Entries that lie in no rift are in the history, or have never committed.
			leftOut := file.Write == cluster.Position{} || s.record.Rifts.Around(file.Write) != nil
			return file.Shard == s.id && leftOut && !slices.ContainsFunc(s.record.Dismissed, covers)
		}
		switch alarmed := slices.Contains(s.record.Aside, n.Node); {
		case alarmed && n.gone():
			j.edit(s, func(r *state.ShardRecord) { forgetAside(r, n.Node) })
		case !alarmed && !n.gone() && slices.ContainsFunc(n.AsideFiles, stands):
			j.edit(s, func(r *state.ShardRecord) { r.Aside = append(slices.Clip(r.Aside), n.Node) })
		}
	}
}

// dismissFiles covers the files that n has shown, and none that it makes in a later epoch.
func dismissFiles(r *state.ShardRecord, n *node) {
	forgetAside(r, n.Node)
	word, others := state.Dismissal{Node: n.Node}, []state.Dismissal(nil)
	for _, d := range r.Dismissed {
		if d.Node == n.Node {
			word = d
		} else {
			others = append(others, d)
		}
	}
	for _, file := range n.AsideFiles {
		if file.Shard == r.Config.Shard {
			word.Through = max(word.Through, file.Epoch)
		}
	}
	r.Dismissed = append(others, word)
}

// forgetAside ends the alarm for a node's files.
func forgetAside(r *state.ShardRecord, name cluster.NodeName) {
	r.Aside = slices.DeleteFunc(slices.Clone(r.Aside), func(other cluster.NodeName) bool { return other == name })
}

// strands reports whether all the writes of a copy that were left out are in its log, behind
// a hole that begins where the history ended. It returns that end.
func strands(rifts state.Rifts, h *cluster.Holdings) (cluster.Seq, bool) {
	if h == nil {
		return 0, false
	}
	_, rift := rifts.LeftOut(h)
	if rift == nil || rift.Vague || !h.Table.Has(rift.End) {
		return 0, false
	}
	end, rest := rift.End.Seq, *h
	rest.Last = rift.End
	_, earlier := rifts.LeftOut(&rest)
	follows := slices.ContainsFunc(h.Log, func(span cluster.Span) bool { return span.First <= end+1 && end < span.Last })
	return end, earlier == nil && !follows && max(h.Database.Seq, h.Committed.Seq) <= end
}
