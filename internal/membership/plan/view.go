package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

// view is what a leader knows of the nodes and shards, and which of them are due for a decision. All jobs share it.
// They change a shard's record only through edit and set, so that the next Change has it. The view decides nothing.
type view struct {
	state    *state.State
	settings cluster.Settings
	options  Options
	// synced is the version of the state that the nodes and shards below reflect.
	synced cluster.MapVersion

	detector *detect.Detector
	// now is the detector's clock.
	now time.Duration
	// clock is the service's, which is the caller's plus clockOffset. clockDue asks for a Change that records it.
	clock, clockOffset time.Duration
	clockDue           bool
	// ledFrom is the service's clock at the start of this leadership.
	ledFrom time.Duration

	nodes map[cluster.NodeName]*node
	// ring holds the same nodes in shuffled order, so any stretch is a fair sample.
	ring   []*node
	random *rand.Rand
	shards []*shard
	// awaited has the shards that nodes have reported on, and that have not been added.
	awaited map[cluster.ShardID]*shard
	racks   racks
	rolls   map[string]*roll
	restart restart
	// cessions are all that this leader has been shown.
	cessions cluster.Cessions
	// openAt has, for each archive with a standby, the last version after which its archiver has told this leader that it was open.
	openAt map[string]cluster.MapVersion

	// dirty shards are decided at the next Plan, and sleeping ones when due.
	dirty, sleeping []*shard
	// unbalanced is set by whatever may give the balancer work.
	unbalanced bool
	// changed shards and unsaved nodes may differ from the state.
	changed []*shard
	unsaved []*node
	// dueLevels is the Upgrader's. Levels go in the same Change as the records that call for them.
	dueLevels func() release.Levels
}

func (v *view) advance(now time.Duration) {
	v.now, v.clock = v.detector.Advance(now), max(v.clock, now+v.clockOffset)
}

// sync brings the views in line with the state, whether the last Change was
// applied or lost.
func (v *view) sync() {
	if v.synced != v.state.Version() {
		for i := len(v.shards); i < v.state.ShardCount(); i++ {
			v.shards = append(v.shards, v.shardOrAwaited(cluster.ShardID(i)))
			delete(v.awaited, cluster.ShardID(i))
		}
		for _, r := range v.state.NodesAfter(v.synced) {
			v.adopt(r)
		}
		for _, r := range v.state.ShardsAfter(v.synced) {
			v.set(v.shards[r.Config.Shard], r)
		}
		v.synced = v.state.Version()
	}
	for _, s := range v.changed {
		v.set(s, v.state.Shard(s.id))
		// A balance in the same Plan as the change has passed the shard over.
		s.changed, v.unbalanced = false, true
		v.touch(s)
	}
	v.changed = v.changed[:0]
	v.reviewRestart()
	v.surveyRacks()
}

// change collects what differs from the state. Nodes go in the same Change as
// the epochs that name their runs, so a map always has its members' addresses.
func (v *view) change() *state.Change {
	var nodes []*state.NodeRecord
	v.unsaved = slices.DeleteFunc(v.unsaved, func(n *node) bool {
		record, differs := n.wantedRecord()
		if n.unsaved = differs; differs {
			nodes = append(nodes, &record)
		}
		return !differs
	})
	levels := v.dueLevels()
	if len(nodes) == 0 && len(v.changed) == 0 && !v.clockDue && levels == v.state.Levels() {
		return nil
	}
	v.clockDue = false
	c := &state.Change{Format: state.Format, Base: v.synced, Clock: v.clock, Nodes: nodes}
	if levels != v.state.Levels() {
		c.RaiseLevels(levels)
	}
	for _, s := range v.changed {
		c.Shards = append(c.Shards, s.record)
	}
	return c
}

// touch has s decided at the next Plan.
func (v *view) touch(s *shard) {
	if !s.dirty {
		s.dirty = true
		v.dirty = append(v.dirty, s)
	}
}

// until reports whether at is still to come, and if so has s decided again then.
func (v *view) until(s *shard, at time.Duration) bool {
	if v.now >= at {
		return false
	}
	s.dueAt = min(s.dueAt, at)
	if !s.sleeping {
		s.sleeping = true
		v.sleeping = append(v.sleeping, s)
	}
	return true
}

// retry has s decided again after d.
func (v *view) retry(s *shard, d time.Duration) { v.until(s, v.now+d) }

func (v *view) wake() {
	v.sleeping = slices.DeleteFunc(v.sleeping, func(s *shard) bool {
		if s.dueAt <= v.now {
			v.touch(s)
		}
		s.sleeping = v.now < s.dueAt && s.dueAt != never
		return !s.sleeping
	})
}

// shardOrAwaited keeps the reports on a shard that a rebuild has forgotten, for when it is added again.
func (v *view) shardOrAwaited(id cluster.ShardID) *shard {
	if int(id) < len(v.shards) {
		return v.shards[id]
	}
	if v.awaited[id] == nil {
		v.awaited[id] = &shard{id: id, record: &state.ShardRecord{}}
	}
	return v.awaited[id]
}
