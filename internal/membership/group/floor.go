package group

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/sleep"
)

const floorReview = time.Second

// reviewFloor asks again while the log is below its floor and nobody wins: the
// member that set the floor may since have lost its own log.
func (g *Group) reviewFloor(ctx context.Context) {
	for sleep.For(ctx, floorReview) {
		g.mu.Lock()
		below, leaderless := g.belowFloorLocked(), g.node.BasicStatus().Lead == 0
		if !below || !leaderless {
			g.waitingFor = ""
		}
		g.mu.Unlock()
		if !below {
			return
		}
		if !leaderless {
			continue
		}
		v, err := g.inquire(ctx).judge()
		g.mu.Lock()
		g.waitingFor = ""
		if err != nil {
			g.waitingFor = err.Error()
		} else if v.floor.before(g.floor) {
			g.floor = v.floor
		}
		g.mu.Unlock()
	}
}

func (g *Group) belowFloorLocked() bool {
	if !g.disk.standing().Last.before(g.floor) {
		g.floor = position{}
	}
	return g.floor != position{}
}

// overratedLocked reports whether m shows that a leader from before this start
// counts on entries that the disk has forgotten. Raft would commit whatever the
// log has in their place, and the leader would never send them again. A
// heartbeat's commit point is at most what the member has acknowledged, and
// a log that ends in the leader's term is a prefix of the leader's.
func (g *Group) overratedLocked(m *raftpb.Message) bool {
	if m.Type != raftpb.MsgHeartbeat || m.Term != g.rejoined {
		return false
	}
	status, last := g.node.BasicStatus(), g.disk.standing().Last
	return status.Term == m.Term && m.Commit > status.Commit && (last.Term != m.Term || m.Commit > last.Index)
}

// sparesLeaderLocked reports whether the member ignores a leader that overrates it, until this run has lasted long
// enough to be worth an election. A leader that cannot do without it steps down, and the member then votes.
func (g *Group) sparesLeaderLocked() bool {
	return g.overrated && g.node.BasicStatus().Term == g.rejoined && time.Since(g.rejoinedAt) < longestElection
}

// heedsLocked is the filter on messages that come in.
func (g *Group) heedsLocked(m *raftpb.Message) bool {
	switch m.Type {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !g.belowFloorLocked() || !position{m.LogTerm, m.Index}.before(g.floor)
	case raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		// These are all that can make a member a candidate.
		return !g.belowFloorLocked() || m.Reject
	}
	return true
}
