package dispatch

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// market is a lane whose node answers all calls at once, but those that name a guest on shard 1.
type market struct {
	*lane
	t   *testing.T
	now instant
	// accepted and ended count calls.
	accepted, ended int
}

func newMarket(t *testing.T) *market {
	m := &market{lane: newHeldLane(t), t: t, now: time.Second}
	m.owner.routes.Store(&routes{chart: new(cluster.Map), owners: cluster.Owners{Founders: 3}})
	return m
}

func nameOn(shard cluster.ShardID) (name string) {
	for name = "p"; cluster.ShardOf(name, 3) != shard; name += "p" {
	}
	return name
}

// trade takes the shard of its guest. With the home's, which is 0, it has none.
func (m *market) trade(guest cluster.ShardID) (*Call, *Failure) {
	op := wire.Op{Code: wire.OpPut, Key: []byte("k"), Value: make([]byte, 10<<10)}
	if guest != 0 {
		op.Partition = []byte(nameOn(guest))
	}
	r := wire.Request{Kind: wire.KindCommit, Partition: []byte(nameOn(0)), Name: []byte{byte(guest)}, Spans: guest != 0, Ops: op.Append(nil)}
	k := &Call{Kind: r.Kind, Request: r.Append(nil), Owner: finisher(func() {}), ctx: m.t.Context(), startedAt: m.now, deadline: m.now + 10*time.Second}
	failure := m.add(k, m.now)
	if failure == nil {
		m.accepted++
	}
	return k, failure
}

// step gives the calls that name shard 1 this answer, unless it is nil. It returns how many attempts they have under way.
func (m *market) step(theirs *wire.Outcome) (attempts int) {
	m.now += 10 * time.Millisecond
	m.ended += len(m.tick(m.now, true).overdue)
	for len(m.pull(nil, m.link, m.now)) > 0 {
	}
	var answers []answer
	for number, k := range m.sent.all() {
		if k.Decoded().Name[0] != 1 {
			answers = append(answers, answer{number, (&wire.Outcome{Status: wire.Applied}).Append(nil)})
		} else if attempts++; theirs != nil {
			answers = append(answers, answer{number, theirs.Append(nil)})
		}
	}
	m.ended += len(m.receive(answers, nil, m.now))
	return attempts
}

func TestCallsThatWaitForAGuestHoldUpNoOthersOfTheirHome(t *testing.T) {
	for _, theirs := range []*wire.Outcome{nil, {Status: wire.Retryable, Reason: wire.ReasonHeld}} {
		m, refused := newMarket(t), 0
		for range 1200 {
			if _, failure := m.trade(1); failure != nil {
				refused++
			}
			local, _ := m.trade(0)
			sound, _ := m.trade(2)
			if m.step(theirs); local.Reply == nil || sound.Reply == nil {
				t.Fatalf("at %v a call that names only sound shards has no answer", m.now)
			}
		}
		for range 110 {
			m.step(&wire.Outcome{Status: wire.Applied})
		}
		if refused == 0 || m.ended != m.accepted || m.hasCalls() {
			t.Errorf("%d calls were refused, and %d of %d have ended", refused, m.ended, m.accepted)
		}
	}
}

func TestACallThatWaitsInVainAsksLessAndLessOften(t *testing.T) {
	m, attempts := newMarket(t), 0
	m.trade(1)
	for range 900 {
		attempts += m.step(&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonHeld})
	}
	if left := m.close(); attempts < 10 || attempts > 50 || len(left) != 1 {
		t.Errorf("it has made %d attempts, and the lane had %d calls", attempts, len(left))
	}
}
