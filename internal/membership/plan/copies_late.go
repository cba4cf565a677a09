package plan

import (
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// A node is late while its copy may have writes that lie in a rift. It joins no chain of the shard and keeps
// the copy, until its holdings show that it has none. If it has, it stays late under an alarm.

const unseenCopy = "it could read neither its log nor its database, which may have writes that a recovery left out"

// passRun lets in the copy that this run has shown.
func passRun(r *state.ShardRecord, peer cluster.Peer) {
	r.Config.Late = slices.DeleteFunc(slices.Clone(r.Config.Late), func(name cluster.NodeName) bool { return name == peer.Node })
	if len(r.Rifts) > 0 {
		r.Passed = append(slices.DeleteFunc(slices.Clone(r.Passed), func(old cluster.Peer) bool { return old.Node == peer.Node }), peer)
	}
}

// checkLate lets in each late node that has reported, or raises an alarm for it.
func (j *keeper) checkLate(s *shard) {
	// A recovery that has yet to choose its history may take any copy in.
	choosing := s.record.Config.Recovery != nil && s.record.Config.Recovery.Assembly == nil
	for _, n := range j.lookUp(s.record.Config.Late) {
		if n.removed() {
			j.edit(s, func(r *state.ShardRecord) { passRun(r, n.Peer) })
		}
		holdings := s.claim(n, n.Peer).Holdings
		if holdings == nil || n.gone() || choosing {
			continue
		}
		alarm := s.record.AlarmOf(n.Node)
		switch write, rift := s.record.Rifts.LeftOut(holdings); {
		case rift == nil && alarm == nil && s.record.Config.LostIn > 0 && n.Unread && s.damaged(n):
			// The log keeps what it could not read, but a joiner's snapshot would replace the database unseen.
			j.edit(s, func(r *state.ShardRecord) { r.RaiseAlarm(state.Alarm{Peer: n.Peer, Reason: unseenCopy}) })
		case rift == nil && alarm == nil:
			j.edit(s, func(r *state.ShardRecord) { passRun(r, n.Peer) })
		case rift == nil && alarm.Reason == unseenCopy && !alarm.Unwanted && !n.Unread && n.hasDisk(alarm.Run):
			j.edit(s, func(r *state.ShardRecord) {
				r.Alarms = slices.DeleteFunc(slices.Clone(r.Alarms), func(a state.Alarm) bool { return a.Node == n.Node })
				passRun(r, n.Peer)
			})
		case rift == nil || alarm != nil && alarm.Write == write:
		case !s.missedByAssembly(n, write):
			j.edit(s, func(r *state.ShardRecord) { r.RaiseAlarm(leftOutAlarm(n.Peer, write, rift)) })
		case n.usable():
			j.recoverer.seal(s)
			return
		}
	}
}

// missedByAssembly reports whether n has come while the recovery that went on
// without it is still under way. A new seal can then take its writes in.
func (s *shard) missedByAssembly(n *node, write cluster.Position) bool {
	recovery := s.record.Config.Recovery
	return recovery != nil && s.turn(n) == 0 && !slices.Contains(recovery.Assembly.Sources, n.Peer) &&
		write.Compare(s.record.Tip(recovery.Assembly.Table, recovery.Assembly.End)) > 0
}
