package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/record"
)

// rebuiltHead is a shard that has written to the partition "p", and then seen a rebuild of the service.
type rebuiltHead struct{ *replica }

func newRebuiltHead(t *testing.T) rebuiltHead {
	h := rebuiltHead{openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")}
	h.clock.Level = release.Level4
	h.write(put("gold", []byte("1")))
	epoch := cluster.Epoch(cluster.Generation(1).FirstVersion())
	h.apply(cluster.Entry{Position: cluster.Position{Epoch: epoch, Seq: h.Applied().Seq + 1}})
	h.Configure(&cluster.Config{Count: 2})
	return h
}

func (h rebuiltHead) step(m move.Message) {
	now := h.now()
	h.apply(cluster.Entry{Position: now.At, Payload: must(h.ExecuteRecord(&record.Move{Message: m}, now)).Payload})
}

func (h rebuiltHead) forfeit(partition string) {
	h.step(move.Message{Verb: move.Yield, HashRange: cluster.HashOf(partition).Alone(), To: 1, Version: 1, Count: 1})
}

// settle lets the erasure go as far as it will.
func (h rebuiltHead) settle() MoveStatus {
	for limit := time.Now().Add(patience); ; time.Sleep(time.Millisecond) {
		now := h.now()
		if p := h.ExecuteMove(now); p.Made() {
			h.apply(cluster.Entry{Position: now.At, Payload: p.Payload})
		}
		if status := h.MoveStatus(); status.Keeping || !status.Erasing {
			return status
		} else if h.owner.poll(); time.Now().After(limit) {
			h.t.Fatal("the erasure neither ends nor stops")
		}
	}
}

func TestAShardKeepsAForfeitedRangeOnlyIfThatHasRows(t *testing.T) {
	h := newRebuiltHead(t)
	h.forfeit("empty")
	if h.settle().Erasing || h.KeepsForfeited() {
		t.Fatal("it keeps a range with no rows")
	}
	h.forfeit("p")
	if !h.settle().Keeping || !h.KeepsForfeited() {
		t.Fatal("it has erased the rows")
	}
	h.Configure(&cluster.Config{Count: 2, ForfeitsSeen: uint64(h.applied.Version)})
	if h.settle().Erasing {
		t.Error("it keeps the rows after a discard")
	}
}

func TestAPlainMoveKeepsNoRowsOfARangeThatWasOnceForfeited(t *testing.T) {
	h := newRebuiltHead(t)
	h.forfeit("p")
	h.step(move.Message{Verb: move.Erased, Count: 1})
	p := cluster.HashOf("p").Alone()
	for _, verb := range []move.Verb{move.Claim, move.Release, move.Acquired} {
		h.step(move.Message{Verb: verb, HashRange: p, To: 1})
	}
	if h.KeepsForfeited() || h.settle().Erasing {
		t.Error("it keeps rows that the target has")
	}
}
