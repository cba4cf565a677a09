package replica

import (
	"math"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/cluster"
)

// Peers' windows keep their messages far below this, unless they resend to a
// replica that is busy with its disk. Further messages are lost.
const maxMessageBytes = 32 << 20

// events is what other goroutines have left for a replica.
type events struct {
	tasks    []func()
	messages []message
	bytes    int
	tick     bool
}

type message struct {
	from cluster.Peer
	body []byte
}

// inbox collects events. None of its methods blocks.
type inbox struct {
	woken chan struct{}

	mu      sync.Mutex
	pending events
}

func (in *inbox) wake() {
	select {
	case in.woken <- struct{}{}:
	default:
	}
}

// do runs task on the replica's goroutine.
func (in *inbox) do(task func()) {
	in.mu.Lock()
	in.pending.tasks = append(in.pending.tasks, task)
	in.mu.Unlock()
	in.wake()
}

func (in *inbox) deliver(from cluster.Peer, body []byte) {
	in.mu.Lock()
	if in.pending.bytes < maxMessageBytes {
		in.pending.messages = append(in.pending.messages, message{from, body})
		in.pending.bytes += len(body)
	}
	in.mu.Unlock()
	in.wake()
}

func (in *inbox) tick() {
	in.mu.Lock()
	in.pending.tick = true
	in.mu.Unlock()
	in.wake()
}

// take returns the pending events, and reuses the space of done.
func (in *inbox) take(done events) events {
	clear(done.tasks)
	clear(done.messages)
	in.mu.Lock()
	defer in.mu.Unlock()
	taken := in.pending
	in.pending = events{tasks: done.tasks[:0], messages: done.messages[:0]}
	return taken
}

// maxQueueDelay is how far behind a queue may be and still accept calls. It is
// longer than a failover, so that one causes no refusals.
const maxQueueDelay = 500 * time.Millisecond

// frame is a client's batch of calls, still encoded.
type frame struct {
	client  *client
	body    []byte
	arrived time.Duration
}

// queue holds frames until the replica is ready for them. While it is not,
// arrivals do not wake it.
type queue struct {
	mu     sync.Mutex
	frames []frame
	bytes  int
	wakeAt int // bytes that the replica is waiting for
}

// push adds f unless the queue is full or far behind.
func (q *queue) push(f frame, limit int) (accepted, wake bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.frames) > 0 && (q.bytes >= limit || f.arrived-q.frames[0].arrived > maxQueueDelay) {
		return false, false
	}
	q.frames = append(q.frames, f)
	q.bytes += len(f.body)
	if q.bytes < q.wakeAt {
		return true, false
	}
	q.wakeAt = math.MaxInt
	return true, true
}

// take appends the oldest frames to out, stopping once they pass most bytes.
// If fewer than least bytes are queued it takes none, and the push that makes
// up the number wakes the replica. Otherwise the next push does.
func (q *queue) take(out []frame, least, most int) []frame {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes < least {
		q.wakeAt = least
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
	out = append(out, q.frames[:n]...)
	q.frames = slices.Delete(q.frames, 0, n)
	return out
}
