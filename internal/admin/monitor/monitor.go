// Package monitor serves what every server offers to monitoring systems:
// metrics, health, readiness and profiles. Metrics are read from the process's
// own state at each scrape, so keeping them costs nothing in between.
package monitor

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/catena/internal/admin/logging"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/parallel"
)

// The paths. Those under /debug/ need the admin role, the metrics any role, and the health checks none.
const (
	MetricsPath = "/metrics"
	HealthPath  = transport.HealthPath
	ReadyPath   = transport.ReadyPath
	ProfilePath = "/debug/pprof/"
)

// CaughtUpQuery has ReadyPath ask for Process.CaughtUp too.
const CaughtUpQuery = "caught-up"

// Process is a node or a member of the membership service. No function
// may wait for a disk, since they matter most when it has stalled.
type Process struct {
	Network *transport.Network
	// Ready returns why the process cannot do its job now, or nil.
	Ready func(context.Context) error
	// CaughtUp returns why a shard lacks a copy that the process should have, or nil. It is nil for a member.
	CaughtUp func() error
	Collect  func(Scrape)
}

// Routes adds the paths to mux.
func Routes(mux *http.ServeMux, p Process) {
	// A member asks the others whether it is ready.
	ready := parallel.Shared(p.Ready)
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{p, ready}, collectors.NewGoCollector(), collectors.NewBuildInfoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET "+MetricsPath, promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	health{ready, p.CaughtUp}.routes(mux)
	mux.HandleFunc("GET "+ProfilePath, pprof.Index)
	mux.HandleFunc("GET "+ProfilePath+"profile", pprof.Profile)
	mux.HandleFunc("GET "+ProfilePath+"trace", pprof.Trace)
}

// collector describes nothing ahead of a scrape, because shards and nodes come and go.
type collector struct {
	process Process
	ready   func() error
}

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	s, p := Scrape{out}, c.process
	s.Flag("ready", "Whether /readyz succeeds.", c.ready() == nil)
	warnings, errors := logging.Counts()
	for level, count := range map[string]uint64{"warn": warnings, "error": errors} {
		s.Counter("log_messages_total", "Warnings and errors, logged or not.", float64(count), "level", level)
	}
	s.Counter("damaged_connections_total", "Connections without TLS that were closed because bytes arrived damaged.", float64(transport.Damaged()))
	if p.Network.Secure() {
		if expiry, err := p.Network.Expiry(); err == nil {
			s.Gauge("certificate_expiry_timestamp_seconds", "When the process's certificate, an intermediate or its CA expires.", float64(expiry.Unix()))
		}
	}
	p.Collect(s)
}
