package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// detourPath leads another node's gateway to the client protocol of the node that it names.
const detourPath = "/internal/detour/"

// DialThrough implements dispatch.Detouring.
func (n inside) DialThrough(ctx context.Context, address string, to cluster.NodeName, header http.Header) (net.Conn, error) {
	return n.Network.Dial(ctx, address, detourPath+url.PathEscape(string(to)), header)
}

// detourRoutes carries bytes until either side hangs up. The caller watches for silence, as on a direct connection.
func (n inside) detourRoutes(mux *http.ServeMux, newest func() *cluster.Map) {
	mux.HandleFunc("GET "+detourPath+"{node}", func(w http.ResponseWriter, r *http.Request) {
		var address string
		if m := newest(); m != nil {
			address = m.Nodes[cluster.NodeName(r.PathValue("node"))].Address
		}
		if address == "" {
			http.Error(w, "this node knows no other of that name", http.StatusNotFound)
			return
		}
		far, err := n.Dial(r.Context(), address, wire.ClientPath, r.Header)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer far.Close()
		near, err := transport.Accept(w, r)
		if err != nil {
			return
		}
		carry := func(to, from net.Conn) {
			_, _ = io.Copy(to, from) // the caller finds out, and connects again
			_, _ = to.Close(), from.Close()
		}
		go carry(far, near)
		carry(near, far)
	})
}
