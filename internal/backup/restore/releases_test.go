package restore

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// clusterAt connects to a server that has only the status of a cluster at that level.
func clusterAt(t *testing.T, level release.Level) (*control.Cluster, error) {
	return clusterWith(t, func() admin.Status {
		return admin.Status{Current: true, Level: level, Settings: cluster.Settings{Shards: 1}, Shards: []admin.Shard{{Epoch: 1}}}
	})
}

func TestACommandDoesNotGoByAMemberThatHasYetToReadItsLog(t *testing.T) {
	var asked atomic.Int64
	var connected atomic.Bool
	c, err := clusterWith(t, func() admin.Status {
		if asked.Add(1) >= 5 && !connected.Load() {
			return admin.Status{Current: true, Level: release.Highest, Shards: []admin.Shard{{Epoch: 1}}}
		}
		return admin.Status{Shards: make([]admin.Shard, 1)}
	})
	succeed(t, err)
	connected.Store(true)
	if c.Refresh(t.Context()); c.Newest().Level != release.Highest {
		t.Errorf("the command takes the cluster for one of level %d", c.Newest().Level)
	}
}

func clusterWith(t *testing.T, status func() admin.Status) (*control.Cluster, error) {
	network, mux := new(transport.Network), http.NewServeMux()
	port, err := network.Listen("127.0.0.1:0")
	succeed(t, err)
	mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
		transport.WriteJSON(w, status())
	})
	server := network.Server(mux)
	go func() { _ = server.Serve(port) }()
	t.Cleanup(func() { _ = server.Close() })
	return control.Connect(t.Context(), network, admin.NewRelay(network, []string{port.Addr().String()}, ""), time.Minute)
}

func TestNoCommandWorksOnAClusterBelowTheLowestLevel(t *testing.T) {
	for level := range release.Lowest {
		if _, err := clusterAt(t, level); !errors.Is(err, release.ErrLevel) {
			t.Errorf("level %d gives %v", level, err)
		}
	}
}
