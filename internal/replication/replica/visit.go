package replica

import (
	"slices"
	"sync"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
)

// Waking a goroutine costs more than passing an entry or a mark on. So the
// goroutine that brings an event, from a socket or from the log, visits the
// replica and does that itself. It has other chains' events to bring, so it
// leaves anything long to the replica's own goroutine.

// These are bytes of entries or calls. A KiB is about 10 µs of work.
const (
	// smallWork is how much a visitor applies and executes.
	smallWork = 1 << 10
	// A member whose state no call waits for is woken to apply once it is this
	// far behind, or at the next tick. That is too little to slow its chain.
	maxLag = minShare * 3 / 4
	// applySlice is how much such a member applies before it looks for messages again.
	applySlice = 16 << 10
)

// Visitor is one goroutine's round of visits. All that they send to one stream goes in one write.
type Visitor struct {
	set *Set
	// executes is for a client's own connection, since even a small call may take long.
	executes bool
	due      []*replica
	out      transport.Outbox
}

// NewVisitor returns a visitor for the messages of one stream from a peer.
func (s *Set) NewVisitor() *Visitor { return &Visitor{set: s} }

// Deliver takes a limit or a chain message from a peer. One for a shard that the node has
// not heard of is dropped; the replica will announce itself when it starts.
func (v *Visitor) Deliver(from cluster.Peer, shard cluster.ShardID, message []byte) {
	if l, ok := decodeLimit(message); ok {
		v.set.limits.note(from, l, v.set.now())
	} else if r := v.set.all()[shard]; r != nil {
		r.inbox.deliver(from, message)
		v.add(r)
	}
}

func (v *Visitor) add(r *replica) {
	if !slices.Contains(v.due, r) {
		v.due = append(v.due, r)
	}
}

// Flush acts on what has been delivered. It never blocks.
func (v *Visitor) Flush() {
	unfinished := slices.DeleteFunc(v.due, func(r *replica) bool { return r.visit(v) })
	v.out.Flush()
	for _, r := range unfinished {
		r.inbox.wake()
	}
	v.due = v.due[:0]
}

// visit is the short part of a pass. It reports whether nothing is left for the replica's goroutine.
func (r *replica) visit(v *Visitor) (finished bool) {
	if !r.owner.TryLock() {
		return false
	}
	defer r.owner.Unlock()
	if !r.serving() || !r.inbox.takeMessages(&r.batch) {
		return false
	}
	r.loan = loan{out: &v.out, allowance: smallWork}
	defer func() { r.loan = loan{} }()
	r.receive()
	if r.forward(); !r.serving() {
		return false
	}
	if r.confirmReads(); r.mayLag() {
		r.loan.unfinished = false
	}
	if !v.executes {
		r.loan.allowance = 0
	}
	if r.propose() {
		r.forward()
	}
	r.turnAway()
	return !r.loan.unfinished && !r.readsDue() && !r.flushDue()
}

func (r *replica) mayLag() bool {
	_, unapplied := r.chain.Uncommitted()
	return !r.chain.IsHead() && len(r.reads.confirming) == 0 && unapplied < maxLag
}

// loan is what the goroutine that owns a replica lends to it. The zero value has no limit.
type loan struct {
	out *transport.Outbox
	// allowance, unless out is nil, is the bytes that may still be applied or executed.
	allowance int
	// overdraws lets work of any size pass while some allowance is left.
	overdraws  bool
	unfinished bool
}

// afford takes bytes from the allowance, or notes that work was left.
func (l *loan) afford(bytes int) bool {
	if l.out != nil && bytes > l.allowance && (!l.overdraws || l.allowance <= 0) {
		l.unfinished = true
		return false
	}
	l.allowance -= bytes
	return true
}

// logVisitor brings the news of the log, which more than one goroutine may have.
type logVisitor struct {
	mu      sync.Mutex
	visitor Visitor
}

func (l *logVisitor) add(r *replica) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.visitor.add(r)
}

func (l *logVisitor) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.visitor.Flush()
}
