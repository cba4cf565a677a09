package node

import (
	"context"
	"slices"
	"syscall"
	"time"

	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/gauge"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

// paceEvery is the period of one reading.
const paceEvery = 200 * time.Millisecond

// paceMeter works out the node's pace. Only watch uses it.
type paceMeter struct {
	lags                                  gauge.Waits
	of                                    [cluster.Gauges]gauge.Recent
	writeLoad, readLoad, netLoad, cpuLoad gauge.Recent
	busyCores, callRate                   gauge.Recent
	// slowest and nextSlowest are round trips, for as long as the slowest link has led to slowestPeer.
	slowestPeer          cluster.Peer
	slowest, nextSlowest gauge.Recent

	// The totals at the last reading.
	at                            time.Time
	written, read, carried, calls uint64
	cpu                           time.Duration
	idle                          time.Duration
	allowed                       []int
}

// readPace ends a period.
func (n *node) readPace(m *paceMeter) *cluster.Pace {
	trip, loss, linked := n.mesh.Quality()
	m.of[cluster.Lag].Note(m.lags.Take())
	m.of[cluster.Loss].Note(loss, linked)
	m.of[cluster.Trip].Note(trip.Seconds(), linked)
	m.of[cluster.Sync].Note(n.log.Meter().Rounds.Take())
	m.of[cluster.Read].Note(n.storeFS.ReadTimes.Take())

	now, written, read, carried, cpu := time.Now(), n.logFS.Written()+n.storeFS.Written(), n.storeFS.BytesRead(), transport.Carried(), cpuTime()
	period := now.Sub(m.at).Seconds()
	m.writeLoad.Note(float64(written-m.written)/period, true)
	m.readLoad.Note(float64(read-m.read)/period, true)
	m.netLoad.Note(float64(carried-m.carried)/period, true)
	m.cpuLoad.Note((cpu-m.cpu).Seconds()/period/float64(cores.Count()), true)
	// The total falls when a copy goes.
	calls := n.callsTaken()
	m.callRate.Note(float64(calls-m.calls)/period, calls >= m.calls)
	m.calls = calls
	m.at, m.written, m.read, m.carried, m.cpu = now, written, read, carried, cpu

	pace := &cluster.Pace{WriteLoad: m.writeLoad.Mean(), ReadLoad: m.readLoad.Mean(), NetLoad: m.netLoad.Mean(), CPULoad: m.cpuLoad.Mean()}
	pace.Calls, pace.BusyCores = m.callRate.Mean(), m.readCores(period)
	for g := range m.of {
		pace.Of[g] = m.of[g].Range()
	}
	pace.Outlier = n.readOutlier(m)
	return pace
}

func (n *node) callsTaken() (calls uint64) {
	for _, r := range n.replicas.Readings() {
		calls += r.TotalWrites + r.TotalReads
	}
	return calls
}

// readCores returns how full the cores have been.
func (m *paceMeter) readCores(period float64) float32 {
	allowed, before, wasAllowed := cores.Allowed(), m.idle, m.allowed
	idle, ok := cores.Idle(allowed)
	m.allowed, m.idle = allowed, idle
	m.busyCores.Note(1-(idle-before).Seconds()/period/float64(len(allowed)), ok && slices.Equal(allowed, wasAllowed))
	return m.busyCores.Mean()
}

// leastOutlier, in seconds, keeps the differences between quick links out of the heartbeats.
const leastOutlier = 0.005

func (n *node) readOutlier(m *paceMeter) *cluster.Outlier {
	peer, trip, next, ok := n.mesh.Slowest()
	if peer != m.slowestPeer || !ok {
		m.slowestPeer, m.slowest, m.nextSlowest = peer, gauge.Recent{}, gauge.Recent{}
	}
	m.slowest.Note(trip.Seconds(), ok)
	m.nextSlowest.Note(next.Seconds(), ok)
	o := &cluster.Outlier{To: peer.Node, Trip: m.slowest.Range().Least, Next: m.nextSlowest.Range().Most}
	if o.Trip <= max(2*o.Next, leastOutlier) {
		return nil
	}
	n.mesh.Watch(peer)
	return o
}

func collectPace(s monitor.Scrape, pace *cluster.Pace) {
	for g := range cluster.Gauges {
		if pace != nil && pace.Of[g].Known {
			s.Gauge("node_slowness", "What the node is compared with its peers by: a lasting wait in seconds, or the share of packets lost.",
				float64(pace.Of[g].Least), "cause", g.String())
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// exercise keeps the disk's gauges going while the node has lost its chains for being slow.
func (n *node) exercise(ctx context.Context) {
	ticker := time.NewTicker(paceEvery / 4)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if !n.health.slow.Load() || n.health.member.Load() {
			continue
		}
		began := time.Now()
		if n.tryDisk() == nil {
			n.log.Meter().Rounds.Add(time.Since(began))
			n.tryRead()
		}
	}
}
