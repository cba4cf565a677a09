package sim

import (
	"encoding/json"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership"
	"example.com/catena/internal/membership/plan"
	"example.com/catena/internal/membership/state"
)

// service stands for the Raft group: one state, and at times a leader.
type service struct {
	*world
	state *state.State
	// leader is nil while there is no quorum.
	leader *leader
	// commands are the operator's. Each is repeated until it has taken effect.
	commands []command
	// lastMap was made from mapped.
	lastMap *cluster.Map
	mapped  *state.State
	// beforeChange, if not nil, sees each change that is about to be applied.
	beforeChange func(*state.Change)
}

type command func(*plan.Planner) (*state.Change, error)

type leader struct {
	planner *plan.Planner
	// skew is how far the leader's clock is ahead.
	skew  time.Duration
	pause period
	// proposal is the change that Raft is working on.
	proposal *state.Change
	planDue  bool
	// rebuildDue says that the operator wants to rebuild the service.
	rebuildDue bool
	port
}

func (sv *service) startService() {
	sv.state = state.NewState("sim", sv.cluster)
	sv.elect()
	gap := tick / 2
	if sv.timed {
		gap = membership.PlanEvery
	}
	var loop func()
	loop = func() {
		sv.plan()
		sv.after(gap, loop)
	}
	sv.after(gap, loop)
}

func (sv *service) elect() {
	if sv.leader != nil {
		return
	}
	sv.logf("the service has a new leader")
	if sv.nemesis.active && sv.chance(0.1) {
		sv.restoreFromSnapshot()
	}
	l := &leader{skew: sv.upTo(time.Minute)}
	l.planner = plan.NewPlanner(sv.state, sv.planner, sv.now+l.skew)
	sv.leader = l
	for _, s := range sv.shards {
		s.answers = nil
	}
}

func (sv *service) restoreFromSnapshot() {
	restored := new(state.State)
	data, err := json.Marshal(sv.state)
	if err == nil {
		err = json.Unmarshal(data, restored)
	}
	if err != nil {
		sv.failf("the service's state does not survive a snapshot: %v", err)
	}
	sv.state = restored
}

// depose ends the leader's term. What it had proposed may or may not commit.
func (sv *service) depose() {
	l := sv.leader
	sv.leader = nil
	sv.logf("the service has no leader")
	if l != nil && l.proposal != nil && sv.chance(0.5) {
		sv.commitChange(l.proposal)
	}
}

func (sv *service) planSoon(l *leader) {
	if !l.planDue {
		l.planDue = true
		delay := max(l.nextChange-sv.now, 0)
		if !sv.timed {
			delay = sv.upTo(sv.raft)
		}
		sv.after(delay, func() {
			l.planDue = false
			sv.plan()
		})
	}
}

func (sv *service) plan() {
	l := sv.leader
	if l == nil || l.proposal != nil || l.pause.covers(sv.now) || sv.now < l.nextChange {
		return
	}
	var obeyed bool
	switch {
	case l.rebuildDue:
		l.proposal = sv.disaster.rebuild(l, sv.chance(0.5))
	case sv.disaster.stateLost:
		l.proposal = sv.disaster.planAfterLoss(l)
	default:
		if l.proposal = sv.planChecked(l); l.proposal == nil && l.planner.Rebuilder.Halted() == nil {
			l.proposal, obeyed = sv.nextCommand(l), true
		}
	}
	for _, peer := range l.planner.Probes(sv.now + l.skew) {
		if p, checks := sv.byName[peer.Node].latest, l.planner.Checks(peer.Node); sv.timed {
			p.sendDown(func() { p.check(checks); p.nudge() })
		} else if p.peer == peer {
			p.after(p.node.deaf.remaining(p.now)+p.around(p.hop), func() { p.check(checks); p.beat() })
		}
	}
	if l.proposal == nil {
		return
	}
	delay := sv.around(sv.raft)
	if sv.timed {
		l.nextChange = sv.now + time.Duration(min(len(sv.nodes), cluster.Heralds))*membership.GapPerSession
		delay += sv.enqueue(l, raftPackets)
	}
	sv.after(delay, func() {
		if sv.leader != l {
			return
		}
		if obeyed {
			sv.commands = sv.commands[1:]
		}
		sv.commitChange(l.proposal)
		l.proposal = nil
		sv.planSoon(l)
	})
}

// nextCommand returns the change for the oldest command that makes one, which stays queued until that commits.
// The others take no time, or a burst of them would hold up the operator for longer than a cluster has to settle.
func (sv *service) nextCommand(l *leader) *state.Change {
	for len(sv.commands) > 0 {
		oldest := sv.commands[0]
		change, err := oldest(l.planner)
		if err != nil {
			sv.logf("a command is refused: %v", err)
			sv.after(10*tick, func() { sv.order(oldest) })
		}
		if change != nil {
			return change
		}
		sv.commands = sv.commands[1:]
	}
	return nil
}

func (sv *service) order(c command) { sv.commands = append(sv.commands, c) }

func (sv *service) commitChange(change *state.Change) {
	for _, record := range change.Shards {
		sv.growTo(record.Config.Shard)
	}
	if sv.beforeChange != nil {
		sv.beforeChange(change)
	}
	sv.disaster.observeProofs(change)
	levels := sv.state.Levels()
	if err := sv.state.Apply(change); err != nil {
		sv.failf("the service cannot apply its own change: %v", err)
	}
	sv.auditor.observeLevels(levels, change)
	sv.disaster.observeChange(change)
	for _, n := range change.Nodes {
		if n.State == cluster.NodeSlow {
			sv.counts[SlowNodes]++
		}
		if n.Destroyed {
			sv.byName[n.Name].declaredDestroyed = true
		}
		if sv.trace != nil {
			sv.logf("the service records %+v", *n)
		}
	}
	for _, record := range change.Shards {
		if sv.trace != nil {
			sv.logf("the service publishes %s, home %v", describeConfig(&record.Config), record.Home)
		}
		for _, name := range record.Concerned() {
			if s := sv.byName[name].latest.session; s != nil && !slices.Contains(s.concerns, record.Config.Shard) {
				s.concerns = append(s.concerns, record.Config.Shard)
			}
		}
		sv.auditor.observeRecord(record)
		sv.auditor.observeConfig(&record.Config)
		sv.nemesis.maybeAmbush(&record.Config)
	}
	if sv.timed {
		sv.publish(change)
		return
	}
	for _, n := range sv.nodes {
		n.latest.pushMap()
	}
}

// agent is a process's side of its talk with the service.
type agent struct {
	session *session
	// versions has, for each shard, that of the last configuration learnt.
	versions map[cluster.ShardID]cluster.MapVersion
	// version is that of the last whole map.
	version cluster.MapVersion
	// level is the highest that a map has had in force.
	level release.Level
	// lastDelivery keeps one process's messages to the service in order.
	lastDelivery, nextHeartbeat time.Duration
	lastHealth                  cluster.Health
	checks                      []check
}

// session is a connection to one leader. It delivers in order or breaks.
type session struct {
	leader                    *leader
	accepted, closed, pushing bool
	// concerns lists the shards of which a preview is due.
	concerns []cluster.ShardID
	// levelsDue says that one is due even without those.
	levelsDue bool
	// toldDisk is nil until the node has described its disk.
	toldDisk *cluster.Disk
	updates
}

func (p *process) connected() bool {
	return p.session != nil && !p.session.closed && p.session.leader == p.service.leader
}

func (p *process) keepInTouch() {
	p.noticeLevels()
	if !p.connected() {
		p.register()
	}
	h, last := p.health(), p.lastHealth
	stalling := max(h.DiskWait, last.DiskWait) > tick
	if p.now >= p.nextHeartbeat || stalling || h.Leaving != last.Leaving || !slices.Equal(h.Cut, last.Cut) || !slices.Equal(h.Reached, last.Reached) {
		p.beat()
	}
}

func (p *process) beat() {
	if !p.connected() {
		return
	}
	health := p.health()
	p.nextHeartbeat, p.lastHealth = p.now+p.service.heartbeatEvery()-tick, health
	p.tell(nil, func(s *session, now time.Duration) {
		s.closed = s.leader.planner.Heartbeat(now, p.peer, health) != nil
		if s.leader.planner.HasWork() {
			p.service.planSoon(s.leader)
		}
	})
	p.reportDisk()
}

func (p *process) register() {
	if p.service.leader == nil || p.node.mute.covers(p.now) {
		return
	}
	p.session, p.nextHeartbeat = &session{leader: p.service.leader}, 0
	if ours, b := p.node.disk.binding, p.service.state.Binding(); b.Cluster == ours.Cluster && b.Generation > ours.Generation {
		p.bind(b)
	}
	registration := p.registration()
	p.tell(nil, func(s *session, now time.Duration) {
		p.node.toldRacks, p.node.toldCount = registration.Racks, registration.Count
		err := s.leader.planner.Register(now, registration)
		p.logf("%v registers (%v)", p.peer, err)
		if s.accepted, s.closed = err == nil, err != nil; s.accepted {
			p.checkAdmitted(&registration)
			s.concerns = append(s.concerns, s.leader.planner.Concerns(p.peer.Node)...)
		}
		p.service.planSoon(s.leader)
		p.pushMap()
	})
	for _, r := range p.places {
		if r.report != nil {
			p.sendReport(*r.report)
		}
	}
}

func (p *process) registration() cluster.Registration {
	return cluster.Registration{
		Peer: p.peer, Address: p.node.host + ":" + string(p.node.name), Rack: p.node.rack, Host: p.node.host, Runs: slices.Clone(p.node.disk.runs),
		Binding: p.node.disk.binding, Since: p.version, Memos: p.currentMemos(), Racks: p.node.disk.racks, Count: p.node.disk.count,
		Layout: p.firstLayout, Origins: p.node.disk.origins, Joined: p.node.disk.joined, Removals: p.node.disk.removals,
		AsideFiles: p.node.disk.asideFiles, Recalled: slices.Clone(p.recalled), Knows: p.knows, Levels: p.node.disk.levels,
	}
}

func (p *process) disconnect() {
	p.tell(nil, func(s *session, now time.Duration) {
		s.closed = true
		s.leader.planner.Disconnected(now, p.peer)
		p.service.planSoon(s.leader)
	})
	p.session = nil
}

// progress is the part of p's health that is about its disk and its replicas.
func (p *process) progress() (h cluster.Health) {
	if len(p.unsynced) > 0 {
		h.DiskWait = p.now - p.syncStarted
	}
	for _, stuck := range p.set.Stuck() {
		if r := p.placeFor(stuck.Shard); !r.unseen.covers(p.now) {
			h.Stuck = append(h.Stuck, stuck)
		}
	}
	return h
}

func (p *process) health() cluster.Health {
	h := p.progress()
	h.Reached, h.Leaving, h.Pace, h.Levels = p.reached(), p.leaving, p.pace(), p.node.disk.levels
	for _, peer := range p.chainMates() {
		if p.seemsCut(peer) {
			h.Cut = append(h.Cut, peer)
		} else if said := p.byName[peer.Node].latest.untold(); len(said.Cut) > 0 || said.Trouble != (cluster.Trouble{}) {
			h.Hearsay = append(h.Hearsay, said)
		}
	}
	return h
}

func (p *process) sendReport(report cluster.Report) {
	if p.timed {
		p.queueReport(report)
		return
	}
	p.tell(&report, func(s *session, now time.Duration) {
		p.deliverReport(s.leader, now, report)
		p.service.planSoon(s.leader)
	})
}

// tell sends the leader a message, which still arrives if p dies meanwhile.
func (p *process) tell(report *cluster.Report, handle func(s *session, now time.Duration)) {
	if !p.connected() {
		return
	}
	s := p.session
	deliver := func() {
		if !s.closed && s.leader == p.service.leader {
			handle(s, p.now+s.leader.skew)
		}
	}
	if report != nil && p.network.tap != nil && p.network.tap(envelope{link: link{from: p.node}, report: report, deliver: deliver}) {
		return
	}
	p.lastDelivery = max(p.lastDelivery, p.node.mute.until, s.leader.pause.until, p.now+p.around(p.hop))
	p.world.after(p.lastDelivery-p.now, deliver)
}

// pushMap sends p the news that concerns it. One delta travels at a time, so a slow
// node skips epochs. Now and then it is the whole map, on which nothing may depend.
func (p *process) pushMap() {
	s := p.session
	if p.dead || !p.connected() || !s.accepted || s.pushing || len(s.concerns) == 0 && !s.levelsDue || !p.service.state.Placed() {
		return
	}
	delta, binding := p.service.state.Preview(p.peer.Node, s.concerns), p.service.state.Binding()
	whole := p.nemesis.active && p.chance(0.5/float64(len(p.nodes)))
	if s.concerns, s.levelsDue = nil, false; whole {
		delta = p.service.state.Delta(0)
	}
	s.pushing = true
	wholeMap := p.service.wholeMap()
	deliver := func() {
		p.after(p.node.deaf.remaining(p.now)+p.around(p.hop), func() {
			s.pushing = false
			if p.learn(delta, binding) {
				if p.node.disk.rememberMap(wholeMap, p.peer); whole {
					p.version = max(p.version, delta.Version)
				}
			}
			p.pushMap()
		})
	}
	if p.network.tap == nil || !p.network.tap(envelope{link: link{to: p.node}, delta: delta, deliver: deliver}) {
		deliver()
	}
}

// learn acts on a delta from a service with that binding, and reports whether the node's folder allows that.
func (p *process) learn(delta *cluster.Delta, binding cluster.Binding) bool {
	if !p.bind(binding) {
		return false
	}
	p.storeLevels(delta.Levels)
	p.level = min(max(p.level, delta.Levels.InForce), p.knows)
	if p.versions == nil {
		p.versions = map[cluster.ShardID]cluster.MapVersion{}
	}
	var news []*cluster.Config
	for _, c := range delta.Shards {
		if p.versions[c.Shard] < delta.Version {
			p.versions[c.Shard] = delta.Version
			news = append(news, c)
		}
	}
	p.configure(news...)
	return true
}
