package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
)

func TestAStalledShardHoldsUpNoOtherOnAStream(t *testing.T) {
	inVirtualTime(t, streamToBothShards)
}

func streamToBothShards(t *testing.T) {
	for _, size := range []int{10, 75_000} {
		n := newVirtualNode(t, floor)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s, err := n.stub(nil).Stream(ctx)
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(ctx, func() { _, _ = s.CloseRequest(), s.CloseResponse() })
		// Those for the stalled shard would take the stream's share twice over.
		pairs := 2 * (5 * floor / 8) / (copies*size + callOverhead)
		go func() {
			for range pairs {
				_ = s.Send(&api.Calls{Calls: []*api.Call{patientSave(stalled, size), patientSave(sound, size)}})
			}
		}()
		for applied := 0; applied < pairs; {
			got, err := s.Receive()
			if err != nil {
				t.Fatalf("%d of %d calls of %d bytes to the sound shard were applied: %v", applied, pairs, size, err)
			}
			for _, a := range got.GetAnswers() {
				if a.GetApplied() != nil {
					applied++
				} else if a.GetIndex()%2 == 1 || a.GetFailure().GetOutcome() != api.Outcome_RETRYABLE {
					t.Fatalf("got %v", a)
				}
			}
		}
	}
}

func TestShortTimeoutsHideNoStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		all := &lines{memory: ledger.New(floor), newest: mapOf(2)}
		c, to := newClaim(all.memory, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)), all.targetOf(stalled, false)
		stalledAfterCall := func(outcome catena.Outcome) bool {
			var p place
			all.join(t.Context(), &p, to, c, 1, 1, 0)
			defer p.leave(outcome)
			time.Sleep(stalledAfter * 4 / 5)
			return to.stalled()
		}
		got := []bool{stalledAfterCall(catena.Unknown), stalledAfterCall(catena.Retryable), stalledAfterCall(catena.Applied), stalledAfterCall(catena.Unknown)}
		time.Sleep(time.Minute)
		if got = append(got, stalledAfterCall(catena.Unknown)); !slices.Equal(got, []bool{false, true, true, false, false}) {
			t.Fatalf("the line was stalled: %v", got)
		}
	})
}

func TestAStalledShardLeavesMemoryForOtherRequests(t *testing.T) {
	const floor = 256 << 10
	single := func(size int) func(context.Context, api.CatenaClient, string) string {
		return func(ctx context.Context, stub api.CatenaClient, partition string) string {
			if _, err := stub.Commit(ctx, save(partition, make([]byte, size))); err != nil {
				return err.Error()
			}
			return ""
		}
	}
	for name, call := range map[string]func(context.Context, api.CatenaClient, string) (failure string){
		"small calls": single(10),
		"large calls": single(40_000),
		"batches": func(ctx context.Context, stub api.CatenaClient, partition string) string {
			calls := append(slices.Repeat([]*api.Call{patientSave(sound, 1000)}, 35), patientSave(partition, 10))
			got, err := stub.Batch(ctx, &api.Calls{Calls: calls})
			if err != nil {
				return err.Error()
			}
			return got.GetAnswers()[len(calls)-1].GetFailure().GetMessage()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, floor)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var refusal atomic.Pointer[string]
			stub := n.stub(nil)
			sent := 0
			for ; refusal.Load() == nil; sent++ {
				before := n.memory.Reserved()
				go func() { refusal.CompareAndSwap(nil, new(call(ctx, stub, stalled))) }()
				n.until("the call waits or is refused", func() bool {
					// A large request takes memory with its first bytes, and waits only once its last call has been made.
					if name != "small calls" {
						return n.unanswered.Load() > int64(sent) || refusal.Load() != nil
					}
					return n.memory.Reserved() > before || refusal.Load() != nil
				})
				if sent == 1 {
					time.Sleep(2 * stalledAfter)
				}
			}
			if !strings.Contains(*refusal.Load(), errShardFull.Error()) {
				t.Fatalf("a call to the stalled shard got %q", *refusal.Load())
			}
			// So few large requests hold more than they leave free. A later refusal would be that of the overdraft.
			if waiting := sent - 1; name != "small calls" && waiting > fewCalls {
				t.Fatalf("%d requests wait for the stalled shard", waiting)
			}
			if failure := call(ctx, stub, sound); failure != "" {
				t.Fatalf("a call to the sound shard got %q", failure)
			}
		})
	}
}

// mapOf gives the map of a new cluster, or none if that has no shards.
func mapOf(shards int) func() *cluster.Map {
	var m *cluster.Map
	if shards > 0 {
		m = m.With(&cluster.Delta{Version: 1, Settings: cluster.Settings{Shards: shards}})
	}
	return func() *cluster.Map { return m }
}

func TestAShardThatWasAddedHasLinesOfItsOwn(t *testing.T) {
	m := mapOf(1)()
	all := &lines{newest: func() *cluster.Map { return m }}
	first, h := all.of("realm", false), cluster.HashOf("realm")
	moved := cluster.RangeTable{{HashRange: h.Alone(), Shard: 1, Since: 1}}
	m = m.With(&cluster.Delta{Version: 2, Settings: m.Settings, Shards: []*cluster.Config{{Shard: 1, Ranges: moved}}})
	if all.of("realm", false) == first || all.of("neighbour", false) != first {
		t.Error("the partition that moved has kept its line, or another has lost it")
	}
}

// A client cannot tell a false stall from a busy machine, least of all just after a real one. Here the clock stands still.
func TestAStallIsClaimedOnlyWhileItLasts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		all, stream := &lines{memory: ledger.New(floor), newest: mapOf(2)}, newWaits()
		c, to := newTestClaim(all.memory), all.targetOf(sound, false)
		call := func() *place {
			p := new(place)
			if !all.join(t.Context(), p, to, c, 1, 1, 0) {
				t.Fatal("a call that is in nobody's way was turned away")
			}
			stream.add(to, 1)
			return p
		}
		for range fewCalls {
			call()
		}
		for _, silence := range slices.Repeat([]time.Duration{stalledAfter, 0, stalledAfter - 1, stallTimeout, 0, stalledAfter - 1}, 500) {
			p := call()
			time.Sleep(silence)
			stream.findHeld()
			if want := silence >= stalledAfter; to.stalled() != want || stream.isFullFor(to, 1) != want {
				t.Fatalf("after a silence of %v, a stall should be %v", silence, want)
			}
			p.leave(catena.Applied)
			stream.remove(to, 1, true)
		}
	})
}
