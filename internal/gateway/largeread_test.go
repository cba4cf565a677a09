package gateway

import (
	"testing"
	"time"

	"example.com/catena/api"
)

func patientRead(partition string, size int) *api.Call {
	read := readOf(size)
	read.Partition = partition
	return &api.Call{Request: &api.Call_Read{Read: read}, TimeoutMs: uint32(maxTimeout.Milliseconds())}
}

// On a slow machine the other lease may not wait yet when the read gets its memory.
func TestAReadThatWaitedForMemoryDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answer, 1)
	large := &n.memory.GatewayLarge
	overdraft := large.Lease()
	if !overdraft.Reserve(100 * smallFloor) {
		t.Fatal("an idle ledger gave no overdraft")
	}
	go func() { ended <- doors["stream"](ctx, n.stub(nil), patientRead(sound, 2*hugeSave)) }()
	n.until("the read waits for memory", large.Awaited)
	// Another waits behind it, as on a busy node.
	go func() {
		other := large.Lease()
		_ = other.Await(ctx, 100*smallFloor)
	}()
	time.Sleep(stallTimeout + stalledAfter)
	overdraft.Release()
	if got := <-ended; got.GetSnapshot() == nil {
		t.Errorf("a read of the sound shard got %v", got)
	}
}

func TestABatchThatGrewWithItsAnswersLeavesTheOverdraftToOthers(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, smallFloor), withinAMinute(t)
	go func() {
		_, _ = n.stub(nil).Batch(ctx, &api.Calls{Calls: []*api.Call{patientRead(stalled, 0), patientRead(sound, 2*hugeSave)}})
	}()
	n.until("the batch has its large answer", func() bool { return n.memory.Reserved() > 2*hugeSave })
	if _, err := n.stub(nil).Read(ctx, readOf(2*hugeSave)); err != nil {
		t.Error(err)
	}
}
