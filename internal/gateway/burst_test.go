package gateway

import (
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
)

// The port is small, so that some tens of calls fill it. On a slow machine the stall shows before they have.
func TestABurstAtTheStartOfAStallLeavesThePortsMemoryForOtherCallers(t *testing.T) {
	n := newTestNodeOn(t, &transport.Network{PortMemory: 2 << 20}, floor)
	newCaller := func() api.CatenaClient {
		return api.NewCatenaClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+n.address, connect.WithProtoJSON())
	}
	if _, err := newCaller().Commit(t.Context(), save(sound, nil)); err != nil {
		t.Fatal(err)
	}
	n.until("the first call has ended", func() bool { return n.memory.Reserved() == 0 })
	var refusal atomic.Pointer[error]
	for refusal.Load() == nil {
		before := n.memory.Reserved()
		go func() {
			_, err := newCaller().Commit(t.Context(), save(stalled, nil))
			refusal.CompareAndSwap(nil, &err)
		}()
		n.until("the call waits or is refused", func() bool { return n.memory.Reserved() > before || refusal.Load() != nil })
	}
	if _, err := newCaller().Commit(t.Context(), save(sound, nil)); err != nil {
		t.Fatalf("a call to the sound shard got %v", err)
	}
}
