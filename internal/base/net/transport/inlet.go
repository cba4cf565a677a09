package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// readBudget is about how much one run of an inlet's job reads: 100 µs of work.
const readBudget = 512 << 10

// Receiver takes the frames of one stream. Its methods must not block.
type Receiver interface {
	// Heard says that bytes have come. It precedes the frames that they complete.
	Heard(now time.Time)
	// Frame may keep body only if it holds its buffer.
	Frame(shard cluster.ShardID, body []byte, in *buffer.Buffer)
}

// Gate is a Receiver that decides when its stream is read. There may be thousands of
// such streams, so each reads only a little ahead, and keeps no buffer while it is idle.
type Gate interface {
	// Admit is asked once before each frame, with the length of its body and at least the first gateSees bytes. If it
	// returns a function, the stream waits for that. Memory for a large frame is taken only once it is admitted.
	Admit(size int, start []byte) (wait func(context.Context) error)
	// Took says how many bytes have come. It follows Heard.
	Took(bytes int)
	// Delivered follows the frames that have come together, before the stream waits or ends.
	Delivered()
}

// gateSees has room for the numbers that start a call.
const gateSees = 32

// tryReader is a stream over a polled socket.
type tryReader interface {
	// TryRead reads what has arrived, which may be nothing. It calls again, then or later, if it may have left any.
	TryRead(p []byte, again func()) (int, error)
}

// pollable is a socket that a pool can watch.
type pollable interface {
	poll(pool *rounds.Pool, reader *rounds.Job) error
}

// Inlet reads a stream's frames for a Receiver. A job does that, once in a round.
// Where no pool watches the socket, as on other systems than Linux, Run does.
type Inlet struct {
	// job reads if polled is set, and again wakes it. It is paused before Start, and during an await.
	job    rounds.Job
	polled tryReader
	again  func()
	paused atomic.Bool

	conn     net.Conn
	receiver Receiver
	chunks   chunks
	// gate may be nil. admitted says that it has been asked about the next frame.
	gate     Gate
	admitted bool
	// place, if set, holds so much of its port's memory for bytes that have been read and not delivered.
	place *accepted
	held  int

	// life is that of a polled stream. An await holds waiting, so that the stream does not end before it.
	life    context.Context
	end     context.CancelCauseFunc
	waiting sync.Mutex
}

// NewInlet takes over all reading from conn. No write to it may be under way. pool may be nil.
func NewInlet(pool *rounds.Pool, conn net.Conn, receiver Receiver) *Inlet {
	in := &Inlet{conn: conn, receiver: receiver, chunks: chunks{reuse: true}}
	if in.gate, _ = receiver.(Gate); in.gate != nil {
		in.chunks.most = wire.Large / 2
		if s, ok := conn.(*stream); ok {
			in.place = s.place
		}
	}
	s, ok := layer[pollable](conn)
	if !ok || pool == nil {
		return in
	}
	in.paused.Store(true)
	in.job.Assign(pool, rounds.ToRead, in, readingLayers(conn).With(in).With(receiver, "link", "sender"))
	if s.poll(pool, &in.job) == nil {
		in.polled, in.again = conn.(tryReader), in.job.Wake
	}
	return in
}

// Run returns when the stream or ctx has ended, and closes the stream. The receiver then gets no more calls.
func (in *Inlet) Run(ctx context.Context) error {
	if in.polled != nil {
		ended := make(chan error)
		in.Start(ctx, func(err error) { ended <- err })
		return <-ended
	}
	defer in.conn.Close()
	defer context.AfterFunc(ctx, func() { _ = in.conn.Close() })()
	for {
		if _, next := in.read(in.conn.Read, time.Now); next != nil {
			if err := next(ctx); err != nil {
				return err
			}
		}
	}
}

// Start is Run in the background, and gives its result to ended. A stream that a pool watches has no goroutine
// while it is read, since each garbage collection would go through the stacks of thousands.
func (in *Inlet) Start(ctx context.Context, ended func(error)) {
	if in.polled == nil {
		go func() { ended(in.Run(ctx)) }()
		return
	}
	in.life, in.end = context.WithCancelCause(ctx)
	context.AfterFunc(in.life, func() {
		in.job.Stop()
		in.waiting.Lock()
		_ = in.conn.Close()
		in.waiting.Unlock()
		ended(context.Cause(in.life))
	})
	// Bytes may have come with the handshake.
	in.resume()
}

func (in *Inlet) resume() {
	in.paused.Store(false)
	in.job.Wake()
}

// await does what blocks or ends the stream, while the job is paused.
func (in *Inlet) await(next func(context.Context) error) {
	in.waiting.Lock()
	defer in.waiting.Unlock()
	if in.life.Err() != nil {
		return
	}
	if err := next(in.life); err != nil {
		in.end(err)
	} else {
		in.resume()
	}
}

// Move implements rounds.Mover.
func (in *Inlet) Move(now time.Time) (bytes int) {
	filled := true
	try := func(p []byte) (int, error) {
		n, err := in.polled.TryRead(p, in.again)
		filled = n == len(p)
		return n, err
	}
	for filled && bytes < readBudget && !in.paused.Load() {
		n, next := in.read(try, func() time.Time { return now })
		if bytes += n; next != nil {
			in.paused.Store(true)
			go in.await(next)
			break
		}
	}
	return bytes
}

// read reads once, and delivers the frames that are then whole. It returns what must be done before the next read, or nil.
func (in *Inlet) read(read func([]byte) (int, error), now func() time.Time) (n int, next func(context.Context) error) {
	c := &in.chunks
	need, next := in.deliver()
	if next != nil {
		return 0, next
	}
	n, err := read(c.room(need))
	if c.took(n); n > 0 {
		if in.receiver.Heard(now()); in.gate != nil {
			in.gate.Took(n)
		}
	}
	if _, next = in.deliver(); err != nil {
		next = failure(err)
	} else if !in.holdChunk() {
		next = failure(errNoRoom)
	}
	return n, next
}

// holdChunk finds memory for the part of a frame that has come. That of a large frame is the gate's to find.
func (in *Inlet) holdChunk() bool {
	need := 0
	if len(in.chunks.unread) > 0 {
		need = min(max(cap(in.chunks.unread), in.chunks.size), wire.Large)
	}
	if in.place == nil || need == in.held {
		return true
	}
	change := need - in.held
	in.held = need
	return in.place.hold(change, forRequests)
}

// deliver also returns how many bytes the chunk needs for the next frame to get further.
func (in *Inlet) deliver() (need int, next func(context.Context) error) {
	delivered := false
	defer func() {
		if delivered && in.gate != nil {
			in.gate.Delivered()
		}
	}()
	for c := &in.chunks; ; in.admitted, delivered = false, true {
		need, err := c.need()
		if err != nil {
			return 0, failure(err)
		}
		if in.gate != nil && !in.admitted {
			if shown := min(need, frameHeader+gateSees); len(c.unread) < shown {
				c.dropIfEmpty()
				return shown, nil
			}
			in.admitted = true
			if wait := in.gate.Admit(need-frameHeader, c.unread[frameHeader:]); wait != nil {
				return 0, wait
			}
		}
		if len(c.unread) < need {
			if in.admitted {
				c.makeWhole(need)
			}
			return need, nil
		}
		shard, body := c.cut(need)
		in.receiver.Frame(shard, body, c.held)
	}
}

func failure(err error) func(context.Context) error {
	return func(context.Context) error { return err }
}
