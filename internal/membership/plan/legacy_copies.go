package plan

import (
	"example.com/catena/internal/membership/state"
)

// The releases that wrote format 1 could recover a shard without some of its writes, and keep no record of that. The shard's
// table still shows where. An upgrade from them restarts every node, so each shard is recovered, and takes its rifts from the table.

// keepUntraced raises an alarm for each copy that comes back from release 0.2.0 to a shard that was not traced. It goes by the
// folder, since the node may have run on another in between.
func (j *keeper) keepUntraced(s *shard) {
	for i := range s.folders {
		f, r := &s.folders[i], s.record
		if !f.memoless || f.stale() {
			continue
		}
		report, _ := s.report(f.of)
		switch n := f.of; {
		case n.gone():
		case j.state.Shard(s.id).Alarmed(n.Node) || report.Erased || traces(r, f):
			f.memoless = false
		default:
			const reason = "it last ran under a release that did not record whether the shard has its writes"
			j.edit(s, func(r *state.ShardRecord) { r.RaiseAlarm(state.Alarm{Peer: n.Peer, Reason: reason, Vague: true}) })
		}
	}
}

// traces reports whether the rifts cover every recovery that can have left out writes of that copy. One that goes on without
// a member of the last open epoch is of a later release. A copy from after a recorded rift has merely lost its memo.
func traces(r *state.ShardRecord, f *folder) bool {
	member := indexOf(r.LastOpenMembers(), f.of.Node) >= 0 || r.Config.Index(f.of.Peer) >= 0
	return r.Tracing != "" || member || len(r.Rifts) > 0 && f.taken >= r.Rifts.Until()
}
