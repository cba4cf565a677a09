package replica

import (
	"cmp"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/heat"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store"
)

const rateWindow = time.Second

// meter is what a replica shows to other goroutines. It is written once for
// each batch or tick, never for each call.
type meter struct {
	writes, reads atomic.Uint64
	heat          heat.Sampler
	// copied counts the bytes of the newest snapshot.
	copied atomic.Uint64
	// reported is the last report to the membership service. Only steps use it.
	reported cluster.Report

	mu    sync.Mutex
	shown admin.ReplicaActivity
	// waitingSince is when the oldest uncommitted entry was proposed, or zero.
	waitingSince time.Duration
	// oldestHold tells the head's oldest hold from others, and heldSince is when that was first seen. The hold's own time is from its home's clock.
	oldestHold time.Time
	heldSince  time.Duration
	window     struct {
		began         time.Duration
		writes, reads uint64
	}
}

// count adds calls to total, which is writes or reads.
func (m *meter) count(total *atomic.Uint64, calls []store.Call) {
	total.Add(uint64(len(calls)))
	m.heat.Note(len(calls), func(i int) []byte { return calls[i].Request })
}

// Heat returns the rates at which the node's replicas have lately taken calls for each partition and key.
func (s *Set) Heat() *heat.Tally {
	var t heat.Tally
	for _, r := range s.all() {
		if r.hasCopy.Load() {
			r.meter.heat.AddTo(&t)
		}
	}
	return &t
}

// startCopy returns what counts the bytes of a snapshot.
func (m *meter) startCopy() io.Writer {
	m.copied.Store(0)
	return tally{&m.copied}
}

type tally struct{ bytes *atomic.Uint64 }

func (t tally) Write(p []byte) (int, error) {
	t.bytes.Add(uint64(len(p)))
	return len(p), nil
}

// publish copies out the state that only the replica's steps may read.
func (m *meter) publish(r *replica) {
	now, progress := r.set.now(), r.chain.Progress()
	m.heat.Advance(now)
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.shown
	s.Missing, s.Copying, s.Access = progress.Missing, progress.Copying, m.reported.Access
	if s.MostMissing = max(s.MostMissing, s.Missing); s.Missing == 0 {
		s.MostMissing = 0
	}
	if m.waitingSince = 0; len(r.writes.proposed) > 0 {
		m.waitingSince = r.writes.proposed[0].began
	}
	m.publishHolds(r, now)
	if w := &m.window; now-w.began >= rateWindow {
		writes, reads, seconds := m.writes.Load(), m.reads.Load(), (now - w.began).Seconds()
		s.Writes, s.Reads = float64(writes-w.writes)/seconds, float64(reads-w.reads)/seconds
		w.began, w.writes, w.reads = now, writes, reads
	}
}

func (m *meter) publishHolds(r *replica, now time.Duration) {
	var p store.Pending
	if r.chain.IsHead() && r.store != nil {
		p = r.store.Pending()
	}
	if p.Holds == 0 || !p.OldestHold.Equal(m.oldestHold) {
		m.oldestHold, m.heldSince = p.OldestHold, now
	}
	m.shown.Holds = admin.Holds{Count: p.Holds, Decisions: p.Decisions, Locks: p.Locks, Oldest: now - m.heldSince}
	if now > m.heldSince && r.set.Locate != nil {
		if home := r.set.Locate(cluster.HashOf(p.OldestHome)); home != nil {
			m.shown.Holds.Home = home.Shard
		}
	}
}

// Reading is one replica's meter.
type Reading struct {
	admin.ReplicaActivity
	TotalWrites, TotalReads uint64
	// CommitWait is the age of the oldest entry that it proposed and that has not committed.
	CommitWait time.Duration
}

// Readings describes the copies that the node has, by shard. It waits for no replica.
func (s *Set) Readings() []Reading {
	var readings []Reading
	for _, r := range s.all() {
		if !r.hasCopy.Load() {
			continue
		}
		m := &r.meter
		reading := Reading{TotalWrites: m.writes.Load(), TotalReads: m.reads.Load()}
		m.mu.Lock()
		if reading.ReplicaActivity = m.shown; m.waitingSince > 0 {
			reading.CommitWait = s.now() - m.waitingSince
		}
		m.mu.Unlock()
		reading.Member = len(r.members()) > 0
		if reading.Shard = r.shard; reading.Copying {
			reading.Copied = m.copied.Load()
		}
		readings = append(readings, reading)
	}
	slices.SortFunc(readings, func(a, b Reading) int { return cmp.Compare(a.Shard, b.Shard) })
	return readings
}

// CommitTimes is a histogram of how long the node's entries took from proposal to answer.
func (s *Set) CommitTimes() prometheus.Metric { return s.commitTimes }

// ReadTimes is a histogram of how long the oldest of each step's reads took from arrival to answer.
func (s *Set) ReadTimes() prometheus.Metric { return s.readTimes }

func newTimes(name, help string) prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(250e-6, 2, 17)})
}
