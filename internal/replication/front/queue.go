package front

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// MaxQueueDelay is how far behind a queue may be and still accept calls. It is
// longer than a failover, so that one causes no refusals.
const MaxQueueDelay = 500 * time.Millisecond

// LongestGather is how long calls may gather while a replica waits for more of them.
const LongestGather = 1500 * time.Microsecond

// Queues are where one replica gets its calls.
type Queues struct {
	// Bulk has the frames that start with a large write.
	Reads, Writes, Bulk *Queue
	// Stuck says that the replica takes no large writes.
	Stuck *atomic.Bool
	// Wake has the replica look at its queues. It must not block.
	Wake func()
}

// SetAccount names the account that counts the queued bytes. It comes before any other use.
func (qs *Queues) SetAccount(account *ledger.Account) {
	for _, q := range [...]*Queue{qs.Reads, qs.Writes, qs.Bulk} {
		q.lease = account.Lease()
	}
}

func (qs *Queues) of(request []byte) *Queue {
	switch {
	case IsRead(request):
		return qs.Reads
	case len(request) >= wire.Large:
		return qs.Bulk
	}
	return qs.Writes
}

// Queue holds frames until the replica is ready for them. While it is not,
// arrivals do not wake it.
type Queue struct {
	mu     spin.Mutex
	frames []frame
	bytes  int
	wakeAt int // bytes that the replica is waiting for
	packer transport.Packer
	// lease holds bytes.
	lease ledger.Lease
	// taken is scratch space of TakeCalls.
	taken []frame
}

// push adds f unless the queue has limit bytes or is far behind.
func (q *Queue) push(f frame, limit int) (accepted, wake bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.frames) > 0 && (q.bytes >= limit || f.arrived-q.frames[0].arrived > MaxQueueDelay) {
		return false, false
	}
	f.body, f.buffer = q.packer.Keep(f.body, f.buffer)
	q.frames, q.bytes = append(q.frames, f), q.bytes+len(f.body)
	q.lease.Track(q.bytes)
	if q.wakeAt == math.MaxInt || !q.hasLocked(q.wakeAt) {
		return true, false
	}
	q.wakeAt = math.MaxInt
	return true, true
}

// hasLocked reports whether least bytes are queued, or as many as gather in LongestGather.
func (q *Queue) hasLocked(least int) bool {
	n := len(q.frames)
	return n > 0 && (q.bytes >= least || q.frames[n-1].arrived-q.frames[0].arrived >= LongestGather)
}

// Await returns the bytes queued if TakeCalls would find enough. Otherwise it
// returns zero, and the push that makes up the number wakes the replica.
func (q *Queue) Await(least int) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.awaitLocked(least)
}

func (q *Queue) awaitLocked(least int) int {
	if !q.hasLocked(least) {
		q.wakeAt = least
		return 0
	}
	return q.bytes
}

// Bytes returns how many are queued.
func (q *Queue) Bytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// TakeCalls appends to calls those of the oldest frames (see take), and reports whether it took any frame. The calls point into
// the frames, whose buffers join held. What large writes have reserved passes to large. Only the replica's steps may call it.
func (q *Queue) TakeCalls(calls []store.Call, held *buffer.Retained, large *ledger.Lease, least, most int) (_ []store.Call, took bool) {
	if q.taken = q.take(q.taken[:0], least, most); len(q.taken) == 0 {
		return calls, false
	}
	for _, f := range q.taken {
		prefetch.ReadSlice(f.body)
		prefetch.Write(&f.client.owed)
	}
	for _, f := range q.taken {
		calls, *held = f.decode(calls), append(*held, f.buffer)
		if f.lease != nil {
			large.Take(f.lease)
		}
	}
	clear(q.taken)
	return calls, true
}

// RefuseOlder gives the one reply to the calls that arrived before t.
func (q *Queue) RefuseOlder(shard cluster.ShardID, t time.Duration, reply []byte) {
	for _, f := range q.takeOlder(nil, t) {
		f.refuse(shard, reply)
		f.buffer.Release()
	}
}

// take appends the oldest frames to out, stopping once they pass most bytes.
// The next push then wakes the replica. It takes none if Await finds too few.
func (q *Queue) take(out []frame, least, most int) []frame {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.awaitLocked(least) == 0 {
		return out
	}
	floor := q.bytes - most
	q.wakeAt = 0
	return q.takeWhile(out, func(frame) bool { return q.bytes > floor })
}

// takeOlder appends the frames that arrived before t to out.
func (q *Queue) takeOlder(out []frame, t time.Duration) []frame {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.takeWhile(out, func(f frame) bool { return f.arrived < t })
}

func (q *Queue) takeWhile(out []frame, wanted func(frame) bool) []frame {
	n := 0
	for ; n < len(q.frames) && wanted(q.frames[n]); n++ {
		q.bytes -= len(q.frames[n].body)
	}
	q.lease.Track(q.bytes)
	out = append(out, q.frames[:n]...)
	q.frames = slices.Delete(q.frames, 0, n)
	return out
}
