package plan

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Hears reports whether the heartbeats of a node that has registered arrive.
func (p *Planner) Hears(name cluster.NodeName) bool { return p.node(name).inContact() }

// Limits returns how long a node may be silent, and a disk stalled, at present.
func (p *Planner) Limits() (silence, stall time.Duration) { return p.detector.Limits() }

// ReportAfter returns how long a neighbour may be silent before a node should report that.
func (p *Planner) ReportAfter() time.Duration { return p.detector.ReportAfter() }

// LedFor says for how long this leadership has really lasted, where the caller's clock leaves some of that out.
func (p *Planner) LedFor(d time.Duration) { p.clock = max(p.clock, p.ledFrom+d) }

// Register starts a session. After it the node must send all its reports again.
// After a refusal it may try again.
func (p *Planner) Register(now time.Duration, r cluster.Registration) error {
	p.advance(now)
	if r.Node == "" || r.Run == 0 {
		return errors.New("a node must register with a name and a run ID")
	}
	if err := p.Upgrader.refuseOldProgram(&r); err != nil {
		return err
	}
	if err := p.Rebuilder.admit(&r); err != nil {
		return err
	}
	if err := p.Upgrader.checkProgram(&r); err != nil {
		return err
	}
	if err := p.Registrar.checkRackName(&r); err != nil {
		return err
	}
	n := p.node(r.Node)
	if err := p.Registrar.checkClaim(n, &r); err != nil {
		return err
	}
	if err := p.Upgrader.checkFolderLevel(&r); err != nil {
		return err
	}
	if n.Run == 0 {
		p.placer.arrivalAt = p.now
	}
	p.heard(n)
	for _, m := range r.Memos {
		p.learnCessions(m.Cessions)
	}
	p.recoverer.noteMemos(n, r.Memos)
	n.Registration, n.Memos = r, nil
	n.session++
	n.listedCopies, n.presence = false, cluster.OutOfReach
	p.keeper.noteFolder(n, r.Memos)
	p.restart.reviewed = false
	p.detector.Register(n.health, n.Run, n.Rack)
	p.enrol(n)
	p.save(n)
	p.touchNode(n)
	return nil
}

// Concerns returns the shards that concern a node which has registered. Any that
// a Change in flight adds to them will come with that Change.
func (p *Planner) Concerns(name cluster.NodeName) []cluster.ShardID {
	return slices.Clone(p.node(name).shards)
}

// Heartbeat takes a node's health. An error means that the run has been
// replaced or removed, or that the service is behind, and the session should end.
func (p *Planner) Heartbeat(now time.Duration, peer cluster.Peer, h cluster.Health) error {
	p.advance(now)
	n := p.registered(peer)
	if n == nil {
		return fmt.Errorf("run %q is not registered", peer)
	}
	if err := p.Rebuilder.Halted(); err != nil {
		return err
	}
	if err := p.Upgrader.checkProgram(&n.Registration); err != nil {
		return err
	}
	n.Levels = n.Levels.Join(h.Levels)
	if !n.listedCopies {
		n.listedCopies = true
		for _, s := range p.keeper.alarmedShards(n) {
			p.touch(s)
		}
	}
	p.heard(n)
	p.detector.Heartbeat(n.health, h)
	return nil
}

// Disconnected says that a session's connection has closed. With a neighbour's
// word that is enough to declare the node failed, with no wait for silence.
func (p *Planner) Disconnected(now time.Duration, peer cluster.Peer) {
	p.advance(now)
	if n := p.registered(peer); n != nil {
		p.detector.Disconnected(n.health)
	}
}

// Report takes a replica's report. One from a run that is not registered is ignored.
func (p *Planner) Report(now time.Duration, peer cluster.Peer, r cluster.Report) {
	p.advance(now)
	n := p.registered(peer)
	if n == nil || r.Shard >= cluster.MaxShards {
		return
	}
	p.learnCessions(r.KnownCessions())
	s := p.shardOrAwaited(r.Shard)
	before, _ := s.report(n)
	s.reports = slices.DeleteFunc(s.reports, func(old report) bool { return old.from == n || old.stale() })
	s.reports = append(s.reports, report{Report: r, from: n, session: n.session})
	if len(s.members) > 0 && s.members[0] == n {
		s.access, s.unchecked = r.Access, r.Unchecked
	}
	if r.Committed.Epoch == s.record.Config.LastOpened() {
		s.committed = later(s.committed, r.Committed)
	}
	if !r.OnlyAdvances(before) && int(s.id) < len(p.shards) {
		p.touch(s)
	}
}

// Probes returns the runs that must be asked for a heartbeat now. Call it after Plan.
func (p *Planner) Probes(now time.Duration) []cluster.Peer {
	p.advance(now)
	return p.detector.Probes()
}

// Checks returns the peers whose links a probe of that node must have it try.
func (p *Planner) Checks(name cluster.NodeName) []cluster.Peer {
	return p.detector.Checks(p.node(name).health)
}

// HasWork reports whether an event has left a shard to decide.
func (p *Planner) HasWork() bool { return len(p.dirty) > 0 }

// ReportDisk takes a node's account of its disk. One from a run that is not registered is ignored.
func (p *Planner) ReportDisk(now time.Duration, peer cluster.Peer, d cluster.Disk) {
	p.advance(now)
	n := p.registered(peer)
	if n == nil {
		return
	}
	if d.State != n.disk.State || !slices.Equal(d.Refused, n.disk.Refused) {
		p.touchNode(n)
	}
	// The loads depend on what the node refuses.
	recounted := n.shards
	if slices.Equal(d.Refused, n.disk.Refused) {
		recounted = nil
	}
	for _, id := range recounted {
		p.shards[id].count(-1)
	}
	n.disk, n.summed = d, false
	for _, id := range recounted {
		p.shards[id].count(+1)
	}
	for _, id := range n.shards {
		p.shards[id].measure()
	}
}

// ReportCalls takes the rates of a node's replicas. One from a run that is not registered is ignored.
func (p *Planner) ReportCalls(now time.Duration, peer cluster.Peer, calls map[cluster.ShardID]cluster.Calls) {
	p.advance(now)
	if n := p.registered(peer); n != nil {
		n.calls = calls
	}
}
