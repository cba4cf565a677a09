package sim

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/chain"
	server "example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
)

// replica is what the simulator keeps of one production replica: its part of the models, and what
// the checks need to know. Like the replica itself, it outlasts the copies that it has of the shard.
type replica struct {
	*process
	shard *shard
	// told is the newest configuration that the process has been sent.
	told *cluster.Config
	// levelTaken is the level that its process had at its last step.
	levelTaken release.Level
	// report is the last, which each new session gets. It may say that the copy is erased.
	report *cluster.Report

	run           func(now time.Time)
	isDue         bool
	stuck, unseen period
	// unanswered counts the calls that it has been given.
	unanswered int
	// checking says that the job after a forced recovery runs.
	checking bool

	logState
	folderState
	claim
	present
}

// present is a replica's copy. It is zero while there is none.
type present struct {
	stored *shardCopy
	// chain may only be looked at. config is the last that it was given.
	chain  *chain.Replica
	config *cluster.Config
	// table is the last one saved in this run, synced or not.
	table cluster.EpochTable
	// observed is the last commit point that was checked. The one that a run starts with may be of a lost history.
	observed cluster.Seq
	applied  cluster.Position
	// db is nil until the copy has opened a database.
	db *database
	// verdictDue says that a snapshot was installed, and the chain has yet to say if that has mended the copy.
	verdictDue bool
}

// startReplicas is a job, since it waits for the databases to open.
func (p *process) startReplicas() {
	memory, fatal := ledger.New(plenty), func(err error) { p.failf("%v stops: %v", p.peer, err) }
	p.stores = store.NewMediumEnv(p.tables, memory, p.sliceRows, fatal)
	set, err := server.Start(context.Background(), server.Options{
		Self: p.peer, Sizes: p.replicaSizes, Ledger: memory, Logger: slog.New(slog.DiscardHandler),
		Machine: server.Machine{Scheduler: scheduler{p}, Log: nodeLog{p}, Stores: folders{p}, Copier: copier{p}, Space: account{p}},
		Peers:   peers{p}, Locate: p.locate, ConfigOf: p.configOf, Observer: observer{p}, Report: p.takeReport,
		Relay: p.relay, Fatal: fatal,
	})
	if err != nil {
		p.failf("%v does not start: %v", p.peer, err)
	}
	p.set = set
	for i := range p.clients {
		p.clients[i] = p.connect()
	}
}

// placeFor returns the shard's replica, with or without a copy.
func (p *process) placeFor(id cluster.ShardID) *replica {
	for _, r := range p.places {
		if r.shard.id == id {
			return r
		}
	}
	p.places = append(p.places, &replica{process: p, shard: p.shards[id]})
	return p.places[len(p.places)-1]
}

// replica returns the shard's replica if that has a copy.
func (p *process) replica(id cluster.ShardID) *replica {
	for _, r := range p.replicas {
		if r.shard.id == id {
			return r
		}
	}
	return nil
}

func (r *replica) stepOnce() {
	r.counts[Steps]++
	r.run(origin.Add(r.now))
	r.levelTaken = r.level
	r.observe()
}

// observe brings the truth up to date with the chain. It is called from within a step, before anyone can act on what that has done.
func (r *replica) observe() {
	if r.chain == nil {
		return
	}
	// The chain cannot tell before it has heard of every loss.
	if r.verdictDue && len(r.losses) == 0 {
		p := r.chain.Progress()
		r.verdictDue, r.stored.damaged = p.Copying && p.Damaged, p.Damaged && (r.stored.damaged || !p.Copying)
	}
	r.observeCommit()
}

type observer struct{ *process }

func (o observer) Began(id cluster.ShardID, c *chain.Replica) {
	r := o.placeFor(id)
	if r.chain != nil {
		o.failf("%v begins a second copy of shard %d", o.peer, id)
	}
	r.chain, r.stored = c, o.node.disk.ensureCopy(r.shard)
	progress := c.Progress()
	if r.erasures == 0 && r.stored.damaged && !progress.Damaged {
		o.failf("%v takes its damaged copy of shard %d for a sound one", o.peer, id)
	}
	if r.observed = progress.Commit; progress.Applied != r.applied.Seq {
		o.failf("%v begins shard %d after entry %d, with a database at %v", o.peer, id, progress.Applied, r.applied)
	}
	o.replicas = append(o.replicas, r)
}

func (o observer) Configured(c *cluster.Config) {
	r := o.placeFor(c.Shard)
	// What the batch's earlier events have committed belongs to the earlier epoch.
	r.observe()
	if r.config = c; o.trace != nil {
		r.logf("learns of epoch %d, open %v", c.Epoch, c.Open)
	}
}

// endCopy follows the order to the log to erase it.
func (r *replica) endCopy() {
	r.logf("erases its copy")
	r.counts[Erasures]++
	r.giveUp(r.shard, r.config.Epoch, func(cluster.Position) bool { return true })
	r.replicas = slices.DeleteFunc(r.replicas, func(other *replica) bool { return other == r })
	r.present = present{}
	r.auditor.checkCopies(r.shard)
}

func (p *process) takeReport(report cluster.Report) {
	r := p.placeFor(report.Shard)
	if p.trace != nil {
		r.logf("reports %s", describeReport(report))
	}
	switch {
	case !report.Erased:
		r.observe()
		r.checkReport(report)
	case p.node.disk.copyOf(r.shard) != nil:
		p.failf("%v reports that shard %d is erased, and still has it", p.peer, r.shard.id)
	}
	if r.report = &report; report.Unchecked != "" {
		r.startCheck()
	}
	p.sendReport(report)
}

// source returns the process that is peer, if it can be reached now.
func (p *process) source(peer cluster.Peer) *process {
	other := p.world.process(peer)
	if other == nil || other.pause.covers(p.now) || p.chance(p.loss) {
		return nil
	}
	if other != p && (p.network.blocked(link{p.node, other.node}, 0) || p.network.blocked(link{other.node, p.node}, 0)) {
		return nil
	}
	return other
}

type copier struct{ *process }

func (c copier) Entries(ctx context.Context, source cluster.Peer, id cluster.ShardID, span cluster.Span) (_ bulk.Batch, err error) {
	var entries []cluster.Entry
	delay, counter := c.around(2*c.hop), OtherLogReads
	if source == c.peer {
		delay, counter = c.diskDelay(c.sync/2), OwnLogReads
	}
	c.counts[counter]++
	c.sleep(ctx, delay)
	wait := c.hop
	if p := c.source(source); p == nil {
		err, wait = errUnavailable, c.notice
	} else if r := p.replica(id); r != nil && r.erasures == 0 {
		entries = r.stored.read(span, pick(c.random, 2, 8, 50))
	}
	if source != c.peer && slices.ContainsFunc(entries, func(e cluster.Entry) bool { return record.LevelOf(e.Payload) > c.node.disk.levels.Pinned }) {
		entries, err = nil, errUnavailable
	}
	c.sleep(ctx, c.upTo(wait))
	if c.trace != nil {
		c.placeFor(id).logf("fetched %d entries of %v from %s (%v)", len(entries), span, source.Node, err)
	}
	for _, e := range entries {
		c.checkPayloads((*process).checkReaches, e.Payload)
	}
	batch := bulk.Batch{Entries: entries}
	if source != c.peer {
		batch.CopySize = copySize
	}
	return batch, err
}
