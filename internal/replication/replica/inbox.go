package replica

import (
	"sync/atomic"

	"example.com/catena/internal/base/cpu/spin"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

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
	task Task

	// storeNews says that the store has asked to be polled.
	storeNews atomic.Bool

	mu      spin.Mutex
	pending events
	packer  transport.Packer
	lease   ledger.Lease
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

// deliver loses a message if a whole frame's worth is waiting. Peers' windows keep them
// far below that, unless they resend to a replica that is held up.
func (in *inbox) deliver(from cluster.Peer, body []byte, b *buffer.Buffer) {
	in.mu.Lock()
	if in.pending.bytes < transport.MaxFrame {
		body, b = in.packer.Keep(body, b)
		in.pending.messages = append(in.pending.messages, message{from, body, b})
		in.pending.bytes += len(body)
		in.lease.Track(in.pending.bytes)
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
	in.lease.Release()
}
