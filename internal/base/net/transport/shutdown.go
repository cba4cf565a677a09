package transport

import (
	"context"
	"net/http"
	"sync"
)

// Serving ends when an HTTP server shuts down, which would otherwise wait for requests that last.
type Serving struct {
	context.Context
	stop  context.CancelFunc
	watch sync.Once
}

// NewServing returns one that knows no server yet.
func NewServing() *Serving {
	ctx, stop := context.WithCancel(context.Background())
	return &Serving{Context: ctx, stop: stop}
}

// Watch has it end with the server of a request.
func (s *Serving) Watch(r *http.Request) {
	if server, ok := r.Context().Value(http.ServerContextKey).(*http.Server); ok {
		s.watch.Do(func() { server.RegisterOnShutdown(s.stop) })
	}
}
