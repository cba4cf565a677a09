package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/replication/verify"
)

func TestVerifySaysWhyAComparisonWasRepeated(t *testing.T) {
	const reason = `shard 0 on node "db2": the chain changed during the comparison`
	var asked atomic.Int64
	head := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != verify.Path:
			http.NotFound(w, r)
		case asked.Add(1) == 1:
			http.Error(w, reason, http.StatusServiceUnavailable)
		default:
			transport.WriteJSON(w, verify.Result{Equal: true})
		}
	}))
	defer head.Close()
	address := head.Listener.Addr().String()
	status := &admin.Status{Nodes: []admin.Node{{Name: "db1", Address: address}}, Shards: []admin.Shard{{Members: []admin.Member{{Node: "db1"}}}}}
	c := verifyCommand{clusterFlags: clusterFlags{Cluster: address, Timeout: 100 * time.Millisecond}}

	for _, want := range []bool{true, false} {
		v := c.compare(t.Context(), head.Client(), status, 0)
		if text := v.String(); !v.Equal || strings.Contains(text, reason) != want {
			t.Errorf("after %d requests, verify printed %q", asked.Load(), text)
		}
	}
}
