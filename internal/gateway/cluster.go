package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// checkCluster names the node's cluster in each response, and refuses a call
// that names another. An empty name is refused too, since its sender meant to give one.
func checkCluster(own func() cluster.ID, next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := own()
		if id != "" {
			w.Header().Set(transport.ClusterHeader, string(id))
		}
		for _, want := range r.Header.Values(transport.ClusterHeader) {
			if id == "" {
				_ = refusals.Write(w, r, connect.NewError(connect.CodeUnavailable, errors.New("this node has not joined a cluster yet")))
				return
			}
			if cluster.ID(want) != id {
				err := fmt.Errorf("this node belongs to cluster %q, not %.64q; nothing happened", id, want)
				_ = refusals.Write(w, r, connect.NewError(connect.CodeFailedPrecondition, err))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
