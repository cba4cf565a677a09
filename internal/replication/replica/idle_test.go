package replica

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// No tick finds a busy shard with all its entries flushed.
func TestTheWaitForAnIdleFlushCountsFromTheLastFlush(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(increment("first")), wire.Applied)

	shard := a.all()[0]
	shard.inbox.task.Stop()
	now := shard.now + longestUnflushed
	stepUntil := func(what string, done func() bool) {
		r.until(what, func() bool {
			shard.step(a.started.Add(now), stepBudget)
			return done()
		})
	}
	flushed := func() bool { return shard.absorbed == shard.store.Applied() }
	asksForFlush := func() bool {
		shard.tendStore(now)
		return shard.unflushedSince == now
	}

	shard.store.Flush()
	stepUntil("the first write is flushed", flushed)
	c.sendAt(now, time.Hour, increment("second"))
	stepUntil("the second is applied", func() bool { return !flushed() })

	if now += longestUnflushed - time.Second; asksForFlush() {
		t.Fatal("a shard that has flushed lately was taken for idle")
	}
	if now += time.Second; !asksForFlush() {
		t.Fatal("an entry stayed out of the database for too long")
	}
	stepUntil("the second is flushed", flushed)
}
