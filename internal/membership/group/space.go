package group

import "go.etcd.io/raft/v3/raftpb"

// waitsForSpace reports whether Raft is held up by a write to a full disk.
func (g *Group) waitsForSpace() bool {
	return g.options.OutOfSpace != nil && g.options.OutOfSpace() && g.disk.writes.Load() > 0
}

// pilesUpLocked reports whether m is sent again and again to a member that waits for space. That
// wait may last for days, and Raft would keep an answer to each in memory until its end.
func (g *Group) pilesUpLocked(m *raftpb.Message) bool {
	return g.waitsForSpace() && (m.Type == raftpb.MsgPreVote || m.Type == raftpb.MsgHeartbeat && m.Term <= g.node.BasicStatus().Term)
}
