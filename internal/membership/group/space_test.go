package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAnswersDoNotPileUpWhileAWriteWaitsForSpace(t *testing.T) {
	m := newWorld(t, 3).members[0]
	g, err := m.open()
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	charter := Charter{Cluster: "c", Founders: m.peers}
	if err := g.disk.adopt(charter); err != nil {
		t.Fatal(err)
	}
	if err := g.startRaft(t.Context(), verdict{roster: charter.roster()}); err != nil {
		t.Fatal(err)
	}
	g.options.OutOfSpace = func() bool { return true }
	g.disk.writes.Add(1)
	for range 100 {
		g.step([]raftpb.Message{
			{Type: raftpb.MsgHeartbeat, From: 2, To: g.id, Term: 5},
			{Type: raftpb.MsgPreVote, From: 3, To: g.id, Term: 4},
		}, m.peers[1])
	}
	if term, kept := g.node.BasicStatus().Term, len(g.node.Ready().Messages); term != 5 || kept != 1 {
		t.Fatalf("the member is in term %d, and keeps %d answers", term, kept)
	}
}
