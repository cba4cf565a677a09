package sim

import (
	"cmp"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/state"
	"example.com/catena/internal/replication/mesh"
)

// Random runs vary when nodes and the leader speak, since safety must not depend
// on it. A timed run needs the frames that the server sends, at the times that
// it sends them. This file models those.

// raftPackets is an entry for each of two followers, and their answers.
const raftPackets = 4

// port is a timed leader's end of all streams.
type port struct {
	// nextChange is the earliest time for the next plan, and idleAt when the queue will be empty.
	nextChange, idleAt time.Duration
	// quickAt and slowAt are the last places given on the tracks for the whole map.
	quickAt, slowAt time.Duration
	// leisureAt is the same for the previews that no chain waits for.
	leisureAt time.Duration
}

// stream is a timed process's end, with the links that its heartbeats report on.
type stream struct {
	neighbours []neighbour
	unsent     []cluster.Report
	reported   map[cluster.ShardID]cluster.Report
	// previewAt is when a preview that no chain waits for has its turn.
	previewAt time.Duration
	nudged    bool
	// interval is the gap between heartbeats that the leader last named.
	interval time.Duration
	// silentTicks is the limit on silence that it last named, if any.
	silentTicks int
	// frames counts those sent, so that each cancels the timer of the one before.
	frames           int
	nextPing, downAt time.Duration
}

// updates is what a timed leader knows of one session's copy of the whole map.
type updates struct {
	version        cluster.MapVersion
	asked, onTrack bool
}

type neighbour struct {
	other *process
	// quiet counts the mesh's ticks without a byte from the other.
	quiet  int
	silent bool
}

// enqueue returns how long packets take to get through the leader's machine.
// Both directions share the queue, since each frame that arrives is acknowledged.
func (sv *service) enqueue(l *leader, packets int) time.Duration {
	if sv.packetRate <= 0 {
		return 0
	}
	l.idleAt = max(l.idleAt, sv.now) + time.Duration(packets)*time.Second/time.Duration(sv.packetRate)
	sv.drill.report.LongestQueue = max(sv.drill.report.LongestQueue, l.idleAt-sv.now)
	return l.idleAt - sv.now
}

func (p *process) findNeighbour(other *process) int {
	return slices.IndexFunc(p.neighbours, func(n neighbour) bool { return n.other == other })
}

func (p *process) setNeighbours() {
	var next []neighbour
	for _, r := range p.places {
		if r.told == nil || r.told.Index(p.peer) < 0 {
			continue
		}
		for _, m := range r.told.Members {
			n := neighbour{other: p.byName[m.Node].latest, quiet: -mesh.NewcomerTicks}
			if i := p.findNeighbour(n.other); i >= 0 {
				n = p.neighbours[i]
			}
			if n.other != p && !slices.Contains(next, n) {
				next = append(next, n)
			}
		}
	}
	p.neighbours = next
}

// tickStream notes silent neighbours. One that does not know that it is a
// neighbour sends no keep-alives, so a late preview can bring an accusation.
func (p *process) tickStream() {
	for i := range p.neighbours {
		n := &p.neighbours[i]
		wasSilent := n.silent
		if n.quiet += int(tick / mesh.TickEvery); !p.network.blocked(link{n.other.node, p.node}, tick) && n.other.findNeighbour(p) >= 0 {
			n.quiet = min(n.quiet, 0)
		}
		if n.silent = n.quiet >= cmp.Or(p.silentTicks, mesh.SilentTicks); n.silent != wasSilent {
			p.nudge()
		}
	}
	if p.session == nil || !slices.Equal(p.reached(), p.lastHealth.Reached) {
		p.nudge()
	}
	if p.nextPing == 0 {
		p.nextPing = p.now + p.upTo(feed.PingEvery)
	}
	if p.now >= p.nextPing {
		p.nextPing += feed.PingEvery
		if l := p.service.leader; l != nil {
			ticks := int(l.planner.ReportAfter() / mesh.TickEvery)
			p.sendPaced(func() { p.silentTicks = ticks })
		}
	}
}

// nudge has a frame sent once the present batch of events is over.
func (p *process) nudge() {
	if !p.nudged {
		p.nudged = true
		p.after(0, p.sendUp)
	}
}

func (p *process) queueReport(r cluster.Report) {
	if p.reported == nil {
		p.reported = map[cluster.ShardID]cluster.Report{}
	}
	if !r.CanWait(p.reported[r.Shard]) {
		p.nudge()
	}
	p.reported[r.Shard], p.unsent = r, append(p.unsent, r)
}

// sendUp sends one frame: a heartbeat, the new reports, and a hello if there is no session.
func (p *process) sendUp() {
	l, hello, reports := p.service.leader, p.session == nil, p.unsent
	if p.nudged, p.unsent = false, nil; l == nil || p.node.mute.covers(p.now) {
		return
	}
	if hello {
		p.session, p.interval, reports = &session{leader: l}, p.service.heartbeatEvery(), nil
		for _, r := range p.places {
			if r.report != nil {
				reports = append(reports, *r.report)
			}
		}
	}
	health := cluster.Health{Reached: p.reached()}
	p.lastHealth = health
	for _, n := range p.neighbours {
		if n.silent {
			health.Cut = append(health.Cut, n.other.peer)
		}
	}
	p.tell(nil, func(s *session, _ time.Duration) {
		p.drill.received = append(p.drill.received, p.now)
		p.world.after(p.service.enqueue(l, 1), func() {
			if p.service.leader == l {
				p.takeFrame(s, hello, health, reports)
			}
		})
	})
	p.frames++
	frame := p.frames
	p.after(p.interval, func() {
		if p.frames == frame {
			p.nudge()
		}
	})
}

// takeFrame is the leader's side of sendUp.
func (p *process) takeFrame(s *session, hello bool, health cluster.Health, reports []cluster.Report) {
	planner, now := s.leader.planner, p.now+s.leader.skew
	if hello {
		if err := planner.Register(now, p.registration()); err != nil {
			p.failf("%v cannot register: %v", p.peer, err)
		}
		s.accepted, s.concerns = true, planner.Concerns(p.peer.Node)
		p.queuePreview(p.service.state.Missed(s.concerns, reports))
	}
	if err := planner.Heartbeat(now, p.peer, health); err != nil {
		p.failf("the heartbeat of %v is refused: %v", p.peer, err)
	}
	for _, r := range reports {
		p.deliverReport(s.leader, now, r)
	}
	s.asked = true
	if p.queueUpdate(); hello || planner.HasWork() {
		p.service.planSoon(s.leader)
	}
}

// sendDown sends a frame from the leader. Frames keep their order.
func (p *process) sendDown(arrive func()) {
	l := p.service.leader
	if l == nil {
		return
	}
	p.drill.sent = append(p.drill.sent, p.now)
	p.downAt = max(p.downAt, p.now+p.service.enqueue(l, 1)+p.around(p.hop))
	p.after(p.downAt-p.now, func() {
		if p.service.leader == l && !p.node.deaf.covers(p.now) {
			arrive()
		}
	})
}

func (sv *service) heartbeatEvery() time.Duration {
	return sv.planner.HeartbeatEvery(sv.state.NodeCount())
}

// sendPaced sends a frame that also names the gap between heartbeats.
func (p *process) sendPaced(arrive func()) {
	if !p.connected() {
		return
	}
	interval := p.service.heartbeatEvery()
	p.sendDown(func() {
		p.interval = interval
		arrive()
	})
}

// queuePreview sends one at once if a chain waits for it, and otherwise in its turn.
func (p *process) queuePreview(awaited bool) {
	const gap = time.Second / membership.LeisureRate
	switch s := p.session; {
	case !p.connected() || !s.accepted:
	case awaited:
		p.sendPreview()
	case p.previewAt == 0:
		s.leader.leisureAt = max(s.leader.leisureAt+gap, p.now-membership.LeisureBurst*gap)
		at := max(s.leader.leisureAt, p.now)
		p.previewAt = at
		p.after(at-p.now, func() {
			if p.previewAt == at {
				p.sendPreview()
			}
		})
	}
}

func (p *process) sendPreview() {
	if p.previewAt = 0; !p.connected() || !p.session.accepted {
		return
	}
	delta, binding := p.service.state.Preview(p.peer.Node, p.session.concerns), p.service.state.Binding()
	p.session.concerns = nil
	p.sendPaced(func() {
		p.learn(delta, binding)
		p.setNeighbours()
	})
}

// publish passes a committed change on.
func (sv *service) publish(change *state.Change) {
	for _, awaited := range []bool{true, false} {
		for _, record := range change.Shards {
			for _, name := range record.Concerned() {
				if p := sv.byName[name].latest; p.connected() && len(p.session.concerns) > 0 && sv.state.Awaits(record, name) == awaited {
					p.queuePreview(awaited)
				}
			}
		}
	}
	for _, n := range change.Nodes {
		sv.byName[n.Name].latest.queuePreview(false)
	}
	for _, n := range sv.nodes {
		n.latest.queueUpdate()
	}
}

// queueUpdate gives p a place on a track for the whole map, if it is behind. A herald asks for
// each. Updates only load the leader here. They are taken to be empty, which
// lets the most of them through.
func (p *process) queueUpdate() {
	s := p.session
	if !p.connected() || !s.accepted || s.onTrack || s.version == p.service.state.Version() || p.node.herald && !s.asked {
		return
	}
	last, gap := &s.leader.slowAt, membership.FrameCost*time.Second/membership.SlowRate
	if p.node.herald {
		last, gap = &s.leader.quickAt, membership.FrameCost*time.Second/membership.QuickRate
	}
	*last, s.onTrack = max(*last+gap, p.now), true
	p.after(*last-p.now, func() {
		if p.session != s {
			return
		}
		s.updates = updates{version: p.service.state.Version()}
		p.sendPaced(func() {
			if p.node.herald {
				p.nudge()
			}
		})
	})
}

// replaceLeader kills the leader. Its successor tells every node, and they all greet it.
func (sv *service) replaceLeader() {
	sv.depose()
	sv.after(sv.electionTime(), func() {
		sv.elect()
		for _, n := range sv.nodes {
			p := n.latest
			p.sendDown(func() {
				p.session = nil
				p.nudge()
			})
		}
	})
}
