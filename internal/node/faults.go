//go:build faults

package node

import (
	"encoding/json"
	"net/http"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// faultRoutes lets a test change the range table of a shard that the node leads, and so part a range from its data.
func (n *node) faultRoutes(mux *http.ServeMux) {
	mux.HandleFunc("POST /admin/faults/assign", func(w http.ResponseWriter, r *http.Request) {
		var shard cluster.ShardID
		var rec record.Assign
		if !transport.Number(w, r, "shard", &shard) {
			return
		}
		if err := json.NewDecoder(r.Body).Decode(&rec); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if _, err := n.replicas.Commit(r.Context(), shard, &rec); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}
