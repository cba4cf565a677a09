// Package reshard has the commands that move ranges between shards. They only plan, give orders and
// watch: the heads carry out each move by themselves, so a command may end at any moment.
package reshard

import (
	"encoding/json"
	"fmt"
	"net/http"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/replica"
)

const (
	// path takes an order for a shard that the node leads, and answers with a store.MoveStatus.
	path     = admin.Prefix + "moves"
	maxOrder = 1 << 10
)

type order struct {
	Shard cluster.ShardID `json:"shard"`
	replica.MoveOrder
}

// Routes serves a node's side of the commands.
func Routes(mux *http.ServeMux, replicas *replica.Set) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var o order
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxOrder)).Decode(&o); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		switch {
		case o.Cancel:
			transport.Audit(r.Context(), "cancel-move", "on", fmt.Sprint("shard ", o.Shard))
		case o.OpenLost:
			transport.Audit(r.Context(), "open-lost-ranges", "on", fmt.Sprint("shard ", o.Shard))
		case o.Begin != nil:
			transport.Audit(r.Context(), "move", "on", fmt.Sprintf("%v, from shard %d to shard %d", o.Begin.HashRange, o.Shard, o.Begin.Shard))
		}
		status, err := replicas.OrderMove(r.Context(), o.Shard, o.MoveOrder)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		transport.WriteJSON(w, status)
	})
}
