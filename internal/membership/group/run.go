package group

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Run takes part in the group until ctx ends, the disk fails or the member is no longer one.
func (g *Group) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	// The wait is not deferred: a panic may hold the mutex that the workers need, and must end the process.
	err := g.drive(ctx, cancel)
	cancel(err)
	g.workers.Wait()
	return context.Cause(ctx)
}

// drive is the only goroutine that gives Raft a message or a tick, and it gives none while a Ready is out.
// A snapshot takes effect as it is stepped, so the Ready's older entries would be applied on top of it.
func (g *Group) drive(ctx context.Context, stop context.CancelCauseFunc) error {
	v, err := g.begin(ctx)
	if err != nil {
		return err
	}
	if err := g.startRaft(ctx, v); err != nil {
		return err
	}
	g.workers.Go(func() { g.reviewFloor(ctx) })
	g.workers.Go(func() { g.reviewSeat(ctx, stop) })
	// Go's race detector can crash when goroutines of one synctest bubble receive
	// from timers that are due already, as they would be with a wait of zero.
	timer := time.NewTimer(time.Nanosecond)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			g.mu.Lock()
			g.node.Tick()
			g.tickedAt = time.Now()
			timer.Reset(g.untilTickLocked())
			g.mu.Unlock()
		case d := <-g.inbox:
			g.step(d)
			for range len(g.inbox) {
				g.step(<-g.inbox)
			}
		case <-g.wake:
		}
		if err := g.handleReady(ctx); err != nil {
			return err
		}
	}
}

func (g *Group) startRaft(ctx context.Context, v verdict) error {
	id := v.roster.id(g.options.Address)
	node, err := raft.NewRawNode(&raft.Config{
		ID: id, Storage: g.disk.memory, Logger: raftLogger{g.options.Logger},
		HeartbeatTick: 1, ElectionTick: electionTicks, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 64, MaxInflightBytes: 16 << 20,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	if err != nil {
		return err
	}
	// A new term unseats any leader, so there is no point in waiting to hear from one.
	for i := 1; i < electionTicks && !v.led; i++ {
		node.Tick()
	}
	snapshot, err := g.disk.memory.Snapshot()
	if err != nil {
		return err
	}
	var first Update
	g.mu.Lock()
	g.node, g.id, g.floor, g.waitingFor, g.tickedAt = node, id, v.floor, "", time.Now()
	if v.led {
		g.rejoined, g.rejoinedAt = v.term, time.Now()
	}
	g.learnLocked(v.roster)
	err = g.restoreLocked(snapshot, &first)
	first.Roster = g.newest
	g.mu.Unlock()
	if err != nil {
		return err
	}
	return g.emit(ctx, first)
}

// handleReady does one round of what Raft has ready: store, then send, then apply.
func (g *Group) handleReady(ctx context.Context) error {
	g.mu.Lock()
	compact, unseated := g.compaction, g.unseated
	g.compaction = nil
	g.mu.Unlock()
	if unseated {
		return errors.New("the other members have gone on without this one, on an operator's word; it rejoins when it is started again")
	}
	if err := g.disk.storePin(); err != nil {
		return err
	}
	if compact != nil {
		if err := compact(); err != nil {
			return err
		}
	}
	g.mu.Lock()
	if !g.node.HasReady() {
		g.mu.Unlock()
		return nil
	}
	ready := g.node.Ready()
	g.mu.Unlock()

	began := time.Now()
	if err := g.disk.save(ready.HardState, ready.Entries, ready.Snapshot); err != nil {
		return err
	}
	took, wasLeading := time.Since(began), g.leading
	g.mu.Lock()
	if ready.MustSync {
		// An election takes a few syncs, and must fit in its own time-out.
		g.tick = min(max(took/3, tick), slowestTick)
	}
	u, err := g.advanceLocked(ctx, ready)
	g.mu.Unlock()
	g.wake.Raise()
	if err != nil || !u.Restore && len(ready.CommittedEntries) == 0 && u.Leading == wasLeading {
		return err
	}
	return g.emit(ctx, u)
}

func (g *Group) advanceLocked(ctx context.Context, ready raft.Ready) (u Update, err error) {
	if !raft.IsEmptySnap(ready.Snapshot) {
		if err := g.restoreLocked(ready.Snapshot, &u); err != nil {
			return u, err
		}
	}
	for _, e := range ready.CommittedEntries {
		if err := g.applyLocked(e, &u); err != nil {
			return u, err
		}
	}
	for i := range ready.Messages {
		g.sendLocked(ctx, &ready.Messages[i])
	}
	g.node.Advance(ready)

	g.leading = 0
	s := g.node.BasicStatus()
	if s.RaftState == raft.StateLeader && s.Term == g.applied.Term {
		g.leading = s.Term
	}
	if s.Lead != raft.None && s.Term == g.proposedIn {
		g.begun = s.Term
	}
	u.Leading, u.Begun, u.Roster = g.leading, g.begun, g.newest
	if g.sinceSnapshot > g.options.SnapshotAfter {
		g.sinceSnapshot = 0
		index, members, roster := g.applied.Index, g.members, g.roster
		u.Compact = func(state []byte) {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.compaction = func() error { return g.disk.compact(index, members, encodeSnapshot(roster, state)) }
		}
	}
	return u, nil
}

func (g *Group) restoreLocked(s raftpb.Snapshot, u *Update) (err error) {
	g.applied, g.members, g.sinceSnapshot = position{s.Metadata.Term, s.Metadata.Index}, s.Metadata.ConfState, 0
	u.Restore = true
	g.roster, u.Snapshot, err = decodeSnapshot(s.Data)
	g.learnLocked(g.roster)
	g.noteContactLocked()
	return err
}

func (g *Group) applyLocked(e raftpb.Entry, u *Update) error {
	g.applied = position{e.Term, e.Index}
	g.sinceSnapshot += len(e.Data) + entryOverhead
	switch {
	case e.Type == raftpb.EntryConfChangeV2:
		change, roster, err := decodeChange(e, g.roster)
		if err != nil {
			return err
		}
		g.roster, g.members = roster, *g.node.ApplyConfChange(change)
		g.learnLocked(roster)
		// A new member refuses a snapshot from before it joined.
		g.sinceSnapshot += g.options.SnapshotAfter
	case len(e.Data) == 0:
	case e.Data[0] == kindFresh:
		g.freshEntries[string(e.Data[1:])].Raise()
	default:
		data, err := unpack(e.Data)
		if err != nil {
			return err
		}
		// A replay's time follows the whole size.
		g.sinceSnapshot += len(data) - len(e.Data[1:])
		u.Entries, g.proposedIn = append(u.Entries, data), e.Term
	}
	return nil
}

func (g *Group) learnLocked(r Roster) {
	if r.Version > g.newest.Version {
		g.newest = r
	}
	for _, seat := range r.Seats {
		g.addresses[seat.ID] = seat.Address
	}
}

func (g *Group) emit(ctx context.Context, u Update) error {
	select {
	case g.updates <- u:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
