package replica

import (
	"context"
	"log/slog"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/store"
)

// replica is one shard on this node. Any goroutine may use the inbox, the two
// queues, the meter, the turn and the atomic fields. The rest is for the holder of owner.
type replica struct {
	set    *Set
	shard  cluster.ShardID
	logger *slog.Logger

	inbox      inbox
	hasCopy    atomic.Bool
	whole      atomic.Bool // of its chain
	shared     atomic.Pointer[store.Shard]
	lastTicket atomic.Uint64
	config     atomic.Pointer[cluster.Config]
	unapplied  atomic.Int64 // bytes
	meter      meter
	turn       largeTurn

	owner   sync.Mutex
	loan    loan
	out     transport.Outbox // of the replica's own goroutine
	batch   events
	message chain.Message // scratch

	writes    writes
	reads     reads
	immediate answers // sent at the end of the step
	frames    []frame // scratch
	catchUp   catchUp
	// replayingSince is zero unless the replica counts among the set's replays.
	replayingSince time.Time
	folder         folder

	holding
}

// holding is a replica's copy of the shard. It is zero while there is none.
type holding struct {
	chain *chain.Replica
	log   *wal.Shard
	// store is nil while the copy is only a log, and while a job makes or replaces
	// its database. A full member always has one.
	store *store.Shard
	// usesFolder says that the copy has a database, or has asked for one.
	usesFolder bool
	// waiting is a configuration that makes the replica a full member, until it has a store.
	waiting *cluster.Config

	// What the chain has been told.
	synced   chain.Ticket
	absorbed cluster.Position
	damaged  bool

	lastAtTick  cluster.Seq // the newest entry at the last tick
	flushTarget cluster.Seq // of the last flush that the log asked for
	// unflushedSince is the last tick that found all entries absorbed, or asked for a flush.
	unflushedSince time.Duration
	// endSnapshot is set while a snapshot is on its way, or staged.
	endSnapshot context.CancelFunc
	erase       bool // the chain has ordered it
}

func newReplica(s *Set, shard cluster.ShardID) *replica {
	r := &replica{set: s, shard: shard, logger: s.Logger.With("shard", shard)}
	r.inbox.woken = wake.New()
	r.folder = folder{set: s, shard: shard, dir: s.FS.PathJoin(s.Dir, strconv.FormatUint(uint64(shard), 10)), wake: r.inbox.wake}
	return r
}

func (r *replica) run() {
	for {
		select {
		case <-r.inbox.woken:
			r.pass()
		case <-r.set.ctx.Done():
			// Keeping the lock turns all visitors away.
			r.owner.Lock()
			r.close()
			return
		}
	}
}

func (r *replica) pass() {
	r.owner.Lock()
	defer r.owner.Unlock()
	r.inbox.take(&r.batch)
	for _, task := range r.batch.tasks {
		task()
	}
	if r.chain != nil && !r.erase {
		r.catchUp.earn(r.batch.bytes)
		r.receive()
		if r.batch.tick {
			r.tick()
		}
		r.step()
	}
	r.endCatchUp()
	r.noteReplay(r.serving() && r.chain.Replaying())
	r.settle()
}

func (r *replica) serving() bool { return r.chain != nil && !r.erase && r.chain.Serving() }

// withChain runs an event on the replica's goroutine, if it then has a copy.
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
		r.settle()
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
	r.introduce(c)
	r.chain.Configure(c)
	// The next configuration in this batch could make it the head again.
	if !r.chain.IsHead() {
		r.stepDown()
	}
}

func (r *replica) receive() {
	m := &r.message
	for _, in := range r.batch.messages {
		if err := m.Decode(in.body); err != nil {
			r.logger.Warn("message dropped", "from", in.from, "error", err)
			continue
		}
		r.chain.Receive(in.from, m)
		clear(m.Payloads)
	}
}

func (r *replica) tick() {
	r.chain.LimitBacklog(r.set.share())
	r.chain.Tick()
	r.publish()
	r.watchProgress()
	r.watchLingering()
	r.tendStore(r.set.now())
	stale := r.set.now() - 2*maxQueueDelay
	r.refuseQueued(&r.writes.queue, stale, overloaded)
	r.refuseQueued(&r.writes.bulk.queue, stale, overloaded)
	r.refuseQueued(&r.reads.queue, stale, overloaded)
}

// watchLingering tells the inbox whether an entry has waited a whole tick to be applied.
func (r *replica) watchLingering() {
	entries, _ := r.chain.Uncommitted()
	applied := r.chain.Progress().Applied
	r.inbox.lingering.Store(applied < r.lastAtTick)
	r.lastAtTick = applied + cluster.Seq(entries)
}

// step moves everything on as far as it can go. What others wait for goes first.
func (r *replica) step() {
	r.loan = loan{out: &r.out}
	defer func() {
		if r.out.Flush(); r.loan.unfinished {
			r.inbox.wake()
		}
		r.loan = loan{}
	}()
	r.takeLosses()
	if r.chain.Serving() {
		r.forward()
		r.out.Flush()
	}
	r.loan = loan{out: &r.out, allowance: math.MaxInt, overdraws: true}
	if r.chain.Serving() && !r.chain.IsHead() {
		r.loan.allowance = applySlice
	}
	if r.store != nil {
		r.pollStore()
	}
	if r.forward(); !r.serving() {
		return
	}
	r.serveReads()
	r.immediate.send(&r.out, r.shard)
	r.out.Flush()
	if r.propose() {
		r.forward()
	}
}

// forward has the chain act on what it has heard, and answers what has committed.
func (r *replica) forward() {
	if synced := r.set.Log.Synced(); synced > r.synced && r.synced < chain.Ticket(r.lastTicket.Load()) {
		r.synced = synced
		r.chain.Synced(synced)
	}
	r.chain.Flush()
	_, unapplied := r.chain.Uncommitted()
	r.unapplied.Store(int64(unapplied))
	r.answerCommitted()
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
		r.absorbed = durable
		r.log.Absorbed(durable.Seq)
		r.chain.Absorbed(durable)
	}
	if r.flushDue() {
		r.flushTarget = r.store.Applied().Seq
		r.store.Flush()
	}
	for _, call := range r.store.Warmed() {
		if isRead(call.Request) {
			r.reads.warmed = append(r.reads.warmed, call)
		} else {
			r.writes.ready = append(r.writes.ready, call)
		}
	}
}

// turnAway refuses the calls that the replica's role does not allow.
func (r *replica) turnAway() {
	gone := r.chain == nil || r.erase
	if gone || !r.chain.IsHead() {
		r.stepDown()
	}
	if gone || !r.chain.Serving() {
		r.refuseReads()
	}
	r.immediate.send(r.loan.out, r.shard)
	r.settleTurn()
}

// settle ends a pass, and carries out an order to erase.
func (r *replica) settle() {
	r.turnAway()
	if r.erase {
		r.eraseCopy()
	}
}
