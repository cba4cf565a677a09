//go:build !race

package budget

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena/api"
	"example.com/catena/internal/base/bytesize"
	"example.com/catena/internal/base/knownbug"
	"example.com/catena/internal/check/testcluster"
)

func TestAllTheConnectionsThatANodeAdmitsFitItsBudget(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{
		Binary: *binary, Settings: oneNode, NodeMemory: small, FirstPort: 27000, MemberFlags: testcluster.PatientService,
	})
	node := c.Nodes()[0]
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var streams sync.WaitGroup
	for i := range 1900 {
		streams.Go(func() { flood(ctx, node.Address, key(i)) })
	}
	streams.Wait()
	var broken error
	if peak := bytesize.Size((&rig{T: t}).status(node).VmHWM); peak > small {
		broken = fmt.Errorf("the node had %d MiB of %v", peak/bytesize.MiB, small)
	}
	knownbug.MayShow(t, "connections are outside the ledger", broken)
}

// flood writes on a gRPC stream and a connection of its own, as fast as it is read, until ctx ends.
func flood(ctx context.Context, address, partition string) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	stream, err := api.NewCatenaClient(&http.Client{Transport: transport}, "http://"+address, connect.WithGRPC()).Stream(ctx)
	if err != nil {
		return
	}
	go func() {
		for {
			if _, err := stream.Receive(); err != nil {
				return
			}
		}
	}()
	put := []*api.Operation{{Subject: &api.Operation_Key{Key: "state"}, Action: &api.Operation_PutBytes{PutBytes: text(2000)}}}
	for i := 0; err == nil; i++ {
		commit := &api.CommitRequest{Partition: partition, RequestId: &api.CommitRequest_Id{Id: key(i)}, Ops: put}
		err = stream.Send(&api.Calls{Calls: []*api.Call{{Request: &api.Call_Commit{Commit: commit}}}})
	}
}
