package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// readBudget is about how much one run of an inlet's task reads: 100 µs of work.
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
	poll(pool *rounds.Pool, reader *rounds.Task) error
	polledLayers() prefetch.Set
}

// Inlet reads a stream's frames for a Receiver. A task does that, once in a round.
// Where the pool cannot watch the socket, as on other systems than Linux, Run does.
type Inlet struct {
	// layers has what a frame passes, and for a gate its answer too.
	layers   prefetch.Set
	conn     net.Conn
	receiver Receiver
	chunks   chunks
	// gate may be nil. admitted says that it has been asked about the next frame.
	gate     Gate
	admitted bool
	// place, if set, holds so much of its port's memory for bytes that have been read and not delivered.
	place *accepted
	held  int
	// task is nil if Run reads. again wakes it. It leaves to Run what blocks or ends the stream, and is paused meanwhile.
	task   *rounds.Task
	again  func()
	left   chan func(context.Context) error
	paused atomic.Bool
}

// NewInlet takes over all reading from conn. No write to it may be under way.
func NewInlet(pool *rounds.Pool, conn net.Conn, receiver Receiver) *Inlet {
	in := &Inlet{conn: conn, receiver: receiver, chunks: chunks{reuse: true}, left: make(chan func(context.Context) error, 1)}
	if in.gate, _ = receiver.(Gate); in.gate != nil {
		in.chunks.most = wire.Large / 2
		if stream, ok := conn.(*bufferedConn); ok {
			in.place = stream.place
		}
	}
	ready := make(chan struct{})
	defer close(ready)
	task := pool.NewTask(func(now time.Time) {
		<-ready
		in.readArrived(now)
	})
	if s, ok := layer[pollable](conn); ok && s.poll(pool, task) == nil {
		in.task, in.again = task, task.Wake
		in.layers = append(readingLayers(conn), s.polledLayers()...)
		if in.gate != nil {
			in.layers = append(in.layers, WritingLayers(conn)...).With(receiver, "sender", "task", "lease")
		}
	}
	return in
}

// Run returns when the stream or ctx has ended, and closes the stream. The receiver then gets no more calls.
func (in *Inlet) Run(ctx context.Context) error {
	defer in.conn.Close()
	if in.task == nil {
		defer context.AfterFunc(ctx, func() { _ = in.conn.Close() })()
		for {
			if _, next := in.read(in.conn.Read, time.Now); next != nil {
				if err := next(ctx); err != nil {
					return err
				}
			}
		}
	}
	defer in.task.Stop()
	for {
		// Bytes may have come with the handshake, or during a pause.
		in.task.Wake()
		select {
		case next := <-in.left:
			if err := next(ctx); err != nil {
				return err
			}
			in.paused.Store(false)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (in *Inlet) readArrived(now time.Time) {
	in.layers.Read()
	filled := true
	try := func(p []byte) (int, error) {
		n, err := in.conn.(tryReader).TryRead(p, in.again)
		filled = n == len(p)
		return n, err
	}
	for budget := readBudget; filled && budget > 0 && !in.paused.Load(); {
		n, next := in.read(try, func() time.Time { return now })
		if budget -= n; next != nil {
			in.paused.Store(true)
			in.left <- next
			return
		}
	}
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
	for c := &in.chunks; ; in.admitted = false {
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
