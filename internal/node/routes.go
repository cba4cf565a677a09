package node

import (
	"context"
	"net/http"
	"syscall"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/gateway"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/mesh"
	"example.com/catena/internal/replication/verify"
)

func (n *node) routes(ctx context.Context) (http.Handler, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+wire.ClientPath, n.replicas.ServeClient)
	mux.HandleFunc("GET "+cluster.StatsPath, n.serveStats)
	n.monitorRoutes(mux)
	mux.Handle("GET "+mesh.Path, n.mesh)
	bulk.NewServer(n.serveLog, n.replicas.Store, int64(n.CopyRate)).Routes(mux)
	n.agent.Routes(mux)

	verifier := &verify.Verifier{Self: n.self, Replicas: n.replicas, Map: n.newestMap, Call: n.copier.Request, Logger: n.logger}
	verifier.Routes(mux)
	go verifier.Run(ctx, n.VerifyEvery)
	backup.Routes(mux, n.replicas, n.newestMap, n.logger)

	client, err := catena.NewClient(n.Advertise, &catena.Options{Network: inside{&n.Network}})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { client.Close() })
	mux.Handle("GET "+insidePrefix+"/", http.StripPrefix(insidePrefix, mux))
	gateway.Routes(mux, client, n.budget.link)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch v := n.health.newest.Load(); {
		case v == nil && r.Header.Get(transport.ClusterHeader) != "":
			http.Error(w, "this node has not joined a cluster yet", http.StatusServiceUnavailable)
		case v == nil || transport.SameCluster(w, r, v.Cluster):
			mux.ServeHTTP(w, r)
		}
	}), nil
}

func (n *node) serveStats(w http.ResponseWriter, _ *http.Request) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	transport.WriteJSON(w, cluster.Stats{
		CPUSeconds:   time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		DiskBytes:    n.logFS.Written() + n.storeFS.Written(),
		PeerWrites:   n.mesh.Writes(),
		MemoryBudget: uint64(n.Memory),
	})
}
