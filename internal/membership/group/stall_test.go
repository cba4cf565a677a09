package group

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/protocol/wire"
)

type stalledFile struct {
	vfs.File
	resumed <-chan struct{}
}

func (f stalledFile) Sync() error {
	<-f.resumed
	return f.File.Sync()
}

// stall holds up the member's syncs until resume is called.
func (m *member) stall() (resume func()) {
	resumed := make(chan struct{})
	synctest.Wait()
	g := m.running()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.file = stalledFile{g.disk.file, resumed}
	return func() { close(resumed) }
}

// tell sends the member a message, as its peers would.
func (m *member) tell(message raftpb.Message) error {
	g := m.running()
	message.To = g.id
	_, err := g.post(m.world.Context(), m.address, messagesPath, bytes.NewReader(wire.AppendBytes([]byte{wireFormat}, mustMarshal(&message))), time.Second)
	return err
}

// lastStanding stops all members but one follower, for which the test then plays the leader.
func lastStanding(t *testing.T) (m *member, leader uint64) {
	w := startWorld(t, 3)
	first, followers := w.roles()
	leader = first.running().id
	time.Sleep(time.Second)
	first.stop()
	followers[1].stop()
	return followers[0], leader
}

func TestASnapshotDuringAWriteIsNotOverlaidWithAnOlderChangeOfMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, leader := lastStanding(t)
		g := m.running()
		now := g.disk.standing()
		gone := now.Committed.Seats[slices.IndexFunc(now.Committed.Seats, func(s Seat) bool { return s.ID != g.id && s.ID != leader })]
		change := now.Committed.replacement(gone.Address, "new:1")
		entry := raftpb.Entry{Type: raftpb.EntryConfChangeV2, Term: now.Term, Index: now.Last.Index + 1, Data: mustMarshal(&change)}
		_, roster, _ := decodeChange(entry, now.Committed)
		later := raftpb.Snapshot{Data: encodeSnapshot(roster, nil), Metadata: raftpb.SnapshotMetadata{Term: now.Term, Index: entry.Index + 100}}
		for _, seat := range roster.Seats {
			later.Metadata.ConfState.Voters = append(later.Metadata.ConfState.Voters, seat.ID)
		}

		resume := m.stall()
		for _, message := range []raftpb.Message{
			{Type: raftpb.MsgApp, From: leader, Term: now.Term, LogTerm: now.Last.Term, Index: now.Last.Index, Entries: []raftpb.Entry{entry}, Commit: entry.Index},
			{Type: raftpb.MsgSnap, From: leader, Term: now.Term, Snapshot: &later},
		} {
			if err := m.tell(message); err != nil {
				t.Fatal(err)
			}
		}
		resume()
		synctest.Wait()
		g.mu.Lock()
		defer g.mu.Unlock()
		if status := g.node.Status(); status.Applied != later.Metadata.Index || len(status.Config.Voters[1]) > 0 {
			t.Errorf("at entry %d the members are %v", status.Applied, status.Config)
		}
	})
}

func TestMessagesDoNotPileUpWhileAWriteWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, leader := lastStanding(t)
		term := m.running().disk.standing().Term + 1
		resume, taken := m.stall(), 0
		for range 2 * maxDeliveries {
			if m.tell(raftpb.Message{Type: raftpb.MsgHeartbeat, From: leader, Term: term}) == nil {
				taken++
			}
		}
		resume()
		if synctest.Wait(); taken != 1+maxDeliveries || m.running().disk.standing().Term != term {
			t.Errorf("the member took %d batches, and is in term %d", taken, m.running().disk.standing().Term)
		}
	})
}

func TestALeaderThatWaitsForItsDiskDoesNotClaimToLead(t *testing.T) {
	for _, size := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			w := startWorld(t, size)
			leader, _ := w.roles()
			g := leader.running()
			w.isolate(leader)
			resume := leader.stall()
			if err := g.Propose(g.disk.standing().Term, []byte("late")); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Second)
			if a := g.answer(); a.Leading || a.Waiting == "" || g.Leads() {
				t.Errorf("of %d members, the stalled leader says %s", size, mustJSON(a))
			}
			resume()
		})
	}
}

func TestTheLeadersClockStandsWhileItIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		leader, followers := w.roles()
		g := leader.running()
		passes := func(d time.Duration) time.Duration {
			before := g.Clock()
			time.Sleep(d)
			return g.Clock() - before
		}
		g.Tolerate(time.Minute)
		followers[0].stop()
		time.Sleep(time.Second)
		if passed := passes(time.Second); passed != time.Second {
			t.Errorf("with a quorum, a second took %v", passed)
		}
		followers[1].deafen(true)
		if passed := passes(300 * time.Millisecond); passed > contactLasts {
			t.Errorf("without one, %v passed", passed)
		}
		followers[1].deafen(false)
		time.Sleep(slowestTick + tick)
		if o := g.LastOutage(); o.End.Sub(o.Start) < 300*time.Millisecond-contactLasts || time.Since(o.End) > time.Second {
			t.Errorf("the outage is %+v", o)
		}
	})
}

func TestAMemberThatWasReplacedWhileItWasCutOffStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		_, followers := w.roles()
		old := followers[0]
		stop := old.stop
		defer stop()
		w.isolate(old)
		old.stop = func() {}
		w.replace(old, "new:1")
		w.mustCommit()
		w.heal()
		if slices.ContainsFunc(old.running().Survey(t.Context()), func(s Sighting) bool { return s.Address == old.address }) {
			t.Error("it counts itself among the members")
		}
		w.awaitFailure(old, "was replaced")
	})
}
