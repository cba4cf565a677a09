package wal

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/catena/internal/base/gauge"
	"example.com/catena/internal/storage/background"
)

// Meter has a log's running totals, for monitoring.
type Meter struct {
	// Records, Padding and Zeros divide the bytes written to segments. Padding is what
	// fills a round's first and last block, and Zeros prepare a new segment.
	Records, Padding, Zeros atomic.Uint64
	// WriteTimes and SyncTimes observe the two steps of each round.
	WriteTimes, SyncTimes prometheus.Histogram
	// Rounds has both steps together, for the node's pace.
	Rounds gauge.Waits

	scheduler *background.Scheduler
}

// Meter returns the log's running totals.
func (l *Log) Meter() *Meter { return l.meter }

func newMeter(s *background.Scheduler) *Meter {
	times := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBucketsRange(25e-6, 2, 30)})
	}
	return &Meter{
		scheduler:  s,
		WriteTimes: times("catena_log_write_duration_seconds", "Time that a round of the log took to write."),
		SyncTimes:  times("catena_log_sync_duration_seconds", "Time that a round of the log took to sync."),
	}
}

// countRound notes a round that has been written and synced.
func (m *Meter) countRound(r *round, write, sync time.Duration) {
	records := int(r.end() - r.start)
	m.Records.Add(uint64(records))
	m.Padding.Add(uint64(roundUp(r.size(), r.file.block) - records))
	m.Rounds.Add(write + sync)
	m.scheduler.Synced(write + sync)
	m.WriteTimes.Observe(write.Seconds())
	m.SyncTimes.Observe(sync.Seconds())
}
