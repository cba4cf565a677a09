package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/membership/detect"
	"example.com/catena/internal/membership/state"
)

// Planner is one leader's view of the cluster. Each leadership needs a new one.
//
// It reads the State that it was made with, and never writes it. The caller
// commits a Change, or gives up on it, before it calls Plan or a command again;
// events may be delivered at any time. A lost Change is planned again.
type Planner struct {
	state    *state.State
	settings cluster.Settings
	options  Options
	// synced is the version of the state that the views below reflect.
	synced cluster.MapVersion

	detector *detect.Detector
	// now is the detector's clock.
	now time.Duration
	// clock is the service's, which is the caller's plus clockOffset. clockDue asks for a Change that records it.
	clock, clockOffset time.Duration
	clockDue           bool
	// ledFrom is the service's clock at the start of this leadership.
	ledFrom time.Duration

	// behind, if not empty, says how a node has shown that the state is out of date.
	behind string
	// provenLevel is the highest level in force that a node has shown, where that was above the pinned one.
	provenLevel release.Level
	// oldProgramAt is the service's clock when a program that does not know release.Lowest last called.
	oldProgramAt time.Duration
	// callers are the nodes that wait for a rebuild, sorted by name.
	callers []caller
	// forked has the shards that they have shown to be on a history of their own.
	forked map[cluster.ShardID]bool
	// resumed is the version at which noteResumed last went through the nodes.
	resumed cluster.MapVersion
	restart restart
	// removals has the newest that any caller of each cluster has shown.
	removals map[cluster.ID]cluster.Removals

	nodes map[cluster.NodeName]*node
	// ring holds the same nodes in shuffled order, so any stretch is a fair sample.
	ring   []*node
	random *rand.Rand
	shards []*shard
	// awaited has the shards that nodes have reported on, and that have not been added.
	awaited map[cluster.ShardID]*shard
	racks   racks
	rolls   map[string]*roll
	// mark tells the current pick's marked nodes from those of earlier ones.
	mark int

	// dirty shards are decided at the next Plan, and sleeping ones when due.
	dirty, sleeping []*shard
	// changed shards and unsaved nodes may differ from the state.
	changed []*shard
	unsaved []*node

	// steps are the planned epochs under way, and queue the shards that wait to take one.
	steps []step
	queue []*shard

	sweepAt, balanceAt time.Duration
	arrivalAt          time.Duration
	unbalanced         bool

	// totals are those of the last readings of the shards' weights, newest first. That one was taken at readAt.
	totals []burden
	readAt time.Duration
	// weighed is set for a resource that has been steady under this leader. Until then its weights only refuse changes.
	weighed [resources]bool
	scale   scale
}

// NewPlanner starts a leadership. Times are read from any monotonic clock.
func NewPlanner(state *state.State, options Options, now time.Duration) *Planner {
	p := &Planner{
		state:    state,
		settings: state.Settings(),
		behind:   state.WhyBehind(),
		options:  options.WithDefaults(),
		nodes:    map[cluster.NodeName]*node{},
		forked:   map[cluster.ShardID]bool{},
		rolls:    map[string]*roll{},
		awaited:  map[cluster.ShardID]*shard{}, removals: map[cluster.ID]cluster.Removals{},
		random: rand.New(rand.NewPCG(uint64(state.Version()), 0)),
	}
	p.detector, p.clock, p.clockOffset = p.newDetector(now), state.Clock(), state.Clock()-now
	p.ledFrom = p.clock
	p.sync()
	return p
}

// Plan returns the next decisions, or nil if there are none. Call it after
// events, and several times in each Options.Heartbeat.
func (p *Planner) Plan(now time.Duration) *state.Change {
	p.advance(now)
	p.sync()
	if p.behind != "" {
		return p.halt()
	}
	if p.BelowLowest() != nil {
		return p.raiseToLowest()
	}
	if p.now >= p.sweepAt {
		p.sweepAt = p.now + p.options.Heartbeat/10
		p.detector.Sweep()
		p.surveyRacks()
		p.wake()
		p.placeFirst()
		p.placeAdded()
		p.takeReadings()
	}
	p.pace()
	batch := p.dirty
	p.dirty = nil
	slices.SortFunc(batch, func(a, b *shard) int { return int(a.id) - int(b.id) })
	for _, s := range batch {
		s.dirty = false
		p.decide(s)
	}
	if p.unbalanced && p.now >= p.balanceAt && len(p.queue) == 0 && !p.detector.Overloaded() {
		p.unbalanced, p.balanceAt = false, p.now+p.options.Patience/4
		p.balance()
	}
	return p.change()
}

func (p *Planner) decide(s *shard) {
	s.dueAt = never
	if len(s.home) == 0 {
		return
	}
	p.confirm(s)
	p.keepUntraced(s)
	p.doubtFolders(s)
	p.checkLate(s)
	p.noteAlarms(s)
	p.keepCommit(s)
	if s.record.Config.Recovery != nil {
		p.recover(s)
		return
	}
	p.noteSwitch(s)
	p.noteRanges(s)
	p.callOffMove(s)
	p.rehome(s)
	p.repair(s)
	p.noteAbsences(s)
}
