package agent

import "example.com/catena/internal/base/protocol/cluster"

// closures are the shards that a halted service has closed. They need not be stored, since it puts no restarted node to work.
type closures struct {
	// in has that service's generation for each. A configuration of a later one opens the shard.
	in map[cluster.ShardID]cluster.Generation
	// due are those that OnMap has yet to be given.
	due []cluster.ShardID
}

func (a *Agent) closeLocked(shards []cluster.ShardID, generation cluster.Generation) {
	c := &a.closures
	if c.in == nil {
		c.in = map[cluster.ShardID]cluster.Generation{}
	}
	for _, id := range shards {
		if known, closed := c.in[id]; !closed || known < generation {
			c.in[id], c.due = generation, append(c.due, id)
			a.newMap.Raise()
		}
	}
}

// withClosures adds the configurations of the shards that are closing to changed, and puts all closed ones in doubt.
func (a *Agent) withClosures(v *View, changed []*cluster.Config, closing []cluster.ShardID) []*cluster.Config {
	for _, id := range closing {
		a.options.Logger.Error("the shard may have been recovered from older folders, and serves no call until the membership service is rebuilt", "shard", id)
		if shards := v.Map().Shards; int(id) < len(shards) {
			changed = append(changed, shards[id])
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, c := range changed {
		if generation, closed := a.closures.in[c.Shard]; closed && c.Epoch.Generation() <= generation {
			changed[i] = new(*c)
			changed[i].Doubt = cluster.EndlessDoubt
		}
	}
	return changed
}
