package replica

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/store/record"
)

func TestAnOperatorsRecordWaitsForACrowdedLog(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	var refusals atomic.Int64
	a.LogCrowded = func() bool { return a.logCrowded.Load() && refusals.Add(1) > 0 }
	r.open(1, a.as(cluster.Full))
	r.until("the head leads", func() bool { return a.CheckHead(0) == nil })
	before, err := a.Commit(t.Context(), 0, nil)
	r.must(err)

	a.logCrowded.Store(true)
	r.must(a.CheckHead(0))
	ended := make(chan error, 2)
	impatient, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	for _, ctx := range []context.Context{impatient, t.Context()} {
		go func() {
			_, err := a.Commit(ctx, 0, new(record.ComputeChecksum))
			ended <- err
		}()
	}
	r.until("the records have waited for a while", func() bool {
		var next cluster.Position
		if a.inside(func(r *replica) { next = r.chain.Next() }); next.Seq != before.At.Seq+1 {
			t.Fatal("a record has gone to a crowded log")
		}
		return refusals.Load() > 20
	})
	if giveUp(); !errors.Is(<-ended, context.Canceled) {
		t.Fatal("a caller that gave up did not get its own error")
	}
	a.logCrowded.Store(false)
	r.must(<-ended)
}

// Steps on other cores append between a look and the append that rests on it. They are bounded only if each has reserved its bytes by then.
func TestEveryAppendIsReservedBeforeItsLookAtTheLog(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	const size = 1 << 20
	var reserved [2]atomic.Bool
	for i, n := range []*testNode{a, b} {
		n.LogCrowded = func() bool {
			if n.appending.TryAcquire(wal.MostAtOnce - size + 1) {
				n.appending.Release(wal.MostAtOnce - size + 1)
			} else {
				reserved[i].Store(true)
			}
			return false
		}
	}
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(put("id", "key", size)), wire.Applied)
	if !reserved[0].Load() || !reserved[1].Load() {
		t.Fatalf("reserved at the head: %v; at the tail: %v", reserved[0].Load(), reserved[1].Load())
	}
	for _, n := range []*testNode{a, b} {
		r.until("all is given back", func() bool { return n.appending.TryAcquire(wal.MostAtOnce) })
		n.appending.Release(wal.MostAtOnce)
	}
}
