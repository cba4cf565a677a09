package replica

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// replica is one shard on this node. Any goroutine may use the inbox, the
// queues, the meter and the atomic fields. The rest is for its steps.
type replica struct {
	set    *Set
	shard  cluster.ShardID
	logger *slog.Logger

	inbox      inbox
	queues     front.Queues
	hasCopy    atomic.Bool
	whole      atomic.Bool // of its chain
	shared     atomic.Pointer[store.Shard]
	lastTicket atomic.Uint64
	config     atomic.Pointer[cluster.Config]
	unapplied  atomic.Int64 // bytes
	// unreplayed says that the copy has yet to apply entries that an earlier run has logged.
	unreplayed atomic.Bool
	meter      meter
	progress   progress
	checking   checking

	// level comes behind the configurations of its map, since a chain that has ended may have a member of an older program.
	level release.Level

	stepping
	batch   events
	message chain.Message // scratch

	leases    leases
	follower  follower
	standIn   standIn
	writes    writes
	bystander bystander
	reads     reads
	immediate front.Answers // sent at the end of the step
	catchUp   catchUp
	readBack  readBack
	// replayingSince is zero unless the replica counts among the set's replays.
	replayingSince time.Time
	folder         folder
	// feedRedoneIn is the last epoch in which it has proposed settings that a recovery had lost.
	feedRedoneIn cluster.Epoch
	// nextSlowLine is the earliest time for the next line about a slow call.
	nextSlowLine time.Duration

	shardCopy
}

// shardCopy is a replica's copy of the shard. It is zero while there is none.
type shardCopy struct {
	chain *chain.Replica
	log   ShardLog
	// store is nil while the copy is only a log, and while a job makes or replaces
	// its database. A full member always has one.
	store Store
	// usesFolder says that the copy has a database, or has asked for one.
	usesFolder bool
	// waiting is a configuration that makes the replica a full member, until it has a store.
	waiting *cluster.Config

	// What the chain has been told.
	synced   chain.Ticket
	absorbed cluster.Position
	damaged  bool

	// replayThrough is the last entry that followed the database in the log at the start.
	replayThrough cluster.Seq
	flushTarget   cluster.Seq // of the last flush that the log asked for
	// unflushedSince is when a flush last ended, or a tick found all entries absorbed or asked for one.
	unflushedSince time.Duration
	// endSnapshot is set while a snapshot is on its way, or staged.
	endSnapshot context.CancelFunc
	kept        ring.Queue[keptPayload]
	parcels     parcels
	sending     transport.Encoder[*chain.Message]
	erase       bool // the chain has ordered it
}

func newReplica(s *Set, shard cluster.ShardID) *replica {
	r := &replica{set: s, shard: shard, logger: s.Logger.With("shard", shard)}
	r.queues = front.Queues{Reads: &r.reads.queue, Writes: &r.writes.queue, Bulk: &r.writes.bulk.queue, Stuck: &r.leases.stuck, Wake: r.inbox.wake}
	r.leases.open(r)
	r.inbox.task = s.Scheduler.NewTask(shard, r.run)
	r.writes.addAnswer, r.reads.answer = r.answerWrite, r.answerRead
	r.folder = folder{set: s, shard: shard, wake: r.inbox.wakeForStore}
	return r
}

func (r *replica) serving() bool { return r.chain != nil && !r.erase && r.chain.Serving() }

// withChain runs an event in the replica's next step, if it then has a copy.
func (r *replica) withChain(event func(*chain.Replica)) {
	r.inbox.do(func() {
		if r.chain != nil && !r.erase {
			event(r.chain)
		}
	})
}

// open starts an empty copy, unless the replica has one.
func (r *replica) open() {
	if r.erase {
		r.endStep()
	}
	if r.chain == nil {
		r.begin(nil)
	}
}

func (r *replica) configure(c *cluster.Config) {
	if r.chain == nil || r.erase {
		return
	}
	r.waiting = nil
	if i := c.Index(r.set.Self); i >= 0 && c.Members[i].Role == cluster.Full && r.store == nil {
		// The service replaces a member that takes too long over its epoch.
		r.waiting = c
		r.wantStore()
		return
	}
	if r.introduce(c); r.store != nil {
		r.store.Configure(c)
	}
	if o := r.set.Observer; o != nil {
		o.Configured(c)
	}
	r.chain.Configure(c)
	r.parcels.keepOnly(c.Epoch)
	// The next configuration in this batch could make it the head again.
	if !r.chain.IsHead() {
		r.stepDown()
	}
}

func (r *replica) tick() {
	r.chain.LimitBacklog(r.set.share())
	r.chain.Tick()
	r.meter.publish(r)
	r.writes.moves.ticked = true
	r.leases.watchProgress(r)
	r.watchLatched()
	r.readBack.yieldShelf(r)
	r.tendStore(r.now)
	stale := r.now - 2*front.MaxQueueDelay
	r.writes.queue.RefuseOlder(r.shard, stale, front.Overloaded)
	r.writes.bulk.queue.RefuseOlder(r.shard, stale, front.Overloaded)
	r.reads.queue.RefuseOlder(r.shard, stale, front.Overloaded)
	r.writes.ready.dismissOlder(r, stale)
	r.reads.ready.dismissOlder(r, stale)
	if r.writes.openAt < stale {
		// Those that have begun hold memory, for which other chains' calls may be waiting.
		r.writes.ready.dismissAll(r, front.Overloaded)
	}
	r.trimLists()
}

func (r *replica) flushDue() bool { return r.absorbed.Seq >= r.flushTarget && r.log.WantsFlush() }

func (r *replica) pollStore() {
	r.store.Poll()
	if r.store.Damaged() && !r.damaged {
		r.damaged = true
		r.logger.Error("the database is damaged; the replica will be rebuilt")
		r.chain.Damaged()
	}
	if durable := r.store.Durable(); durable != r.absorbed {
		r.absorbed, r.unflushedSince = durable, r.now
		r.log.Absorbed(durable.Seq)
		r.chain.Absorbed(durable)
	}
	if r.flushDue() {
		r.flushTarget = r.store.Applied().Seq
		r.store.Flush()
	}
	for _, call := range r.store.Warmed() {
		if front.IsRead(call.Request) {
			r.reads.ready.arrived = append(r.reads.ready.arrived, call)
		} else {
			r.writes.ready.arrived = append(r.writes.ready.arrived, call)
		}
	}
}

// refuseByRole refuses the calls that the replica's role does not allow.
func (r *replica) refuseByRole() {
	gone := r.chain == nil || r.erase
	if gone || !r.chain.IsHead() {
		r.stepDown()
	}
	if gone || !r.chain.Serving() {
		r.reads.refuse(r)
	}
	r.immediate.Send(r.shard)
}

// endStep also carries out an order to erase.
func (r *replica) endStep() {
	r.refuseByRole()
	if r.erase {
		r.eraseCopy()
	}
	r.leases.update(r)
}
