package seeds

import (
	"net/http"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// Path is where every node and member names its cluster, to anyone.
const Path = transport.IdentityPath

// AddressesPath is where they list the addresses of all the cluster's servers that they know, dead ones included.
const AddressesPath = "/v1/addresses"

// identity is the answer at Path. A process that has not joined a cluster gives an empty ID.
type identity struct {
	Cluster cluster.ID `json:"cluster"`
}

// Routes serves Path. own returns the process's cluster.
func Routes(mux *http.ServeMux, own func() cluster.ID) {
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(momentHeader, string(MomentAt(time.Now())))
		transport.WriteJSON(w, identity{own()})
	})
}

// Servers is the answer at AddressesPath.
type Servers struct {
	Members []string `json:"members"`
	// Nodes has an empty address for a node of which neither the map nor the folder has one.
	Nodes []string `json:"nodes"`
	// HasMap is false while the server waits for a membership service, and so serves no data.
	HasMap bool `json:"has_map"`
}

// AddressRoutes serves AddressesPath.
func AddressRoutes(mux *http.ServeMux, list func() Servers) {
	mux.HandleFunc("GET "+AddressesPath, func(w http.ResponseWriter, _ *http.Request) { transport.WriteJSON(w, list()) })
}

// Guard keeps from next each request that is meant for a cluster other than own.
func Guard(own func() cluster.ID, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch id := own(); {
		case id == "" && r.Header.Get(transport.ClusterHeader) != "":
			http.Error(w, errBlank.Error(), http.StatusServiceUnavailable)
		case transport.SameCluster(w, r, id):
			next.ServeHTTP(w, r)
		}
	})
}

// Pin returns a client that shares the connections of client, and whose
// requests only processes of one cluster accept. An empty ID pins nothing.
func Pin(client *http.Client, id cluster.ID) *http.Client {
	if id == "" {
		return client
	}
	pinned := *client
	pinned.Transport = pin{client.Transport, id}
	return &pinned
}

type pin struct {
	next http.RoundTripper
	id   cluster.ID
}

func (p pin) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(transport.ClusterHeader, string(p.id))
	return p.next.RoundTrip(r)
}

func (p pin) CloseIdleConnections() { (&http.Client{Transport: p.next}).CloseIdleConnections() }
