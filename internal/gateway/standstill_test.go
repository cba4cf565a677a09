package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/check/knownbug"
)

// No shard has more than its first calls.
func TestManyStalledShardsTogetherLeaveMemoryToOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		all := &lines{memory: ledger.New(smallFloor), newest: mapOf(1 << 16)}
		var places []*place
		for i := 0; ; i++ {
			c, p := newTestClaim(all.memory), new(place)
			if !c.reserve(goroutineOverhead) {
				break
			}
			if !all.join(context.Background(), p, all.targetOf(fmt.Sprint(i), false), c, c.held(), c.held(), 0) {
				t.Fatal("a shard's first call was refused")
			}
			places = append(places, p)
		}
		time.Sleep(stallTimeout)
		// The client asks each call many times.
		for range 2 {
			for _, p := range places {
				if p.claim.held() > 0 && p.Err() != nil {
					p.leave(catena.Unknown)
					p.claim.release()
				}
			}
		}
		if free := all.memory.Gateway.Free(); free < scarce || free > 2*scarce {
			t.Fatalf("%d calls have left %d bytes free", len(places), free)
		}
	})
}

// Each batch is small when its calls start, and fits without the overdraft.
func TestStalledBatchesGiveWayForTheAnswersThatTheyHold(t *testing.T) {
	t.Parallel()
	const batches, size = 3 * fewCalls, 75_000
	n, ctx, ended := newTestNode(t, smallFloor), withinAMinute(t), make(chan *api.Answer, batches)
	overdraft := n.memory.GatewayLarge.Lease()
	overdraft.Reserve(100 * smallFloor)
	for i := 1; i <= batches; i++ {
		go func() {
			got, _ := n.stub(nil).Batch(ctx, &api.Calls{Calls: []*api.Call{patientRead(stalled, 0), patientRead(sound, size)}})
			ended <- append(got.GetAnswers(), nil)[0]
		}()
		n.until("the batch has its answer", func() bool { return n.memory.GatewayLarge.Reserved()-overdraft.Held() >= i*copies*size })
	}
	if _, err := n.stub(nil).Commit(ctx, save(sound, make([]byte, largeSave))); err != nil {
		t.Fatalf("a save to the sound shard got %v", err)
	}
	if got := <-ended; !gaveWayAs(got, api.Outcome_RETRYABLE) {
		t.Fatalf("a read of the stalled shard got %v", got)
	}
}

// Nothing tells these shards from sound ones before each has had its call for stallTimeout, and the overdraft has room for one at a time.
func TestNewlyStalledShardsDoNotKeepTheOverdraftInTurn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		all := &lines{memory: ledger.New(smallFloor), newest: mapOf(1 << 16)}
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// save ends once the call is answered, is refused or gives way.
		save := func(partition string, stalls bool) error {
			c, p := newTestClaim(all.memory), new(place)
			defer c.release()
			if !c.await(ctx, copies*hugeSave) {
				return errFull
			}
			if !all.join(ctx, p, all.targetOf(partition, false), c, c.held(), c.held(), 0) {
				return errShardFull
			}
			defer p.leave(catena.Unknown)
			for stalls && p.Err() == nil {
				time.Sleep(stalledAfter / 100)
			}
			return p.Err()
		}
		// One save among them is to a sound shard.
		const before = int(catena.DefaultTimeout/stallTimeout) + 1
		refused := make(chan error, 1)
		for i := range before + 2 {
			calls.Go(func() {
				if err := save(fmt.Sprint(i), i != before); i == before {
					refused <- err
				}
			})
			time.Sleep(stallTimeout / 10)
		}
		knownbug.Shows(t, "each newly stalled shard keeps the gateway's overdraft for 2 s", <-refused)
	})
}

func newTestClaim(memory *ledger.Ledger) *claim {
	return newClaim(memory, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
}
