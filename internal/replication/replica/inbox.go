package replica

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/rounds"
)

// Peers' windows keep their messages far below this, unless they resend to a
// replica that is busy with its disk. Further messages are lost.
const maxMessageBytes = 32 << 20

// detach copies a body that may be kept for long. It would keep its whole chunk of the
// stream in memory, so a few of one chain's messages would keep all other chains' too.
func detach(body []byte, in *buffer.Buffer) ([]byte, *buffer.Buffer) {
	const mostOfAChunk = 128 << 10
	if len(body) >= mostOfAChunk {
		return body, in
	}
	return bytes.Clone(body), nil
}

// events is what other goroutines have left for a replica.
type events struct {
	tasks    []func()
	messages []message
	bytes    int
	tick     bool
}

// unusual reports whether there are other events than messages.
func (e *events) unusual() bool { return e.tick || len(e.tasks) > 0 }

type message struct {
	from cluster.Peer
	body []byte
	// buffer is held for body.
	buffer *buffer.Buffer
}

// inbox collects events. None of its methods blocks.
type inbox struct {
	task *rounds.Task
	// lingering says that the replica's entries stay in memory for longer than a tick.
	lingering atomic.Bool

	// storeNews says that the store has asked to be polled.
	storeNews atomic.Bool

	mu      sync.Mutex
	pending events
}

func (in *inbox) wake() { in.task.Wake() }

func (in *inbox) wakeForStore() {
	in.storeNews.Store(true)
	in.wake()
}

// do runs task in the replica's next step.
func (in *inbox) do(task func()) {
	in.mu.Lock()
	in.pending.tasks = append(in.pending.tasks, task)
	in.mu.Unlock()
	in.wake()
}

func (in *inbox) deliver(from cluster.Peer, body []byte, b *buffer.Buffer) {
	in.mu.Lock()
	if in.pending.bytes < maxMessageBytes {
		// A tick that the replica has not taken shows that it is held up.
		if in.pending.tick || in.lingering.Load() {
			body, b = detach(body, b)
		}
		in.pending.messages = append(in.pending.messages, message{from, body, b.Hold()})
		in.pending.bytes += len(body)
	}
	in.mu.Unlock()
	in.wake()
}

// tick leaves the wake to the caller.
func (in *inbox) tick() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.pending.tick = true
}

// take swaps the pending events for the space of batch.
func (in *inbox) take(batch *events) {
	in.mu.Lock()
	defer in.mu.Unlock()
	clear(batch.tasks)
	clear(batch.messages)
	*batch, in.pending = in.pending, events{tasks: batch.tasks[:0], messages: batch.messages[:0]}
}

// maxQueueDelay is how far behind a queue may be and still accept calls. It is
// longer than a failover, so that one causes no refusals.
const maxQueueDelay = 500 * time.Millisecond

// longQueueDelay is how far behind a queue may be before it keeps copies.
const longQueueDelay = 100 * time.Millisecond

// frame is a client's batch of calls, still encoded.
type frame struct {
	client  *client
	body    []byte
	arrived time.Duration
	// buffer is that of body. A queue holds it, and hands that hold on with the frame.
	buffer *buffer.Buffer
	// large says that the frame has a turn among the node's large writes.
	large bool
}

// queue holds frames until the replica is ready for them. While it is not,
// arrivals do not wake it.
type queue struct {
	mu     sync.Mutex
	frames []frame
	bytes  int
	// large is the part of bytes that had its turn, and so takes no room from others.
	large  int
	wakeAt int // bytes that the replica is waiting for
}

// push adds f unless the queue is full or far behind.
func (q *queue) push(f frame, limit int) (accepted, wake bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.frames) > 0 {
		switch behind := f.arrived - q.frames[0].arrived; {
		case q.bytes-q.large >= limit || behind > maxQueueDelay:
			return false, false
		case behind > longQueueDelay:
			f.body, f.buffer = detach(f.body, f.buffer)
		}
	}
	f.buffer.Hold()
	q.frames = append(q.frames, f)
	q.countLocked(f, 1)
	if q.wakeAt == math.MaxInt || !q.hasLocked(q.wakeAt) {
		return true, false
	}
	q.wakeAt = math.MaxInt
	return true, true
}

func (q *queue) countLocked(f frame, sign int) {
	if q.bytes += sign * len(f.body); f.large {
		q.large += sign * len(f.body)
	}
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

func (q *queue) hasLarge() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.large > 0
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
		q.countLocked(q.frames[n], -1)
	}
	out = append(out, q.frames[:n]...)
	q.frames = slices.Delete(q.frames, 0, n)
	return out
}
