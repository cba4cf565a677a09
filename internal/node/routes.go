package node

import (
	"context"
	"net/http"
	"strings"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/serve"
	"example.com/catena/internal/base/cpu/steal"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/gateway"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/feedserver"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/replication/mesh"
	"example.com/catena/internal/replication/reshard"
	"example.com/catena/internal/replication/verify"
)

func (n *node) routes(ctx context.Context) (http.Handler, error) {
	mux := http.NewServeMux()
	maps := front.Maps{NodesSince: (&nodeList{newest: n.newestMap}).since, Changes: n.agent.Changes, Level: n.levelInForce}
	mux.HandleFunc("GET "+wire.ClientPath, func(w http.ResponseWriter, r *http.Request) {
		if err := wire.CheckSender(r.Header); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		n.replicas.Front.ServeClient(w, r, maps)
	})
	mux.HandleFunc("GET "+cluster.StatsPath, n.serveStats)
	n.monitorRoutes(mux, feedserver.Routes(mux, n.replicas))
	n.faultRoutes(mux)
	promise := n.retireRoutes(mux)
	reshard.Routes(mux, n.replicas)
	mux.Handle("GET "+mesh.Path, n.mesh)
	bulk.NewServer(n.serveLog, n.replicas.Store, n.space.Disk, n.replicas.Ledger, int64(n.CopyRate)).Routes(mux)
	n.agent.Routes(mux)

	verifier := &verify.Verifier{Self: n.self, Replicas: n.replicas, Map: n.newestMap, Call: n.copier.Request, Logger: n.logger}
	verifier.Routes(mux)
	go verifier.Run(ctx, n.VerifyEvery)
	n.diskUse.backups = serve.Routes(ctx, mux, serve.Node{
		Replicas: n.replicas, Cuts: n.stores.Cuts(), Network: &n.Network, Newest: n.newestMap, Disk: n.space.Disk, Logger: n.logger,
		BeginThaw: promise.BeginThaw, Levels: n.folder.Levels,
	})

	network := inside{clocked{&n.Network, n.agent}, n.memory}
	network.detourRoutes(mux, n.newestMap)
	client, err := catena.NewClient(n.Advertise, &catena.Options{ClusterID: string(n.clusterID()), Network: network})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { client.Close() })
	mux.Handle("GET "+insidePrefix+"/", http.StripPrefix(insidePrefix, mux))
	seeds.Routes(mux, n.clusterID)

	// The gateway checks the cluster's ID itself, and refuses in its caller's protocol.
	front := http.NewServeMux()
	gateway.Routes(front, client, n.clusterID, n.newestMap, n.memory)
	front.Handle("/", seeds.Guard(n.clusterID, n.awaitMap(n.refuseOldCommands(mux))))
	return front, nil
}

// clusterID is empty until the node has joined a cluster. It does not wait for the folder once there is a map.
func (n *node) clusterID() cluster.ID {
	if v := n.health.newest.Load(); v != nil {
		return v.Cluster
	}
	return n.folder.Binding().Cluster
}

// awaitMap turns the cluster's own traffic away until the node has a map. The operator gets an answer all the same.
func (n *node) awaitMap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		operator := r.URL.Path == admin.StatusPath || r.URL.Path == admin.ActivityPath || strings.HasPrefix(r.URL.Path, admin.Prefix)
		if !operator && n.health.newest.Load() == nil && r.Header.Get(transport.ClusterHeader) != "" {
			http.Error(w, "this node has not heard from the membership service yet", http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// levelInForce is zero until the node has a map.
func (n *node) levelInForce() release.Level {
	if m := n.newestMap(); m != nil {
		return m.Levels.InForce
	}
	return 0
}

// refuseOldCommands guards the paths by which a command works on shards itself. It refuses what only looks too, so that no command gets halfway.
func (n *node) refuseOldCommands(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, admin.Prefix) {
			if err := n.levelInForce().Admits(wire.SenderLevel(r.Header)); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func (n *node) serveStats(w http.ResponseWriter, _ *http.Request) {
	cores := steal.Read()
	transport.WriteJSON(w, cluster.Stats{
		CPUSeconds:    cpuTime().Seconds(),
		DiskBytes:     n.logFS.Written() + n.storeFS.Written(),
		PeerWrites:    n.mesh.Writes(),
		MemoryBudget:  uint64(n.Memory),
		CoreSeconds:   cores.AllSeconds,
		StolenSeconds: cores.StolenSeconds,
	})
}
