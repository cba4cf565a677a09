package restore

import (
	"errors"
	"net/http"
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
	network, mux := new(transport.Network), http.NewServeMux()
	port, err := network.Listen("127.0.0.1:0")
	succeed(t, err)
	mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
		transport.WriteJSON(w, admin.Status{Current: true, Level: level, Settings: cluster.Settings{Shards: 1}, Shards: []admin.Shard{{Epoch: 1}}})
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
