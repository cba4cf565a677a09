// Package node is the storage node's process: it opens the data folder, and
// connects the log, the replicas, the links and the membership agent.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"runtime/debug"
	"time"

	"example.com/catena/internal/admin/retire"
	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/membership/agent"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/mesh"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/diskmeter"
	"example.com/catena/internal/storage/folder"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
)

const (
	// A replica that catches up reads a batch of the log at a time. Many may do so
	// at once, so a batch is a part of an account's floor, up to maxLogBatch.
	logBatchesInFloor = 16
	maxLogBatch       = 1 << 20
	// closeTimeout bounds a clean stop. Nothing depends on one, so a stalled disk need not be waited for.
	closeTimeout = 2 * time.Second
)

type node struct {
	Options
	logger  *slog.Logger
	budget  budget
	memory  *ledger.Ledger
	self    cluster.Peer
	fatal   func(error)
	rounds  *rounds.Pool
	retired wake.Flag
	// datagrams is nil if the node has no UDP port.
	datagrams *datagram.Hub
	// startAgain ends Run with ErrStartAgain.
	startAgain wake.Flag

	logFS, storeFS *diskmeter.Meter
	space          *space.Account
	scheduler      *background.Scheduler
	guard          *folder.Guard
	folder         *folder.Folder
	log            *wal.Log
	stores         *store.Env
	replicas       *replica.Set
	copier         *bulk.Client
	mesh           *mesh.Mesh
	agent          *agent.Agent
	health         health

	diskUse diskUse
	// shardCounts is set before the agent runs.
	shardCounts cluster.ShardCounts
}

// Run serves until ctx ends or the disk fails. After an error the caller must
// end the process: a node never carries on past a failed write.
func Run(ctx context.Context, o Options) error {
	if err := o.complete(); err != nil {
		return err
	}
	return retire.Run(ctx, &o.Network, o.Listen, o.Dir, func() error { return serveNode(ctx, o) })
}

func serveNode(ctx context.Context, o Options) error {
	cores.Use(cmp.Or(o.Cores, min(cores.Count(), CoresFor(o.Memory))), placesFor(o.Memory))
	pool, err := rounds.Start(cores.Count())
	if err != nil {
		return err
	}
	defer pool.Close()
	listener, err := o.Network.Listen(o.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()

	// The node outlives ctx by the time it takes to hand its roles over.
	alive, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	n := &node{Options: o, rounds: pool, logger: slog.Default().With("node", o.Name), budget: divide(o.Memory), fatal: stop, retired: wake.New(), startAgain: wake.New()}
	n.memory = ledger.New(n.budget.floor)
	if n.datagrams, err = datagram.Listen(listener.Addr(), pool, cores.Count(), &n.memory.Reads); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		n.logger.Warn("cannot open the UDP port, so all calls will use TCP, which takes more CPU", "address", listener.Addr(), "error", err)
	}
	defer n.datagrams.Close()
	// A start may wait for disk space without end, or in a database that has met a fatal error.
	started := make(chan error, 1)
	go func() { started <- n.start(alive) }()
	select {
	case err = <-started:
	case <-alive.Done():
		err = context.Cause(alive)
	case <-ctx.Done():
		return nil
	}
	if err != nil {
		return err
	}
	handler, err := n.routes(alive)
	if err != nil {
		return err
	}
	server := o.Network.Server(handler)
	defer server.Close()
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			stop(err)
		}
	}()
	go func() { stop(n.agent.Run(alive)) }()
	go n.watch(alive)
	go n.narrate(alive)
	go n.watchUnread(alive)
	go n.splitLargeShards(alive)
	go n.checkRecoveredShards(alive)
	n.logger.Info("node started", "run", n.self, "address", o.Advertise, "memory", o.Memory, "release", release.Name())

	select {
	case <-alive.Done():
	case <-n.retired:
	case <-n.startAgain:
		n.handOver(alive)
		finishCalls(alive, server)
		err = ErrStartAgain
	case <-ctx.Done():
		n.handOver(alive)
		finishCalls(alive, server)
		n.flush(alive)
	}
	if alive.Err() != nil {
		return context.Cause(alive)
	}
	stop(nil)
	return errors.Join(err, n.close())
}

func (n *node) start(ctx context.Context) error {
	// The log is checked a whole segment at a time. That memory must be back with
	// the system before the replay fills the tables.
	debug.SetMemoryLimit(n.budget.total / 2)
	n.scheduler = background.NewScheduler()
	n.guard = folder.NewGuard()
	n.space = n.newAccount(ctx)
	runs, err := n.openDisk()
	if err != nil {
		return err
	}
	debug.FreeOSMemory()
	debug.SetGCPercent(garbageAtStart)
	defer func() { go n.budget.spaceCollections(ctx) }()
	go n.space.Spares.Run(ctx)
	n.stores, err = store.NewEnv(engine.Options{
		FS: n.storeFS, Memory: n.budget.stores, Ledger: n.memory, FlushAfter: n.budget.flushAfter, MayMerge: n.space.MayMerge, Drafts: n.log.Drafts,
		Spares: n.space.Spares, Scheduler: n.scheduler, CopyRate: int64(n.CopyRate), Fatal: n.fatal, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	n.stores.LimitFiles(n.space.LargestTable)
	go n.budget.keep(ctx, n.stores, n.memory)
	aside := watchAside(ctx, n.folder.AsideDir())
	_, unread := n.log.Unread()
	n.agent = agent.New(agent.Options{
		Network: &n.Network, Addresses: n.Membership, Binding: n.folder.Binding(), Bind: n.folder.Bind, Memos: n.log.Memos, Memory: n.folder, Levels: n.folder,
		Registration: cluster.Registration{
			Peer: n.self, Address: n.Advertise, Rack: n.Rack, Host: n.Host, PID: os.Getpid(), Dir: n.Dir, Release: release.Name(), Runs: runs,
			Unread: unread, Removed: n.folder.Removed(),
		},
		StoreRemoved: n.folder.StoreRemoved, ShardCounts: func() cluster.ShardCounts { return n.shardCounts },
		AsideFiles: aside.list, Health: n.currentHealth, TryDisk: n.tryDisk, OnMap: n.onMap, Logger: n.logger,
		Check: func(peers []cluster.Peer) { n.mesh.Check(peers) },
	})
	n.mesh = mesh.New(ctx, mesh.Options{
		Network: &n.Network, Rounds: n.rounds, Self: n.self, Map: n.newestMap, QueueLimit: n.budget.link, Memory: &n.memory.Replication,
		Deliver: func(from cluster.Peer, shard cluster.ShardID, message []byte, in *buffer.Buffer) {
			n.replicas.Deliver(from, shard, message, in)
		},
		Reset: func(p cluster.Peer) { n.replicas.LinkReset(p) }, CutChanged: n.agent.Nudge, Logger: n.logger,
	})
	n.copier = bulk.NewClient(n.self.Node, n.readOwnLog, &n.Network, n.newestMap, n.folder.Levels)
	machine, err := replica.Real{
		Rounds: n.rounds, Bulk: n.scheduler.NewInflow(), AsideDir: n.folder.AsideDir(),
		FS: n.storeFS, Dir: n.folder.ShardsDir(), Shards: cluster.MaxShards,
		Log: n.log, Stores: n.stores, Copier: n.copier, Space: n.space,
	}.Machine()
	if err != nil {
		return err
	}
	n.replicas, err = replica.Start(ctx, replica.Options{
		Self: n.self, Machine: machine, Sizes: replica.UsualSizes, Ledger: n.memory,
		Rounds: n.rounds, Datagrams: n.datagrams, Peers: n.mesh, Doubts: n.mesh.Doubts, Locate: n.locate, ConfigOf: n.configOf, Fatal: n.fatal, Logger: n.logger,
		ClockDoubt: n.agent.ClockDoubt, ClockLag: n.agent.ClockLag, ClockLead: n.agent.ClockLead, ClusterTime: n.agent.ClusterTime, LogCrowded: n.log.Crowded, Bystander: n.bystander,
		SlowCall: n.SlowCall, Relay: n.datagrams.Relay,
		Report: func(r cluster.Report) {
			aside.note(n.self.Run, r)
			n.agent.Report(r)
		},
	})
	if err != nil {
		return err
	}
	n.shardCounts = n.deduceShardCounts()
	return n.startAccount()
}

func (n *node) locate(h cluster.Hash) *cluster.Config {
	if m := n.newestMap(); m != nil && m.Settings.Shards > 0 {
		return m.Shards[m.Owners().Locate(h)]
	}
	return nil
}

func (n *node) configOf(shard cluster.ShardID) *cluster.Config {
	if m := n.newestMap(); m != nil && int(shard) < len(m.Shards) {
		return m.Shards[shard]
	}
	return nil
}

// openDisk recovers the log and begins a run. It returns the runs whose writes the folder has.
func (n *node) openDisk() (runs []cluster.RunID, err error) {
	fs := n.space.Files()
	n.logFS, n.storeFS = &diskmeter.Meter{FS: fs}, &diskmeter.Meter{FS: fs}
	if n.folder, err = folder.Open(fs, n.Dir, cluster.NodeName(n.Name)); err != nil {
		return nil, err
	}
	if err := checkRights(n.folder.LogDir(), n.folder.ShardsDir()); err != nil {
		return nil, err
	}
	n.guard.Hold(n.folder)
	n.self.Node = n.folder.Node()
	n.space.Spares.Find()
	if err := n.fitLogToDisk(); err != nil {
		return nil, err
	}
	n.log, err = wal.Open(wal.Options{
		FS: n.logFS, Dir: n.folder.LogDir(), Rounds: n.rounds, TakeSpare: n.space.Spares.Take, Scheduler: n.scheduler,
		SetAside: n.setAside,
		SizeCap:  n.budget.logCap, FlushAfter: n.budget.flushAfter, FirstSegment: n.budget.firstSegment, LastRun: n.folder.LastRun(), Fatal: n.fatal,
	})
	if err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	if n.log.Damaged() {
		n.logger.Error("the log is damaged; this node no longer vouches for its earlier runs")
	}
	if n.self.Run, runs, err = n.folder.BeginRun(!n.log.Damaged()); err != nil {
		return nil, err
	}
	if through, unread := n.log.Unread(); unread {
		n.logger.Error("a part of the log cannot be read; this node keeps it, and does not vouch for its earlier runs until it can")
		runs = folder.RunsAfter(runs, through)
	}
	return runs, n.log.ForgetDamage()
}

func (n *node) readLog(shard cluster.ShardID, span cluster.Span) ([]cluster.Entry, error) {
	return n.log.Read(shard, span, min(int(n.budget.floor)/logBatchesInFloor, maxLogBatch))
}

// readOwnLog stops the node on an error, which a bad block is not: the log reports that
// to its replica as a loss. The replica would hold up its chain while the node looked healthy.
func (n *node) readOwnLog(shard cluster.ShardID, span cluster.Span) ([]cluster.Entry, error) {
	entries, err := n.readLog(shard, span)
	if err != nil {
		n.fatal(fmt.Errorf("read the log of shard %d: %w", shard, err))
	}
	return entries, err
}

// serveLog answers that the log lacks what cannot be read. A joiner then turns
// to a snapshot, whereas after an error it would only ask again.
func (n *node) serveLog(shard cluster.ShardID, span cluster.Span) ([]cluster.Entry, error) {
	entries, err := n.readLog(shard, span)
	if err != nil {
		n.logger.Error("the log cannot be read for another node", "shard", shard, "error", err)
		return nil, nil
	}
	return entries, nil
}

func (n *node) close() error {
	closed := make(chan error, 1)
	go func() {
		n.replicas.Wait()
		closed <- errors.Join(n.stores.Close(), n.log.Close(), n.folder.Close())
	}()
	select {
	case err := <-closed:
		return err
	case <-time.After(closeTimeout):
		n.logger.Warn("stopping without waiting for the disk")
		return nil
	}
}
