package group

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/wake"
)

// Raft's messages travel in batches, as one POST at a time to each member. A
// request has a deadline, so a connection that has died in silence is replaced
// without any keep-alive of its own. A batch is a format byte and then messages.
const (
	// senderHeader lets a member with an old roster answer one that it does not know yet.
	senderHeader = "Catena-Sender"
	// maxBatch bounds a member's queue, and so also a snapshot.
	maxBatch = 64 << 20
	// maxDeliveries bounds the batches that wait while a write does, which for space may be days. Raft sends the rest again.
	maxDeliveries = 256
	// A batch may take sendTimeout, and a second more for each slowestLink bytes.
	sendTimeout = time.Second
	slowestLink = 1 << 20
)

// outbox holds the messages that wait for one member. The group's mutex guards it.
type outbox struct {
	address     string
	batch       []byte
	hasSnapshot bool
	wake        wake.Flag
	// answeredAt is when the member last took a batch, and failing says that it did not take the latest.
	answeredAt time.Time
	failing    bool
	// quickest is the least time that a batch has taken.
	quickest time.Duration
}

// sendLocked queues m, or drops it if the queue is full: Raft sends again.
func (g *Group) sendLocked(ctx context.Context, m *raftpb.Message) {
	if m.Type == raftpb.MsgPreVote && g.sparesLeaderLocked() {
		// The leader would take the gaps between these for delays, and be slow to step down.
		return
	}
	box := g.outboxes[m.To]
	if box == nil && g.addresses[m.To] != "" {
		box = &outbox{address: g.addresses[m.To], wake: wake.New(), quickest: sendTimeout}
		g.outboxes[m.To] = box
		id := m.To
		g.workers.Go(func() { g.deliver(ctx, id, box) })
	}
	if box == nil || len(box.batch)+m.Size()+16 > maxBatch {
		g.reportLocked(m.To, m.Type == raftpb.MsgSnap, false)
		return
	}
	if len(box.batch) == 0 {
		box.batch = []byte{wireFormat}
	}
	box.batch = wire.AppendBytes(box.batch, mustMarshal(m))
	box.hasSnapshot = box.hasSnapshot || m.Type == raftpb.MsgSnap
	box.wake.Raise()
}

func (g *Group) deliver(ctx context.Context, id uint64, box *outbox) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-box.wake:
		case <-time.After(pulseEvery):
		}
		g.mu.Lock()
		batch, hasSnapshot := box.batch, box.hasSnapshot
		box.batch, box.hasSnapshot = nil, false
		if len(batch) == 0 && (g.wantsPulseLocked(id) || g.missesLocked(id)) {
			batch = []byte{wireFormat}
		}
		g.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		timeout := sendTimeout + time.Duration(len(batch)/slowestLink)*time.Second
		began := time.Now()
		_, err := g.post(ctx, box.address, messagesPath, bytes.NewReader(batch), timeout)
		g.mu.Lock()
		g.reportLocked(id, hasSnapshot, err == nil)
		g.noteDeliveryLocked(id, err)
		if box.failing = err != nil; err == nil {
			box.answeredAt, box.quickest = time.Now(), min(time.Since(began), box.quickest)
			g.noteContactLocked()
		}
		g.mu.Unlock()
	}
}

func (g *Group) reportLocked(id uint64, snapshot, delivered bool) {
	status := raft.SnapshotFinish
	if !delivered {
		g.node.ReportUnreachable(id)
		status = raft.SnapshotFailure
	}
	if snapshot {
		g.node.ReportSnapshot(id, status)
	}
}

func (g *Group) serveMessages(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBatch))
	var messages []raftpb.Message
	if err == nil {
		messages, err = decodeBatch(body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	sender := r.Header.Get(senderHeader)
	g.mu.Lock()
	started := g.node != nil
	g.caller = sender
	g.mu.Unlock()
	if !started {
		http.Error(w, "this member has not started Raft yet", http.StatusServiceUnavailable)
		return
	}
	if !transport.SameCluster(w, r, g.Cluster()) || len(messages) == 0 {
		return
	}
	select {
	case g.inbox <- delivery{messages, sender, time.Now()}:
	default:
		http.Error(w, "this member is waiting for its disk", http.StatusServiceUnavailable)
	}
}

// delivery is a batch that waits for the goroutine of Run.
type delivery struct {
	messages []raftpb.Message
	sender   string
	at       time.Time
}

func (g *Group) step(d delivery) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range d.messages {
		m := &d.messages[i]
		g.unseated = g.unseated || m.To > g.id
		if m.To == g.id && g.heedsLocked(m) {
			if g.addresses[m.From] == "" {
				g.addresses[m.From] = d.sender
			}
			overrated := g.overratedLocked(m)
			if g.overrated = g.overrated || overrated; m.Term == g.rejoined && g.sparesLeaderLocked() {
				continue
			}
			if overrated {
				// Any message of a later term moves Raft to it, which unseats the leader. Raft would refuse a reply
				// from a leader that this log does not know yet.
				m = &raftpb.Message{Type: raftpb.MsgForgetLeader, From: m.From, To: m.To, Term: m.Term + 1}
			}
			// Step refuses only messages from strangers, which are to be ignored.
			_ = g.node.Step(*m)
			if g.followsLocked(m.From) || g.followsLocked(g.id) {
				g.ended = 0
			}
		}
	}
	if s := g.node.BasicStatus(); s.Lead != raft.None {
		g.gaps.hear(d.at, s.Term)
	}
}

func decodeBatch(batch []byte) ([]raftpb.Message, error) {
	d := wire.NewDecoder(batch)
	if err := checkFormat(int(d.Byte())); err != nil {
		return nil, err
	}
	var messages []raftpb.Message
	for d.More() {
		var m raftpb.Message
		if err := m.Unmarshal(d.Bytes()); err != nil {
			return nil, err
		}
		if m.To == raft.None || m.From == raft.None {
			return nil, wire.ErrMalformed
		}
		messages = append(messages, m)
	}
	return messages, d.Err()
}
