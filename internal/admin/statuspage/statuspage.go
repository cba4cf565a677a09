// Package statuspage serves the read-only status page, and the overview that it shows.
//
// Invariants:
//   - Nothing is asked of the cluster except to answer a request, and then at
//     most once in every freshFor, however many people look.
//   - The page is made by html/template alone, so a name is only ever text. It
//     loads nothing but its own two assets.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
)

const (
	freshFor = time.Second
	policy   = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

var (
	//go:embed assets
	assets embed.FS
	//go:embed page.html
	pageText string
	page     = template.Must(template.New("page").Parse(pageText))
)

type server struct {
	gather func(context.Context) *admin.Overview

	mu     sync.Mutex
	newest *admin.Overview
	// begun is when the questions for newest began.
	begun time.Time
}

// Routes serves the page at / and its overview at admin.OverviewPath. The nodes
// are asked with this process's certificate, so a reader's is enough to look.
func Routes(mux *http.ServeMux, network *transport.Network, status func(context.Context) *admin.Status) {
	nodes := admin.NewClient(network, nil)
	s := &server{gather: func(ctx context.Context) *admin.Overview { return nodes.Gather(ctx, status(ctx)) }}
	mux.HandleFunc("GET /{$}", s.servePage)
	mux.Handle("GET /assets/{file}", http.FileServerFS(assets))
	mux.HandleFunc("GET "+admin.OverviewPath, func(w http.ResponseWriter, r *http.Request) {
		// A command, unlike the page, does not look again a second later.
		transport.WriteJSON(w, s.overview(r.Context(), time.Now()))
	})
}

// overview returns one whose questions began at since or later. The nodes are asked at most once in freshFor, so that may take as long.
func (s *server) overview(ctx context.Context, since time.Time) *admin.Overview {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest == nil || s.begun.Before(since) {
		time.Sleep(time.Until(s.begun.Add(freshFor)))
		// Others share the result, so one viewer who leaves must not spoil it.
		s.begun = time.Now()
		s.newest = s.gather(context.WithoutCancel(ctx))
	}
	visible, caller := *s.newest, transport.CallerOf(ctx)
	visible.Hot = visible.Hot.Within(func(partition string) bool { return caller.May(transport.Reader, partition) })
	return &visible
}

func (s *server) servePage(w http.ResponseWriter, r *http.Request) {
	var html bytes.Buffer
	if err := page.Execute(&html, newView(s.overview(r.Context(), time.Now().Add(-freshFor)), r.URL.Query())); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Cache-Control", "no-store")
	_, _ = html.WriteTo(w)
}
