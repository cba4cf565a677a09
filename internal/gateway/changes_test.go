package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"example.com/catena/api"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/dispatch/consume"
)

func TestACursorOfOnePartitionIsNoWideConsumer(t *testing.T) {
	for hashes, want := range map[cluster.HashRange]bool{cluster.HashOf("realm").Alone(): true, cluster.AllHashes: false} {
		cursor := consume.Cursor{Cluster: "ours", Places: []changes.Place{{HashRange: hashes}}}
		if got := followsOne(&api.ChangesRequest{From: &api.ChangesRequest_Cursor{Cursor: cursor.String()}}); got != want {
			t.Errorf("a cursor of %v follows one partition: %v", hashes, got)
		}
	}
}

// The answer's bytes never come, so only its announced length can have been reserved.
func TestALargeAnswerOfTheFeedHasItsMemoryBeforeItIsRead(t *testing.T) {
	const size = 8 << 20
	n := newTestNode(t, floor)
	n.mux.HandleFunc(changes.Path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(size))
		_ = http.NewResponseController(w).Flush() // a poll that has ended is repeated
		<-r.Context().Done()
	})
	ctx, cancel := context.WithCancel(t.Context())
	var caller sync.WaitGroup
	defer caller.Wait()
	defer cancel()
	caller.Go(func() {
		for stub := n.stub(nil); ctx.Err() == nil; {
			_, _ = stub.Changes(ctx, &api.ChangesRequest{Partition: &sound, From: &api.ChangesRequest_Oldest{Oldest: true}})
		}
	})
	n.until("the answer is reserved", func() bool { return n.memory.GatewayLarge.Reserved() >= copies*size })
	cancel()
	n.until("all is released", func() bool { return n.memory.GatewayLarge.Reserved() == 0 })
}
