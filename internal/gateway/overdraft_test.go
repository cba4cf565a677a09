package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
)

// Of saves of this size, a ledger with smallFloor has room for three single ones, or two on a stream.
const smallFloor, largeSave = 1 << 20, 280_000

func TestStalledSavesLeaveTheOverdraftToOthers(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, smallFloor)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stub, ended := n.stub(nil), make(chan error, 4)
	for i := 1; i <= cap(ended); i++ {
		go func() {
			_, err := stub.Commit(ctx, save(stalled, make([]byte, largeSave)))
			ended <- err
		}()
		n.until("the save has arrived", func() bool { return n.unanswered.Load() >= int64(i) || len(ended) > 0 })
	}
	if _, err := stub.Commit(ctx, save(sound, make([]byte, largeSave))); err != nil {
		t.Fatalf("a save to the sound shard got %v", err)
	}
	// Only the one that overdrew has ended, and its shard has it.
	got := api.Failure[*api.CommitResponse](<-ended)
	if got.GetOutcome() != api.Outcome_UNKNOWN || got.GetReason() != api.Reason_OVERLOADED {
		t.Fatalf("the save that overdrew got %v", got)
	}
	if time.Sleep(stalledAfter); len(ended) > 0 {
		t.Fatalf("a save that was in nobody's way got %v", <-ended)
	}
}

// soundAfterStalled sends saves to the stalled shard on a stream, and returns why a small one to the sound shard then failed.
func soundAfterStalled(t *testing.T, saves, size int, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	s, err := newTestNode(t, smallFloor).stub(nil).Stream(ctx)
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(ctx, func() { _, _ = s.CloseRequest(), s.CloseResponse() })
	go func() {
		for _, call := range append(slices.Repeat([]*api.Call{patientSave(stalled, size)}, saves), patientSave(sound, 10)) {
			_ = s.Send(&api.Calls{Calls: []*api.Call{call}})
		}
	}()
	for {
		got, err := s.Receive()
		if err != nil {
			return fmt.Errorf("the sound shard's call has no answer: %w", err)
		}
		for _, a := range got.GetAnswers() {
			if a.GetApplied() != nil {
				return nil
			}
			if a.GetIndex() == 0 || a.GetFailure().GetOutcome() != api.Outcome_RETRYABLE {
				return errors.New(a.String())
			}
		}
	}
}

func TestAFewStalledSavesHoldUpNoStream(t *testing.T) {
	t.Parallel()
	if err := soundAfterStalled(t, 3, largeSave, 30*time.Second); err != nil {
		t.Fatal(err)
	}
}

func TestAShardsFirstStalledSaveHoldsUpNoStream(t *testing.T) {
	t.Parallel()
	if err := soundAfterStalled(t, 1, 3*largeSave, 30*time.Second); err != nil {
		t.Fatal(err)
	}
}

func TestAMessagesWaitsForMemoryShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := ledger.New(floor)
		c := newClaim(memory, httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
		full, overdraft := memory.GatewayLarge.Lease(), memory.GatewayLarge.Lease()
		full.Set(memory.GatewayLarge.Free())
		overdraft.Reserve(floor)
		time.AfterFunc(catena.DefaultTimeout*9/10, func() { full.Set(full.Held() - 4*smallClaim) })
		began := time.Now()
		first, second := c.await(t.Context(), 2*smallClaim), c.await(t.Context(), 4*smallClaim)
		if waited := time.Since(began); !first || second || waited != catena.DefaultTimeout {
			t.Fatalf("granted %v and %v after %v", first, second, waited)
		}
	})
}

func TestABatchWithoutRoomIsRetryable(t *testing.T) {
	memory := ledger.New(floor)
	full, overdraft := memory.GatewayLarge.Lease(), memory.GatewayLarge.Lease()
	full.Set(memory.GatewayLarge.Free())
	overdraft.Reserve(floor)
	h := admit(memory, plainFailures(api.CatenaBatchProcedure, unary(api.CatenaBatchProcedure, service{}.Batch)))
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/batch", strings.NewReader(`{"calls":[{}`+strings.Repeat(",{}", maxBatch-1)+"]}"))
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set("Connect-Timeout-Ms", "200")
	if h.ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), `"outcome":"RETRYABLE"`) {
		t.Fatalf("got %d %s", w.Code, w.Body)
	}
}

func TestResolvesKeepToABatchsLimit(t *testing.T) {
	resolve := &api.Call{TimeoutMs: 100_000, Request: &api.Call_Resolve{Resolve: &api.ResolveRequest{Partition: sound, RequestId: &api.ResolveRequest_Id{Id: "i"}}}}
	stub := newTestNode(t, 64<<20).stub(nil, connect.WithProtoJSON(), connect.WithReadMaxBytes(maxBody), uncompressed)
	got, err := stub.Batch(t.Context(), &api.Calls{Calls: slices.Repeat([]*api.Call{resolve}, maxBatch)})
	if err != nil {
		t.Fatal(err)
	}
	applied := 0
	for _, a := range got.GetAnswers() {
		if len(a.GetApplied().GetCounters()) == catena.MaxOperations {
			applied++
		} else if a.GetFailure().GetOutcome() != api.Outcome_UNKNOWN {
			t.Fatalf("got %v", a)
		}
	}
	if applied < maxBatch/2 {
		t.Fatalf("only %d have their outcome", applied)
	}
}
