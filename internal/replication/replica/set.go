// Package replica runs a node's replicas. Each has a chain state machine, a store,
// and a task in the node's rounds. A run of that task is a step, which takes all that
// has arrived as one batch and carries out the effects. A step waits for no disk and
// no socket: it starts jobs (see folder), whose ends are events. All of that runs on a
// Machine, so the simulator runs the same code as a node.
package replica

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/store"
)

// Options are what the replicas of a node share.
type Options struct {
	Self cluster.Peer
	Machine
	Sizes  Sizes
	Ledger *ledger.Ledger

	// Rounds serves the connections of clients.
	Rounds *rounds.Pool
	// Datagrams may be nil.
	Datagrams *datagram.Hub
	// Relay is datagram.Hub.Relay. It may be nil.
	Relay func(sealed []byte) (all bool)
	Peers Peers
	// Locate returns the newest configuration of the shard that is thought to own a hash. Either may be nil, and messages to other heads are then lost.
	Locate func(cluster.Hash) *cluster.Config
	// ConfigOf is the same for a shard.
	ConfigOf func(cluster.ShardID) *cluster.Config
	Report   func(cluster.Report)
	// ClockDoubt, ClockLag and ClockLead give store.Now its Doubt, Lag and Lead. If they are nil, the node's clock is trusted.
	ClockDoubt, ClockLag, ClockLead func(now time.Time) time.Duration
	// ClusterTime gives it its Stamp, or zero for some seconds after the node's start. It may be nil.
	ClusterTime func(now time.Time) time.Time
	// Doubts is mesh.Mesh.Doubts. It may be nil.
	Doubts func(cluster.Peer) bool
	// Bystander draws a node that is up and not among these. It may be nil.
	Bystander func(except []cluster.Member) (_ cluster.Peer, found bool)
	// LogCrowded is wal.Log.Crowded. If it is nil, the log takes any backlog.
	LogCrowded func() bool
	// Fatal stops the node, by ending the context that Start was given.
	Fatal  func(error)
	Logger *slog.Logger
	// SlowCall is the time from which a call is logged, or zero for never.
	SlowCall time.Duration
	// Observer may be nil.
	Observer Observer
}

// Peers takes the messages for other nodes, as a mesh.Mesh does.
type Peers interface {
	Send(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte)
	SendParts(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte, parts [][]byte, in buffer.Retained)
	SendLater(to cluster.Peer, shard cluster.ShardID, encode func([]byte) []byte)
}

// The bounds of one replica's share.
const (
	minShare = 128 << 10
	maxShare = 8 << 20
)

// Set is a node's replicas.
type Set struct {
	Options
	// Front brings the calls of clients.
	Front *front.Server
	// ChecksDue is raised while a shard is among the Unchecked.
	ChecksDue wake.Flag

	ctx      context.Context
	started  time.Time
	running  sync.WaitGroup
	open     atomic.Int64 // replicas that have a copy
	settings atomic.Pointer[cluster.Settings]
	// level is the last that Configure was given, and belongs to its caller.
	level release.Level
	// backlog is the bytes of followers' entries that wait for the disk. See countBacklog.
	backlog atomic.Int64
	line    waitingLine
	// appending has the bytes that steps may be about to append. See beginAppend.
	appending *semaphore.Weighted
	// standInLogs is the sum of the replicas' standIn.logged.
	standInLogs atomic.Int64
	// smallWriteAt is when a head last took writes that are not bulk. smallWrites counts those since the last bulk writes were paid for.
	smallWriteAt, smallWrites atomic.Int64
	// slowUntil is the time until which the node's chains count as slow. See watchProgress.
	slowUntil atomic.Int64
	// passed is a time, in milliseconds, that new entries must be later than. See PassTime.
	passed atomic.Int64
	// passedOverdrafts counts those that stuck heads have passed on. See probe.
	passedOverdrafts atomic.Uint64

	commitTimes, readTimes prometheus.Histogram
	limits                 limits
	// Joiners need a permit to fetch from other nodes' logs, and one to apply.
	fetchPermits, applyPermits permits
	replays                    replays
	shelves                    shelves

	// asidePermits bound the replicas that set entries aside at once.
	asidePermits permits

	// replicas is replaced as a whole, by one goroutine at a time. A replica
	// stays in it after its copy is erased, so events never race with a removal.
	replicas atomic.Pointer[map[cluster.ShardID]*replica]
}

// Start starts a replica for each shard of which the node holds anything.
// They run until ctx ends.
func Start(ctx context.Context, o Options) (*Set, error) {
	s := &Set{Options: o, ChecksDue: wake.New(), ctx: ctx, started: o.Scheduler.Now(), fetchPermits: newPermits(o.Scheduler), applyPermits: newPermits(o.Scheduler)}
	s.Front = front.NewServer(ctx, front.Options{
		Ledger: o.Ledger, Rounds: o.Rounds, Datagrams: o.Datagrams, Now: o.Scheduler.Now, Started: s.started, Queues: s.queuesOf, Share: s.share,
	})
	s.commitTimes = newTimes("catena_commit_duration_seconds", "Time from the execution of a batch of writes to its answers.")
	s.readTimes = newTimes("catena_read_duration_seconds", "Time from the first arrival in a batch of reads to its answers.")
	s.asidePermits = newPermits(o.Scheduler)
	s.appending = semaphore.NewWeighted(wal.MostAtOnce)
	s.shelves.init(o.Ledger.Floor(), o.Sizes.MostShare)
	s.replicas.Store(&map[cluster.ShardID]*replica{})
	shards := append(o.Log.Shards(), o.Stores.Folders()...)
	slices.Sort(shards)
	shards = slices.Compact(shards)
	opened := make(chan struct{}, len(shards))
	for _, id := range shards {
		r := s.getOrStart(id)
		r.inbox.do(func() { r.load(func() { opened <- struct{}{} }) })
	}
	// Once the node has registered, its chains' writes would wait for this.
	for range shards {
		o.Scheduler.Receive(ctx, opened)
	}
	if ctx.Err() != nil {
		s.Wait()
		return nil, context.Cause(ctx)
	}
	return s, nil
}

// Flush writes what each replica has applied to its database, until ctx ends.
// Any that fails to is still in the log.
func (s *Set) Flush(ctx context.Context) {
	var flushing sync.WaitGroup
	for shard := range s.all() {
		if db := s.Store(shard); db != nil {
			flushing.Go(func() { _ = db.AwaitFlush(ctx) })
		}
	}
	flushing.Wait()
}

// Wait returns once the context has ended and every replica has closed its store.
func (s *Set) Wait() { s.running.Wait() }

func (s *Set) all() map[cluster.ShardID]*replica { return *s.replicas.Load() }

func (s *Set) queuesOf(shard cluster.ShardID) *front.Queues {
	if r := s.all()[shard]; r != nil {
		return &r.queues
	}
	return nil
}

func (s *Set) getOrStart(id cluster.ShardID) *replica {
	if r := s.all()[id]; r != nil {
		return r
	}
	r := newReplica(s, id)
	replicas := maps.Clone(s.all())
	replicas[id] = r
	s.replicas.Store(&replicas)
	s.running.Add(1)
	context.AfterFunc(s.ctx, func() {
		defer s.running.Done()
		r.inbox.task.Stop()
		r.close()
	})
	return r
}

// Deliver takes a limit or a chain message from a peer. One for a shard that the node has
// not heard of is dropped; the replica will announce itself when it starts.
func (s *Set) Deliver(from cluster.Peer, shard cluster.ShardID, message []byte, in *buffer.Buffer) {
	if l, ok := decodeLimit(message); ok {
		s.limits.note(from, l, s.now())
	} else if len(message) > 1 && message[0] == outboundKind {
		s.carryOut(message[1:])
	} else if r := s.all()[shard]; r != nil {
		r.inbox.deliver(from, message, in)
	}
}

// Configure hands the replicas their new configurations, and the level in force in the same map. Calls must not overlap.
func (s *Set) Configure(settings cluster.Settings, level release.Level, changed []*cluster.Config) {
	s.settings.Store(&settings)
	s.Stores.Configure(settings)
	level = max(level, s.level)
	for _, c := range changed {
		named := c.Names(s.Self)
		if !named && s.all()[c.Shard] == nil {
			continue
		}
		r := s.getOrStart(c.Shard)
		r.whole.Store(c.Whole(settings.Replicas))
		r.inbox.do(func() {
			// The service must hear of a discarded copy's end, and a new copy's reports would replace that one.
			if named && !slices.Contains(c.Discard, s.Self) {
				r.open()
			}
			r.configure(c)
			r.level = level
		})
	}
	if level > s.level {
		s.level = level
		for _, r := range s.all() {
			r.inbox.do(func() { r.level = level })
		}
	}
}

// LinkReset tells the replicas that messages to peer may have been lost.
func (s *Set) LinkReset(peer cluster.Peer) {
	for _, r := range s.all() {
		r.withChain(func(c *chain.Replica) { c.LinkReset(peer) })
	}
}

// Tick drives the replicas' time-outs.
func (s *Set) Tick() {
	for _, r := range s.all() {
		if r.inbox.tick(); r.hasCopy.Load() {
			r.progress.idleTicks.Add(1)
			r.inbox.wake()
		}
	}
}

// LastTicket is the newest log write of any replica.
func (s *Set) LastTicket() (last chain.Ticket) {
	for _, r := range s.all() {
		last = max(last, chain.Ticket(r.lastTicket.Load()))
	}
	return last
}

// Store returns a shard's store, or nil if it has none. The caller may use only the methods
// that are safe on any goroutine.
func (s *Set) Store(shard cluster.ShardID) *store.Shard {
	if r := s.all()[shard]; r != nil {
		return r.shared.Load()
	}
	return nil
}

// share is one replica's part of an account's floor. It bounds the entries that a head has under way, and a backlog of calls.
func (s *Set) share() int {
	return min(max(s.Ledger.Floor()/int(max(s.open.Load(), 1)), minShare), s.Sizes.MostShare)
}

// batch is how many bytes of calls a replica takes from a queue at once.
func (s *Set) batch() int { return min(s.share()/batchesInShare, maxBatch) }

// now is monotonic.
func (s *Set) now() time.Duration { return s.Scheduler.Now().Sub(s.started) }

// start runs a job that Wait waits for.
func (s *Set) start(job func()) {
	s.running.Add(1)
	s.Scheduler.Go(func() {
		defer s.running.Done()
		job()
	})
}
