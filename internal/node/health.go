package node

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/agent"
	"example.com/catena/internal/node/threads"
	"example.com/catena/internal/replication/mesh"
	"example.com/catena/internal/storage/diskmeter"
)

// A node that cannot hand over its roles in this time stops anyway, which the
// cluster takes as a crash.
const handOverTimeout = 2 * time.Second

// flushTimeout bounds the flush before a clean stop, on which nothing depends.
const flushTimeout = 10 * time.Second

// health is what the node knows of its own place and condition.
type health struct {
	newest   atomic.Pointer[agent.View]
	member   atomic.Bool // of any chain
	leaving  atomic.Bool
	slow     atomic.Bool // in the newest map
	diskWait atomic.Int64
	pace     atomic.Pointer[cluster.Pace]
	// lacksPeer says that some chain in which the node is full lacks a full member, which may come back for the log.
	lacksPeer atomic.Bool
	// neighbours counts the peers that share a chain with the node.
	neighbours atomic.Int64

	// chains are the configurations that name this run. Only onMap uses it.
	chains map[cluster.ShardID]*cluster.Config
}

func (n *node) newestMap() *cluster.Map {
	if v := n.health.newest.Load(); v != nil {
		return v.Map()
	}
	return nil
}

func (n *node) onMap(v *agent.View, changed []*cluster.Config) {
	h := &n.health
	h.newest.Store(v)
	for _, c := range changed {
		n.log.Remember(c, n.self)
	}
	n.replicas.Configure(v.Settings, v.Level, changed)
	if h.chains == nil {
		h.chains = map[cluster.ShardID]*cluster.Config{}
	}
	for _, c := range changed {
		n.logPlace(h.chains[c.Shard], c)
		if delete(h.chains, c.Shard); c.Index(n.self) >= 0 {
			h.chains[c.Shard] = c
		}
	}
	neighbours, lacksPeer := map[cluster.Peer]bool{}, false
	for _, c := range h.chains {
		full := len(c.FullMembers())
		lacksPeer = lacksPeer || c.Index(n.self) < full && full < v.Settings.Replicas
		for _, member := range c.Members {
			neighbours[member.Peer] = true
		}
	}
	h.lacksPeer.Store(lacksPeer)
	delete(neighbours, n.self)
	n.mesh.SetNeighbours(neighbours)
	h.slow.Store(v.Node(n.self.Node).State == cluster.NodeSlow)
	n.mesh.SetOnTrial(h.slow.Load())
	h.neighbours.Store(int64(len(neighbours)))
	h.member.Store(len(h.chains) > 0)
}

func (n *node) currentHealth() cluster.Health {
	h := &n.health
	return cluster.Health{
		DiskWait: time.Duration(h.diskWait.Load()), Cut: n.mesh.Cut(), Reached: n.mesh.Reached(), Hearsay: n.mesh.Hearsay(),
		Stuck: n.replicas.Stuck(), Leaving: h.leaving.Load(), Pace: h.pace.Load(),
	}
}

// watch drives the time-outs and samples the disk. It counts ticks, not time,
// so a pause of the whole process does not look like a stall.
func (n *node) watch(ctx context.Context) {
	ticker := time.NewTicker(mesh.TickEvery)
	defer ticker.Stop()
	go n.exercise(ctx)
	go n.reportCalls(ctx)
	go threads.FollowLoad(ctx, n.rounds)
	var log, reads, writes diskmeter.Stall
	var pace paceMeter
	for elapsed := time.Duration(0); ; elapsed += mesh.TickEvery {
		select {
		case due := <-ticker.C:
			pace.lags.Add(time.Since(due))
		case <-ctx.Done():
			return
		}
		if silence := n.agent.Silence(); silence > 0 {
			n.mesh.SetSilence(silence)
		}
		n.mesh.SetUnheard(n.agent.Unheard())
		n.rounds.Relieve()
		n.mesh.Tick()
		n.rounds.SetDelay(n.mesh.Delay())
		if elapsed%cluster.Tick == 0 {
			n.replicas.Tick()
		}
		if time.Since(pace.at) >= paceEvery-mesh.TickEvery/2 {
			n.health.pace.Store(n.readPace(&pace))
		}

		wait := log.Sample(uint64(n.replicas.LastTicket()), uint64(n.log.Synced()), mesh.TickEvery)
		started, finished := n.storeFS.Reads.Counts()
		wait = max(wait, reads.Sample(started, finished, mesh.TickEvery))
		// Database writes hold nothing up until the tables are full.
		started, finished = n.storeFS.Writes.Counts()
		if stalled := writes.Sample(started, finished, mesh.TickEvery); n.stores.Starved() {
			wait = max(wait, stalled)
		}
		// Many disks may stall at once, so a long stall is told of less often.
		was := time.Duration(n.health.diskWait.Swap(int64(wait)))
		if max(was, wait) >= cluster.Tick && (wait < cluster.Stall/2 || wait%cluster.Tick == 0) {
			n.agent.Nudge()
		}
	}
}

// handOver asks the service to take the node out of its chains, and waits for that.
func (n *node) handOver(ctx context.Context) {
	n.health.leaving.Store(true)
	n.agent.Nudge()
	n.logger.Info("handing its roles over")
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	// The pause after the last chain lets the replicas turn their clients away.
	for member := true; member && ctx.Err() == nil; time.Sleep(cluster.Tick) {
		member = n.health.member.Load()
	}
}

// finishCalls closes the port, and lets the gRPC and JSON calls in progress end.
// Any that take over a second are cut off, as by a crash.
func finishCalls(ctx context.Context, server *http.Server) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = server.Shutdown(ctx)
}

// flush spares the next run the replay of its log. That would take all its
// cores just when, as a joiner, it holds up every write of its chains.
func (n *node) flush(ctx context.Context) {
	if n.health.member.Load() {
		return // its clients are waiting for it to stop
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	n.replicas.Flush(ctx)
}
