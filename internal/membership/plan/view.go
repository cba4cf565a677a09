package plan

import (
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/membership/state"
)

func (p *Planner) advance(now time.Duration) {
	p.now, p.clock = p.detector.Advance(now), max(p.clock, now+p.clockOffset)
}

// sync brings the views in line with the state, whether the last Change was
// applied or lost.
func (p *Planner) sync() {
	if p.synced != p.state.Version() {
		for i := len(p.shards); i < p.state.ShardCount(); i++ {
			p.shards = append(p.shards, p.shardOrAwaited(cluster.ShardID(i)))
			delete(p.awaited, cluster.ShardID(i))
		}
		for _, r := range p.state.NodesAfter(p.synced) {
			p.adopt(r)
		}
		for _, r := range p.state.ShardsAfter(p.synced) {
			p.set(p.shards[r.Config.Shard], r)
		}
		p.synced = p.state.Version()
	}
	for _, s := range p.changed {
		p.set(s, p.state.Shard(s.id))
		// A balance in the same Plan as the change has passed the shard over.
		s.changed, p.unbalanced = false, true
		p.touch(s)
	}
	p.changed = p.changed[:0]
	p.reviewRestart()
	p.surveyRacks()
}

// change collects what differs from the state. Nodes go in the same Change as
// the epochs that name their runs, so a map always has its members' addresses.
func (p *Planner) change() *state.Change {
	var nodes []*state.NodeRecord
	p.unsaved = slices.DeleteFunc(p.unsaved, func(n *node) bool {
		record, differs := n.wantedRecord()
		if n.unsaved = differs; differs {
			nodes = append(nodes, &record)
		}
		return !differs
	})
	levels := p.dueLevels()
	if len(nodes) == 0 && len(p.changed) == 0 && !p.clockDue && levels == p.state.Levels() {
		return nil
	}
	p.clockDue = false
	c := &state.Change{Format: state.Format, Base: p.synced, Clock: p.clock, Nodes: nodes}
	if levels != p.state.Levels() {
		c.RaiseLevels(levels)
	}
	for _, s := range p.changed {
		c.Shards = append(c.Shards, s.record)
	}
	return c
}

// touch has s decided at the next Plan.
func (p *Planner) touch(s *shard) {
	if !s.dirty {
		s.dirty = true
		p.dirty = append(p.dirty, s)
	}
}

// until reports whether at is still to come, and if so has s decided again then.
func (p *Planner) until(s *shard, at time.Duration) bool {
	if p.now >= at {
		return false
	}
	s.dueAt = min(s.dueAt, at)
	if !s.sleeping {
		s.sleeping = true
		p.sleeping = append(p.sleeping, s)
	}
	return true
}

// retry has s decided again after d.
func (p *Planner) retry(s *shard, d time.Duration) { p.until(s, p.now+d) }

func (p *Planner) wake() {
	p.sleeping = slices.DeleteFunc(p.sleeping, func(s *shard) bool {
		if s.dueAt <= p.now {
			p.touch(s)
		}
		s.sleeping = p.now < s.dueAt && s.dueAt != never
		return !s.sleeping
	})
}

// shardOrAwaited keeps the reports on a shard that a rebuild has forgotten, for when it is added again.
func (p *Planner) shardOrAwaited(id cluster.ShardID) *shard {
	if int(id) < len(p.shards) {
		return p.shards[id]
	}
	if p.awaited[id] == nil {
		p.awaited[id] = &shard{id: id, record: &state.ShardRecord{}}
	}
	return p.awaited[id]
}
