package retire

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"
	"sync"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
)

// Both paths take a POST of a Record. A retired server answers with its own, and any server may refuse with 409.
const (
	// askPath changes nothing but a Promise. A server that would obey answers with null.
	askPath = admin.Prefix + "retire/ask"
	// orderPath is answered with null too, or not at all, by a server that is about to stop serving.
	orderPath = admin.Prefix + "retire/order"

	maxRecord = 1 << 20
)

// Live is a server that still serves its cluster.
type Live struct {
	// FS must find space on a full disk.
	FS   vfs.FS
	Dir  string
	Self Server
	// Consent says why the server must not be retired under that record, or else returns the nodes that it can add to it.
	// It may change what the record says of this server.
	Consent func(*Record) ([]Server, error)
	// Stop makes the function that Run was given return nil. It may be called again.
	Stop func()

	storing sync.Mutex
}

// Routes lets an operator retire the server.
func (l *Live) Routes(mux *http.ServeMux) {
	for _, path := range []string{askPath, orderPath} {
		mux.Handle("POST "+path, answer(func(request *http.Request, r *Record) (*Record, error) {
			if _, err := seeds.Lapse(request, promiseLife); err != nil {
				return nil, err
			}
			r.Keeper = l.Self
			more, err := l.Consent(r)
			if err != nil || path == askPath {
				return nil, err
			}
			r.add(more)
			// The server may stop before the handler returns.
			transport.Audit(request.Context(), "retire", "cluster", r.Cluster)
			return nil, l.obey(r)
		}))
	}
}

func (l *Live) obey(r *Record) error {
	l.storing.Lock()
	defer l.storing.Unlock()
	if err := r.store(l.FS, l.Dir); err != nil {
		return err
	}
	l.Stop()
	return nil
}

// ErrStranger is the refusal of a server that is not of the record's cluster. It does not hold the others' retirement up.
var ErrStranger = errors.New("the server at that address has no folder of this cluster")

func answer(decide func(*http.Request, *Record) (*Record, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var asked Record
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRecord)).Decode(&asked); err != nil || asked.Cluster == "" {
			http.Error(w, `the request must be JSON that names the "cluster"`, http.StatusBadRequest)
			return
		}
		switch own, err := decide(r, &asked); {
		case errors.Is(err, ErrStranger):
			http.Error(w, err.Error(), http.StatusMisdirectedRequest)
		case err != nil:
			http.Error(w, err.Error(), http.StatusConflict)
		default:
			transport.WriteJSON(w, own)
		}
	}
}

// Run calls serve, unless dir is retired. Once it is, Run turns callers away until ctx
// ends. A server that exited would be restarted without end, and tell its callers nothing.
func Run(ctx context.Context, network *transport.Network, listen, dir string, serve func() error) error {
	r, err := load(dir)
	if r == nil && err == nil {
		if err := serve(); err != nil || ctx.Err() != nil {
			return err
		}
		debug.FreeOSMemory()
		r, err = load(dir)
	}
	if r == nil {
		return err
	}
	listener, err := network.Listen(listen)
	if err != nil {
		return err
	}
	server := network.Server(r.refusals(network))
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	slog.Warn("the cluster is retired, and this server only turns callers away", "cluster", r.Cluster)
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (r *Record) refusals(network *transport.Network) http.Handler {
	retired, mux := fmt.Errorf("cluster %q is retired for good; use the one that replaces it", r.Cluster), http.NewServeMux()
	seeds.Routes(mux, r.Cluster.Retired)
	monitor.Routes(mux, monitor.Process{Network: network, Ready: func(context.Context) error { return retired }, Collect: func(monitor.Scrape) {}})
	for _, path := range []string{askPath, orderPath} {
		mux.Handle("POST "+path, answer(func(_ *http.Request, asked *Record) (*Record, error) {
			if asked.Cluster != r.Cluster {
				return nil, ErrStranger
			}
			return r, nil
		}))
	}
	calls := connect.NewErrorWriter()
	mux.HandleFunc("/", func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set(transport.ClusterHeader, string(r.Cluster.Retired()))
		if request.Method == http.MethodPost {
			// That is what gRPC and JSON callers get from any cluster that is not theirs.
			_ = calls.Write(w, request, connect.NewError(connect.CodeFailedPrecondition, retired))
		} else {
			http.Error(w, retired.Error(), http.StatusMisdirectedRequest)
		}
	})
	return mux
}
