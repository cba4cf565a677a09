package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/sleep"
)

const (
	// livenessService is the name under which gRPC's health service answers as HealthPath does.
	livenessService = "liveness"
	// watchEvery is how late a watcher may hear of a change.
	watchEvery     = time.Second
	maxHealthCheck = 1 << 10
)

// health answers health checks, in plain HTTP and in gRPC.
type health struct{ ready, caughtUp func() error }

func (h health) routes(mux *http.ServeMux) {
	mux.HandleFunc("GET "+HealthPath, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET "+ReadyPath, h.serveReady)
	// Anyone may ask, so nothing is inflated.
	path, service := grpchealth.NewHandler(h, connect.WithReadMaxBytes(maxHealthCheck), connect.WithCompression("gzip", nil, nil))
	mux.Handle("POST "+path, untilShutdown(http.MaxBytesHandler(service, 2*maxHealthCheck)))
}

func (h health) serveReady(w http.ResponseWriter, r *http.Request) {
	err := h.ready()
	if err == nil && h.caughtUp != nil && r.URL.Query().Has(CaughtUpQuery) {
		err = h.caughtUp()
	}
	switch caller := transport.CallerOf(r.Context()); {
	case err == nil:
		fmt.Fprintln(w, "ready")
	case caller.HasSomewhere(transport.Reader):
		http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
	default:
		// The reason can name other servers.
		http.Error(w, "not ready", http.StatusServiceUnavailable)
	}
}

// Check implements grpchealth.Checker.
func (h health) Check(_ context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch r.Service {
	case livenessService:
	case "", api.CatenaName:
		if h.ready() != nil {
			return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
		}
	default:
		return nil, connect.NewError(connect.CodeNotFound, errors.New("there is no such service"))
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// Watch implements grpchealth.Watcher, which sends only a status that differs from the last.
func (health) Watch(ctx context.Context, _ *grpchealth.CheckRequest, look func()) (stop func(), _ error) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for sleep.For(ctx, watchEvery) {
			look()
		}
	}()
	return stop, nil
}

// untilShutdown ends its requests when the server shuts down, which would otherwise wait for every watcher.
func untilShutdown(next http.Handler) http.Handler {
	serving := transport.NewServing()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serving.Watch(r)
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(serving, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
