package replica

import (
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/ring"
	"example.com/catena/internal/replication/front"
)

// A write is admitted at its head. A large one reserves its memory before it is read, and keeps that until it
// is applied. Each node leads about as many chains as it follows in each other place, so the reservation stands
// for those copies too, as long as the node keeps up with the others. backlog.go has the bounds for one that does not.
// front.CopiesOfWrite counts the copies.

// leases are what a replica's steps hold. The end of each step sets them from what
// the replica then has, so no path through a step can forget to give bytes back.
type leases struct {
	// calls has those that have left their queues, and entries those that are not applied.
	calls, entries ledger.Lease
	// large has what the large writes among them reserved, and moved what writes reserved for values that they read.
	large, moved ledger.Lease
	// moves has each entry's part of moved, and executed that of the entry being made.
	moves    ring.Queue[movedMemory]
	executed int

	// stuck says that the head has applied none of its entries since movedAt, for front.MaxQueueDelay. Any goroutine may read it.
	stuck   atomic.Bool
	applied cluster.Seq
	movedAt time.Duration
	// probed is the set's passedOverdrafts as of the last probe.
	probed uint64
}

type movedMemory struct {
	seq   cluster.Seq
	bytes int
}

// endEntry follows the proposal of an entry.
func (l *leases) endEntry(seq cluster.Seq) {
	if l.executed > 0 {
		l.moves.PushBack(movedMemory{seq, l.executed})
		l.executed = 0
	}
}

func (l *leases) open(r *replica) {
	all := r.set.Ledger
	l.calls, l.entries, l.large = all.Calls.Lease(), all.Replication.Lease(), all.LargeWrites.Lease()
	l.moved = all.Reads.Lease()
	r.inbox.lease = all.Replication.Lease()
	r.queues.SetAccount(&all.Calls)
}

func (l *leases) update(r *replica) {
	var unapplied, parked, overlay int
	if r.chain != nil {
		_, unapplied = r.chain.Uncommitted()
	}
	if r.store != nil {
		_, parked = r.store.Parked()
		_, waiting := r.store.Waiting()
		parked, overlay = parked+waiting+r.writes.heardBytes, r.store.OverlaySize()
	}
	writes := r.writes.ready.size() + parked
	l.calls.Track(writes + r.reads.ready.size() + r.writes.answerBytes + overlay)
	l.entries.Track(unapplied + r.readBack.count(r) + len(r.parcels.waiting))
	r.follower.countBacklog(r, unapplied)
	r.standIn.forgetLog(r)
	if held := l.large.Held(); held > 0 {
		l.large.Track(min(held, front.CopiesOfWrite*(writes+unapplied)))
	}
	for l.moves.Len() > 0 && (unapplied == 0 || l.moves.At(0).seq <= r.chain.Progress().Applied) {
		l.moved.Set(l.moved.Held() - l.moves.PopFront().bytes)
	}
}

const (
	// Chains count as slow, and not as stopped, for slowFor after a stuck head has applied an entry.
	slowFor = 2 * time.Second
	// slowPatience is how long a stuck head may keep the overdraft meanwhile.
	slowPatience = 10 * time.Second
	// mostStuckFloors of the ledger are about what a node has room for, since a reservation stands for copies on other nodes too.
	mostStuckFloors = 24
)

// watchProgress keeps a head whose entries go nowhere from holding up the large writes of other chains.
// Its bytes still count, and it keeps the overdraft while chains are only slow. Each further write
// would then wait for the same disks, and hold up the small writes of its chain for that long.
func (l *leases) watchProgress(r *replica) {
	defer l.probe(r)
	entries, _ := r.chain.Uncommitted()
	if applied := r.chain.Progress().Applied; entries == 0 || applied != l.applied || !r.chain.IsHead() {
		if applied != l.applied && l.stuck.Load() {
			r.set.slowUntil.Store(int64(r.now + slowFor))
		}
		l.applied, l.movedAt = applied, r.now
	}
	stuck := r.now-l.movedAt >= front.MaxQueueDelay
	if l.stuck.Store(stuck); stuck {
		if r.now >= time.Duration(r.set.slowUntil.Load()) || r.now-l.movedAt >= slowPatience {
			r.passOverdraft(&l.large, &r.set.Ledger.LargeWrites)
		}
		r.passOverdraft(&l.moved, &r.set.Ledger.Reads)
		r.writes.bulk.queue.RefuseOlder(r.shard, r.now, front.Overloaded)
	}
}

// passOverdraft keeps it while others hold all that the node can bear. A probe does not find a chain that has stopped for large entries only.
func (r *replica) passOverdraft(lease *ledger.Lease, of *ledger.Account) {
	if lease.Overdraws() && of.Reserved()-lease.Held() < mostStuckFloors*r.set.Ledger.Floor() {
		r.set.passedOverdrafts.Add(1)
		lease.EndOverdraft()
	}
}

// stuckWithoutRoom reports whether the head must run no more calls until it has applied an entry. Any of them may move a large value.
func (l *leases) stuckWithoutRoom(r *replica) bool {
	return l.stuck.Load() && r.set.Ledger.Reads.Free() == 0
}

// probe has an idle head propose an empty entry after a stuck one has passed the overdraft on. One fault stops many chains, and a
// head finds that out only by an entry. If that were a large write, the node would come to keep one for each of those chains.
func (l *leases) probe(r *replica) {
	passed := r.set.passedOverdrafts.Load()
	if passed == l.probed || !r.chain.Leading() || r.writes.pauses > 0 {
		return
	}
	l.probed = passed
	entries, _ := r.chain.Uncommitted()
	if _, window := r.headLimits(); entries == 0 && window > 0 {
		r.proposeRecord(nil, func(error) {})
	}
}
