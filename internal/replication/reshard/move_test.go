package reshard

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/storage/store"
)

// reportedAs returns a command for a cluster whose status gives shard 1 this access, and whose service refuses once.
// If says is nil the head is silent, and the command has no patience.
func reportedAs(t *testing.T, reported cluster.Access, says *store.MoveStatus) *Command {
	mux := http.NewServeMux()
	server := testport.Server(t, mux)
	address, chain := server.Listener.Addr().String(), []admin.Member{{Node: "n"}}
	mux.HandleFunc(admin.OverviewPath, func(w http.ResponseWriter, _ *http.Request) {
		transport.WriteJSON(w, admin.Overview{Status: &admin.Status{
			Nodes: []admin.Node{{Name: "n", Address: address}}, Shards: []admin.Shard{{}, {ID: 1, Members: chain, Access: reported}},
		}})
	})
	var stale sync.Once
	mux.HandleFunc(admin.AddShardsPath, func(w http.ResponseWriter, _ *http.Request) {
		stale.Do(func() { http.Error(w, "no shard is added", http.StatusConflict) })
	})
	mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
		if says == nil {
			http.Error(w, "not the head", http.StatusServiceUnavailable)
			return
		}
		transport.WriteJSON(w, says)
	})
	server.Start()
	operator := admin.NewRelay(new(transport.Network), []string{address}, "")
	t.Cleanup(operator.Close)
	if says == nil {
		return &Command{Operator: operator}
	}
	return &Command{Operator: operator, Patience: time.Minute, advancedAt: time.Now()}
}

func TestOnlyAHeadsOwnWordRefusesAMove(t *testing.T) {
	for _, reported := range []cluster.Access{cluster.Frozen, cluster.AwaitsRestore, cluster.Restoring} {
		prepare := func(says *store.MoveStatus) error {
			return reportedAs(t, reported, says).prepare(t.Context(), []Move{{From: 1}})
		}
		if err := prepare(&store.MoveStatus{TellsAccess: true}); err != nil {
			t.Errorf("a shard that is no longer %s: %v", reported, err)
		}
		if err := prepare(&store.MoveStatus{TellsAccess: true, Access: reported}); !errors.Is(err, errRestricted) {
			t.Errorf("a shard that is still %s: %v", reported, err)
		}
		if err := prepare(new(store.MoveStatus)); !errors.Is(err, errRestricted) {
			t.Errorf("a head of release 0.6.0 that was %s: %v", reported, err)
		}
		if err := prepare(nil); err == nil || errors.Is(err, errRestricted) {
			t.Errorf("a silent shard that was %s: %v", reported, err)
		}
	}
}
