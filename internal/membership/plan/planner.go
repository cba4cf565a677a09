package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// Planner makes one leader's decisions. Each leadership needs a new one.
//
// It reads the State that it was made with, and never writes it. The caller
// commits a Change, or gives up on it, before it calls Plan or a command again;
// events may be delivered at any time. A lost Change is planned again.
type Planner struct {
	// The planner takes in events, and runs the jobs in their order. They share the view, and each has the files with its prefix.
	view
	repairer  repairer
	recoverer recoverer
	keeper    keeper
	chooser   chooser
	placer    placer
	balancer  balancer
	weigher   weigher

	// These jobs also answer the service.
	Registrar Registrar
	Rebuilder Rebuilder
	Upgrader  Upgrader
	Commands  Commands
	Status    Status

	sweepAt time.Duration
}

// NewPlanner starts a leadership. Times are read from any monotonic clock.
func NewPlanner(current *state.State, options Options, now time.Duration) *Planner {
	p := &Planner{view: view{
		state:    current,
		settings: current.Settings(),
		options:  options.WithDefaults(),
		nodes:    map[cluster.NodeName]*node{},
		rolls:    map[string]*roll{},
		awaited:  map[cluster.ShardID]*shard{},
		openAt:   map[string]cluster.MapVersion{},
		random:   rand.New(rand.NewPCG(uint64(current.Version()), 0)),
	}}
	p.connectJobs()
	p.detector, p.clock, p.clockOffset = p.newDetector(now), current.Clock(), current.Clock()-now
	p.ledFrom = p.clock
	p.sync()
	return p
}

// connectJobs gives each job the view, and those of the others that it calls.
func (p *Planner) connectJobs() {
	v := &p.view
	v.dueLevels = p.Upgrader.dueLevels
	p.weigher = weigher{view: v}
	p.chooser = chooser{view: v, weigher: &p.weigher}
	p.repairer = repairer{view: v, chooser: &p.chooser, keeper: &p.keeper, recoverer: &p.recoverer}
	p.recoverer = recoverer{view: v, chooser: &p.chooser, repairer: &p.repairer}
	p.keeper = keeper{view: v, repairer: &p.repairer, recoverer: &p.recoverer}
	p.balancer = balancer{view: v, chooser: &p.chooser, weigher: &p.weigher, repairer: &p.repairer, decide: p.decide}
	p.placer = placer{view: v, chooser: &p.chooser, balancer: &p.balancer, rebuilder: &p.Rebuilder}
	p.Registrar = Registrar{view: v}
	p.Upgrader = Upgrader{view: v}
	p.Rebuilder = Rebuilder{view: v, behind: v.state.WhyBehind(), forked: map[cluster.ShardID]bool{}, removals: map[cluster.ID]cluster.Removals{}}
	p.Commands = Commands{view: v, keeper: &p.keeper, repairer: &p.repairer, recoverer: &p.recoverer}
	p.Status = Status{
		view: v, chooser: &p.chooser, repairer: &p.repairer, recoverer: &p.recoverer, placer: &p.placer, balancer: &p.balancer, registrar: &p.Registrar,
	}
}

// Plan returns the next decisions, or nil if there are none. Call it after
// events, and several times in each Options.Heartbeat.
func (p *Planner) Plan(now time.Duration) *state.Change {
	p.advance(now)
	p.sync()
	if p.Rebuilder.behind != "" {
		return p.Rebuilder.halt()
	}
	if p.Upgrader.BelowLowest() != nil {
		return p.Upgrader.raiseToLowest()
	}
	if p.now >= p.sweepAt {
		p.sweepAt = p.now + p.options.Heartbeat/10
		p.detector.Sweep()
		p.surveyRacks()
		p.wake()
		p.placer.placeFirst()
		p.placer.placeAdded()
		p.weigher.takeReadings()
	}
	p.repairer.pace()
	batch := p.dirty
	p.dirty = nil
	slices.SortFunc(batch, func(a, b *shard) int { return int(a.id) - int(b.id) })
	for _, s := range batch {
		s.dirty = false
		p.decide(s)
	}
	if p.unbalanced && p.now >= p.balancer.balanceAt && len(p.repairer.queue) == 0 && !p.detector.Overloaded() {
		p.unbalanced, p.balancer.balanceAt = false, p.now+p.options.Patience/4
		p.balancer.balance()
	}
	return p.change()
}

func (p *Planner) decide(s *shard) {
	s.dueAt = never
	if len(s.home) == 0 {
		return
	}
	p.spreadCessions(s)
	p.recoverer.confirm(s)
	p.keeper.keepUntraced(s)
	p.keeper.doubtFolders(s)
	p.keeper.checkLate(s)
	p.keeper.noteAlarms(s)
	p.recoverer.keepCommit(s)
	if s.record.Config.Recovery != nil {
		p.recoverer.recover(s)
		return
	}
	p.repairer.noteSwitch(s)
	p.recoverer.noteFeed(s)
	p.recoverer.noteRanges(s)
	p.placer.callOffMove(s)
	p.placer.rehome(s)
	p.repairer.repair(s)
	p.placer.noteAbsences(s)
}
