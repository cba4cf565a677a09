package reshard

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/storage/store"
)

func TestACommandEndsOnceTheStatusHasItsMoves(t *testing.T) {
	mux := http.NewServeMux()
	server := testport.Server(t, mux)
	address, chain := server.Listener.Addr().String(), []admin.Member{{Node: "n"}}
	table := cluster.RangeTable{{HashRange: cluster.Owners{Founders: 2}.RangesOf(1, cluster.AllHashes)[0], Shard: 0, Since: 1}}
	// The first status lacks the move, and the second its end.
	var asked atomic.Int32
	status := func(nth int32) *admin.Status {
		s := &admin.Status{
			Current: true, Level: release.Highest, Settings: cluster.Settings{Shards: 2}, Nodes: []admin.Node{{Name: "n", Address: address}},
			Shards: []admin.Shard{{Epoch: 1, Members: chain}, {ID: 1, Epoch: 1, Members: chain, Moving: nth == 2}},
		}
		if nth >= 2 {
			s.Shards[0].Ranges, s.Shards[1].Ranges = table, table
		}
		return s
	}
	mux.HandleFunc(admin.OverviewPath, func(w http.ResponseWriter, _ *http.Request) {
		transport.WriteJSON(w, admin.Overview{Status: status(0)})
	})
	mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) { transport.WriteJSON(w, status(asked.Add(1))) })
	mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { transport.WriteJSON(w, store.MoveStatus{Ranges: table}) })
	server.Start()
	operator := admin.NewRelay(new(transport.Network), []string{address}, "")
	defer operator.Close()
	if _, err := (&Command{Operator: operator, Patience: time.Minute}).Run(t.Context(), Spread(1)); err != nil || asked.Load() != 3 {
		t.Errorf("it ended with %v after %d statuses, and the third is the first to have it all", err, asked.Load())
	}
}
