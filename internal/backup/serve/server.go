package serve

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/backup/load"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store/engine"
)

const (
	// maxStep bounds a step of a restore. A head holds copiesOfStep times as much: as it came, in its entry, in the log and on the link.
	maxStep      = wire.MaxMessage
	copiesOfStep = 4

	noMap = "this node has not joined a cluster yet"
)

// Node is what a node's part in backups and restores needs of it.
type Node struct {
	Replicas *replica.Set
	Cuts     *engine.Cuts
	Network  *transport.Network
	// Newest returns the node's map, or nil.
	Newest func() *cluster.Map
	// Levels are those in the node's folder.
	Levels func() release.Levels
	Disk   func() *cluster.Disk
	Logger *slog.Logger
	// BeginThaw fails while the cluster is being retired.
	BeginThaw func() (end func(), _ error)
}

type server struct {
	Node
	*watch
	room   *room
	keeper *keeper
	// heads and flight carry the steps of the restores that this node loads.
	heads  *http.Client
	flight *load.Flight
}

// Watched is what a node shows of its part.
type Watched interface {
	// Hosts lists where the commands run that hold a cut.
	Hosts() []string
	Collect(monitor.Scrape)
}

// Routes adds a node's part in backups and restores to mux, which lasts until ctx ends.
func Routes(ctx context.Context, mux *http.ServeMux, n Node) Watched {
	s := &server{
		Node: n, watch: &watch{audited: map[string]time.Time{}}, room: newRoom(),
		keeper: &keeper{cuts: n.Cuts, disk: n.Disk, wanted: map[string]want{}}, heads: n.Network.HTTPClient(), flight: load.NewFlight(),
	}
	go s.keeper.run(ctx)
	mux.HandleFunc("GET "+protocol.CutPath, s.serveCut)
	mux.HandleFunc("POST "+protocol.RestorePath, s.serveRestore)
	mux.HandleFunc("GET "+protocol.KeepPath, s.serveKeep)
	mux.HandleFunc("GET "+protocol.JobPath, s.serveJob)
	return s
}

func (s *server) Hosts() []string {
	return slices.Compact(slices.Sorted(slices.Values(append(s.room.hosts(), s.keeper.hosts()...))))
}
