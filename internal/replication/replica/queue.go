package replica

import (
	"math"
	"slices"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/spin"
	"example.com/catena/internal/base/transport"
)

// maxQueueDelay is how far behind a queue may be and still accept calls. It is
// longer than a failover, so that one causes no refusals.
const maxQueueDelay = 500 * time.Millisecond

// frame is a client's batch of calls, still encoded.
type frame struct {
	client  *client
	body    []byte
	arrived time.Duration
	// buffer is that of body. A queue holds it, and hands that hold on with the frame.
	buffer *buffer.Buffer
	// lease, if set, is what a frame of large writes has reserved.
	lease *ledger.Lease
}

// queue holds frames until the replica is ready for them. While it is not,
// arrivals do not wake it.
type queue struct {
	mu     spin.Mutex
	frames []frame
	bytes  int
	wakeAt int // bytes that the replica is waiting for
	packer transport.Packer
	// lease holds bytes.
	lease ledger.Lease
}

// push adds f unless the queue has limit bytes or is far behind.
func (q *queue) push(f frame, limit int) (accepted, wake bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.frames) > 0 && (q.bytes >= limit || f.arrived-q.frames[0].arrived > maxQueueDelay) {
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

// hasLocked reports whether least bytes are queued, or as many as gather in longestGather.
func (q *queue) hasLocked(least int) bool {
	n := len(q.frames)
	return n > 0 && (q.bytes >= least || q.frames[n-1].arrived-q.frames[0].arrived >= longestGather)
}

// await returns the bytes queued if take would find enough. Otherwise it
// returns zero, and the push that makes up the number wakes the replica.
func (q *queue) await(least int) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.awaitLocked(least)
}

func (q *queue) awaitLocked(least int) int {
	if !q.hasLocked(least) {
		q.wakeAt = least
		return 0
	}
	return q.bytes
}

// take appends the oldest frames to out, stopping once they pass most bytes.
// The next push then wakes the replica. It takes none if await finds too few.
func (q *queue) take(out []frame, least, most int) []frame {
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
func (q *queue) takeOlder(out []frame, t time.Duration) []frame {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.takeWhile(out, func(f frame) bool { return f.arrived < t })
}

func (q *queue) takeWhile(out []frame, wanted func(frame) bool) []frame {
	n := 0
	for ; n < len(q.frames) && wanted(q.frames[n]); n++ {
		q.bytes -= len(q.frames[n].body)
	}
	q.lease.Track(q.bytes)
	out = append(out, q.frames[:n]...)
	q.frames = slices.Delete(q.frames, 0, n)
	return out
}
