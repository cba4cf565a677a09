package plan

// The releases that wrote format 1 could recover a shard without some of its writes, and keep no record of that. The shard's
// table still shows where. An upgrade from them restarts every node, so each shard is recovered, and takes its rifts from the table.

// tracing says how far that has come. It is empty in a shard that had no record of format 1, or whose record release 0.5.0 upgraded.
type tracing string

const (
	tracingDue  tracing = "due"
	tracingDone tracing = "done"
)

// keepUntraced raises an alarm for each copy that comes back from release 0.2.0 to a shard that was not traced. It goes by the
// folder, since the node may have run on another in between.
func (p *Planner) keepUntraced(s *shard) {
	for i := range s.folders {
		f, r := &s.folders[i], s.record
		if !f.memoless || f.stale() {
			continue
		}
		report, _ := s.report(f.of)
		switch n := f.of; {
		case n.gone():
		case p.state.Shard(s.id).alarmed(n.Node) || report.Erased || r.Tracing != "" || indexOf(r.lastOpen(), n.Node) >= 0 || r.Config.Index(n.Peer) >= 0:
			// Any recovery that goes on without a member of the last open epoch is of a later release.
			f.memoless = false
		default:
			const reason = "it last ran under a release that did not record whether the shard has its writes"
			p.edit(s, func(r *ShardRecord) { r.raise(Alarm{Peer: n.Peer, Reason: reason, Vague: true}) })
		}
	}
}
