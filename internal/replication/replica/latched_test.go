package replica

import (
	"testing"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

func TestALargeWriteThatWaitsForALongCallIsNamedAndKeepsNoOverdraft(t *testing.T) {
	r, busy, _, step := beginLongCommit(t)
	head, saver := busy.node.all()[0], &manyChains{busy.node.connect(), 1}
	long := &pausing{Store: head.store, paused: true}
	head.store = long
	// This write waits too.
	busy.call(increment("small"))
	save := saver.put(0, r.floor)
	stepUntil(r, step, head.leases.large.Overdraws)
	stepUntil(r, step, func() bool {
		head.inbox.tick()
		return saver.reply(wire.LatchedTag) != nil && !head.leases.large.Overdraws()
	})
	if named := new(wire.NewDecoder(saver.reply(wire.LatchedTag))).Uvarint(); wire.Tag(named) != save || saver.reply(save) != nil {
		t.Fatalf("the head named call %d, and call %d got %q", named, save, saver.reply(save))
	}
	long.paused = false
	head.inbox.storeNews.Store(true)
	if saver.versionOf(save, step); busy.reply(wire.LatchedTag) != nil {
		t.Fatal("the head named a small write")
	}
}

// pausing keeps long calls back, so that they get no further slice.
type pausing struct {
	Store
	paused bool
	kept   []store.Call
}

func (p *pausing) Warmed() (calls []store.Call) {
	kept := p.kept
	p.kept = nil
	for _, call := range append(kept, p.Store.Warmed()...) {
		if p.paused && call.Slow() {
			p.kept = append(p.kept, call)
		} else {
			calls = append(calls, call)
		}
	}
	return calls
}

func TestSignsOfLifeSayHowFarFramesHaveCome(t *testing.T) {
	m := newManyChains(t, true)
	r := m.node.rig
	conn, frames := m.node.dial()
	write := func(b []byte) {
		_, err := conn.Write(b)
		r.must(err)
	}
	// until reads signs of life up to the wanted one.
	until := func(want wire.Intake) {
		t.Helper()
		for {
			shard, body, err := frames.Next()
			if r.must(err); len(body) == 0 && wire.Intake(shard) == want {
				return
			}
		}
	}
	// This call is never answered, so the signs go on.
	write(frameOf(increment("a")))
	until(wire.IntakeOf(1))
	until(0)
	large := frameOf(put("b", "key", 3*ledger.Piece))
	write(large[:2*ledger.Piece])
	until(wire.IntakeOf(1))
	until(0)
	write(large[2*ledger.Piece:])
	until(wire.IntakeOf(2))
}

// The read's latch could otherwise keep the store from flushing, and so from ever applying the cession.
func TestAReadThatHasBegunEndsWhileACessionIsLacking(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	reader := a.connect()
	reader.fill(100_000)
	step := a.stepByHand()
	head := a.all()[0]
	long := &pausing{Store: head.store, paused: true}
	head.store = long
	count := wire.Request{Kind: wire.KindRead, Partition: []byte("p"), Ops: (&wire.Op{Code: wire.OpCount}).Append(nil)}
	tag := reader.call(count.Append(nil))
	stepUntil(r, step, func() bool { return len(long.kept) > 0 })

	head.store = withoutRoom{long}
	ceded := *head.config.Load()
	ceded.Cessions = cluster.Cessions{{To: "heir/1"}}
	head.config.Store(&ceded)
	long.paused = false
	head.inbox.storeNews.Store(true)
	stepUntil(r, step, func() bool { return reader.reply(tag) != nil })
	reader.expect(tag, wire.Retryable)
}

// withoutRoom applies nothing, as a store that waits for a flush.
type withoutRoom struct{ Store }

func (withoutRoom) Apply(cluster.Entry) bool { return false }
