package plan

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// Ceding is a fact about the cluster. So what any record, folder or copy shows of it goes into the configuration of every shard.

func (v *view) learnCessions(shown cluster.Cessions) {
	if v.cessions.Covers(shown) {
		return
	}
	v.cessions = v.cessions.Join(shown)
	for _, s := range v.shards {
		v.touch(s)
	}
}

// spreadCessions comes before any decision that could open the shard.
func (v *view) spreadCessions(s *shard) {
	if !s.record.Config.Cessions.Covers(v.cessions) {
		v.edit(s, func(r *state.ShardRecord) { r.Config.Cessions = v.cessions })
	}
}
