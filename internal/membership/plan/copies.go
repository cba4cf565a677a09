package plan

import (
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// keeper decides the fate of the copies outside a chain: which may join it, which are kept under an alarm, and which are dropped.
type keeper struct {
	*view
	repairer  *repairer
	recoverer *recoverer
}

// shardCopies is the keeper's part of a shard.
type shardCopies struct {
	folders []folder
	// unwantedAt is when an operator last asked this leader to discard a copy.
	unwantedAt time.Duration
	// asideAt is when it last changed the orders to set writes aside.
	asideAt time.Duration
	// filedBy lists the nodes that have registered with a file of such writes.
	filedBy []*node
}

func leftOutAlarm(peer cluster.Peer, write cluster.Position, rift *state.Rift) state.Alarm {
	reason := "it has writes up to entry %v, which a recovery left out, and which may have been acknowledged"
	if rift.Vague {
		reason = "it ends at entry %v, which is too old for the service to tell whether the shard has its writes"
	}
	return state.Alarm{Peer: peer, Reason: fmt.Sprintf(reason, write), Write: write, Vague: rift.Vague}
}

// noteAlarms records the replicas' alarms, so that they outlast a restart of the
// node or of the leader, and forgets those whose copy is gone.
func (j *keeper) noteAlarms(s *shard) {
	alarms := slices.DeleteFunc(slices.Clone(s.record.Alarms), func(a state.Alarm) bool {
		n := j.node(a.Node)
		report, _ := s.report(n)
		return n.gone() || report.Erased && n.Peer == a.Peer
	})
	if len(alarms) < len(s.record.Alarms) {
		j.edit(s, func(r *state.ShardRecord) { r.Alarms = alarms })
	}
	j.alarmForFiles(s)
	for _, report := range s.reports {
		// A recovery since the report has made the node late, and may have taken its writes in.
		judged := report.Epoch < s.record.Rifts.Until() && report.Epoch != s.record.Config.Epoch
		if n := report.from; report.Alarm != "" && !report.stale() && !judged && !n.gone() && !s.record.Alarmed(n.Node) {
			j.edit(s, func(r *state.ShardRecord) {
				r.RaiseAlarm(state.Alarm{Peer: n.Peer, Reason: report.Alarm, Write: report.Kept})
			})
		}
	}
	j.confirmDiscards(s)
	j.orderDiscards(s)
}

// confirmDiscards lets an unwanted copy go once its node has shown it, and a node with a full copy has been
// heard since. A node counts as in contact for a while after its death, so contact is not enough.
func (j *keeper) confirmDiscards(s *shard) {
	for _, a := range s.record.Alarms {
		if !a.Unwanted {
			continue
		}
		n, full := j.node(a.Node), j.fullCopies(s)
		switch present := n.inContact() && len(full) > 0; {
		case a.Discard && present && n.Peer == a.Peer:
		case a.Discard:
			a.Discard, s.unwantedAt = false, j.now
			j.edit(s, func(r *state.ShardRecord) { r.RaiseAlarm(a) })
		case !present || !s.shows(n, &a):
			s.unwantedAt = j.now
		case n.Peer != a.Peer && s.record.Config.Index(n.Peer) >= 0:
			// A member erases nothing. The copy was a clone's, from which this run has taken its name back.
			j.edit(s, func(r *state.ShardRecord) {
				r.Alarms = slices.DeleteFunc(slices.Clone(r.Alarms), func(other state.Alarm) bool { return other == a })
			})
		case slices.ContainsFunc(full, func(n *node) bool { return n.health.HeardAt() > s.unwantedAt }):
			a.Peer, a.Discard = n.Peer, true
			j.edit(s, func(r *state.ShardRecord) { r.RaiseAlarm(a) })
		default:
			for _, n := range full {
				j.await(s, n)
			}
		}
	}
}

// shows reports whether n's run has shown the copy that a is about, or one with nothing to keep.
func (s *shard) shows(n *node, a *state.Alarm) bool {
	holdings := s.claim(n, n.Peer).Holdings
	if holdings == nil {
		return false
	}
	write, rift := s.record.Rifts.LeftOut(holdings)
	return rift == nil || write == a.Write
}

// orderDiscards passes on an operator's word to erase a copy. A member of the last
// open epoch then stops counting as one with its disk, although its folder lists its run.
func (j *keeper) orderDiscards(s *shard) {
	var discard []cluster.Peer
	for _, a := range s.record.Alarms {
		if !a.Discard {
			continue
		}
		if indexOf(s.record.Config.Members, a.Node) >= 0 {
			// The chain may have no other node to go on with, and only an epoch that has ended can be amended below.
			j.repairer.suspend(s)
		}
		discard = append(discard, a.Peer)
	}
	if slices.Equal(discard, s.record.Config.Discard) {
		return
	}
	j.edit(s, func(r *state.ShardRecord) {
		r.Config.Discard, r.LastOpen = discard, slices.Clone(r.LastOpen)
		for _, peer := range discard {
			if i := indexOf(r.LastOpen, peer.Node); i >= 0 {
				r.LastOpen[i].Run = 0
			}
		}
	})
}

// alarmedShards returns the shards of which n keeps a copy or a file under an alarm.
func (j *keeper) alarmedShards(n *node) (shards []*shard) {
	for _, id := range n.shards {
		if s := j.shards[id]; s.record.Alarmed(n.Node) || slices.Contains(s.record.Aside, n.Node) {
			shards = append(shards, s)
		}
	}
	return shards
}

// fullCopies returns the nodes in contact that have all of the shard's history.
// Without one, a kept copy may be the last that has the older writes.
func (j *keeper) fullCopies(s *shard) (nodes []*node) {
	config := &s.record.Config
	if config.Recovery != nil && j.assembled(s) {
		nodes = append(nodes, j.node(config.Recovery.Assembly.Assembler.Node))
	}
	for i, m := range config.FullMembers() {
		if c := j.repairer.condition(s, s.members[i], m); c == sound || c.ailing() {
			nodes = append(nodes, s.members[i])
		}
	}
	return slices.DeleteFunc(nodes, func(n *node) bool { return !n.inContact() })
}
