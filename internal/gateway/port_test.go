package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
)

func TestAStreamOfSmallCallsOpensWhileLargeOnesHaveAllTheirMemory(t *testing.T) {
	n := newTestNode(t, floor)
	others := n.memory.GatewayLarge.Lease()
	others.Set(n.memory.GatewayLarge.Free())
	s, err := n.stub(nil).Stream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = s.CloseRequest(), s.CloseResponse() }()
	_ = s.Send(&api.Calls{Calls: []*api.Call{patientSave(sound, 1)}})
	if got, err := s.Receive(); err != nil || got.GetAnswers()[0].GetApplied() == nil {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestAStalledShardLeavesThePortsMemoryForOtherCallers(t *testing.T) {
	single := func(ctx context.Context, stub api.CatenaClient, partition string) string {
		if _, err := stub.Commit(ctx, save(partition, nil)); err != nil {
			return err.Error()
		}
		return ""
	}
	batch := func(ctx context.Context, stub api.CatenaClient, partition string) string {
		got, err := stub.Batch(ctx, &api.Calls{Calls: []*api.Call{patientSave(partition, 1)}})
		if err != nil {
			return err.Error()
		}
		return got.GetAnswers()[0].GetFailure().GetMessage()
	}
	inJSON := func(n *testNode) api.CatenaClient {
		return api.NewCatenaClient(&http.Client{Transport: new(http.Transport)}, "http://"+n.address, connect.WithProtoJSON())
	}
	for name, c := range map[string]struct {
		connect func(*testNode) api.CatenaClient
		call    func(context.Context, api.CatenaClient, string) (failure string)
	}{
		"gRPC": {func(n *testNode) api.CatenaClient { return n.stub(nil) }, single}, "JSON": {inJSON, single}, "batches": {inJSON, batch},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNodeOn(t, &transport.Network{PortMemory: 2 << 20}, floor)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var refusal atomic.Pointer[string]
			stub := c.connect(n)
			for sent := 0; refusal.Load() == nil; sent++ {
				before := n.memory.Reserved()
				go func() { refusal.CompareAndSwap(nil, new(c.call(ctx, stub, stalled))) }()
				n.until("the call waits or is refused", func() bool { return n.memory.Reserved() > before || refusal.Load() != nil })
				if sent == 1 {
					time.Sleep(2 * stalledAfter)
				}
			}
			if !strings.Contains(*refusal.Load(), errShardFull.Error()) {
				t.Errorf("a call to the stalled shard got %q", *refusal.Load())
			}
			if failure := c.call(ctx, c.connect(n), sound); failure != "" {
				t.Errorf("a new caller's call to the sound shard got %q", failure)
			}
		})
	}
}
