package plan

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// recall adds what the callers' maps say of a shard that is being rebuilt. That may be the only sign
// of a chain among the absent nodes. Its recovery then ends no earlier, unless the loss is accepted.
func recall(r *state.ShardRecord, callers []caller) {
	var newest cluster.MapVersion
	for _, c := range callers {
		if int(r.Config.Shard) >= len(c.Recalled) {
			continue
		}
		known := c.Recalled[r.Config.Shard]
		r.Config.Follows = max(r.Config.Follows, known.Opened)
		r.Config.Cessions = r.Config.Cessions.Join(known.Cessions)
		if c.Since > newest {
			newest, r.Config.Switches, r.Config.LastFrozen = c.Since, known.Switches, known.LastFrozen
			r.Config.Feed = known.Feed
		}
	}
}
