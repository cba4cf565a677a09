package replica

import (
	"math"
	"slices"
	"time"

	"example.com/catena/internal/cluster"
	"example.com/catena/internal/store"
)

const (
	// An entry costs the same messages and syncs whatever its size. So only
	// eagerEntries may be in flight however small they are; a further one must
	// be worth fullBatch bytes of requests.
	eagerEntries = 2
	fullBatch    = 32 << 10
	// maxBatch bounds the time for which one entry keeps a replica busy.
	maxBatch = 128 << 10
	// No more calls are taken while this many wait for the disk.
	maxParked = 4096
)

// writes is the head's pipeline: queued, ready to run, and proposed.
type writes struct {
	queue    queue
	ready    []store.Call
	proposed []proposal
	spare    []answers
	// held is the bytes of the answers in proposed. Replays and conflicts add to
	// it, but not to their entry.
	held int
	// executing says that the store may hold uncommitted changes.
	executing bool
	// pauses counts the backups and restores that keep calls in the queue.
	pauses int
}

// proposal is an entry's answers. Even a replay or a conflict waits here,
// since it may rest on an entry that has not committed.
type proposal struct {
	at      cluster.Position
	began   time.Duration
	answers answers
	// then is set by proposeThen.
	then func(error)
}

// propose turns waiting calls into one entry, if the chain can take it.
func (r *replica) propose() {
	w := &r.writes
	if !r.chain.Leading() || w.pauses > 0 {
		return
	}
	entries, bytes := r.chain.Uncommitted()
	if max(bytes, w.held) >= r.set.share() {
		return
	}
	least := 1
	if entries >= eagerEntries {
		least = fullBatch
	}
	if !r.waitingForDisk() {
		had := len(w.ready)
		w.ready = r.takeCalls(w.ready, &w.queue, least, maxBatch)
		r.meter.writes.Add(uint64(len(w.ready) - had))
	}
	if len(w.ready) == 0 {
		return
	}
	// Another pass takes what is left, or has the queue wake us.
	r.inbox.wake()

	var p proposal
	if n := len(w.spare); n > 0 {
		p.answers, w.spare = w.spare[n-1], w.spare[:n-1]
	}
	clock := store.Clock{Wall: time.Now(), Mono: r.set.now(), Window: r.set.settings.Load().IDWindow}
	if doubt := r.set.ClockDoubt; doubt != nil {
		clock.Doubt = doubt(clock.Wall)
	}
	w.executing = true
	payload, used := r.store.Execute(w.ready, clock, p.answers.add)
	w.ready = slices.Delete(w.ready, 0, used)
	if len(payload) == 0 && len(p.answers.runs) == 0 {
		w.spare = append(w.spare, p.answers)
		return
	}
	p.at, p.began = r.chain.Propose(payload), clock.Mono
	w.proposed, w.held = append(w.proposed, p), w.held+len(p.answers.encoded)
}

func (r *replica) waitingForDisk() bool {
	calls, bytes := r.store.Parked()
	return calls >= maxParked || bytes >= r.set.share()
}

// committed answers the calls of the entry at, if this replica proposed it.
func (r *replica) committed(at cluster.Position) {
	w := &r.writes
	if len(w.proposed) == 0 || w.proposed[0].at != at {
		return
	}
	if then := w.proposed[0].then; then != nil {
		then(nil)
	} else {
		w.held -= len(w.proposed[0].answers.encoded)
		w.proposed[0].answers.send(r.shard)
		r.meter.committed(r.set.now() - w.proposed[0].began)
		w.spare = append(w.spare, w.proposed[0].answers)
	}
	w.proposed = slices.Delete(w.proposed, 0, 1)
}

// stepDown settles every write of a replica that is not the head. What it
// proposed may still commit under another head, so that outcome is unknown.
func (r *replica) stepDown() {
	w := &r.writes
	if w.executing {
		w.executing = false
		r.store.DropUncommitted()
	}
	for i := range w.proposed {
		if then := w.proposed[i].then; then != nil {
			then(errDeposed)
		}
		w.proposed[i].answers.sendInstead(r.shard, unknown)
	}
	w.proposed, w.held = nil, 0
	w.ready = r.refuse(r.takeCalls(w.ready, &w.queue, 1, math.MaxInt), wrongNode)
}
