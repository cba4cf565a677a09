package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/rounds"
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

// tryReader is a stream over a polled socket.
type tryReader interface {
	// TryRead reads what has arrived, which may be nothing. It calls again, then or later, if it may have left any.
	TryRead(p []byte, again func()) (int, error)
}

// pollable is a socket that a pool can watch.
type pollable interface {
	poll(pool *rounds.Pool, reader *rounds.Task) error
}

// Inlet reads a stream's frames for a Receiver. A task does that, once in a round, if the pool
// can watch the socket. A read in TLS may have to write, and so block, and is left to Run.
type Inlet struct {
	conn     net.Conn
	receiver Receiver
	chunks   chunks
	// task is nil if Run reads. again wakes it, and failed takes its error.
	task   *rounds.Task
	again  func()
	failed chan error
}

// NewInlet takes over all reading from conn. No write to it may be under way.
func NewInlet(pool *rounds.Pool, conn net.Conn, receiver Receiver) *Inlet {
	in := &Inlet{conn: conn, receiver: receiver, chunks: chunks{reuse: true}, failed: make(chan error, 1)}
	ready := make(chan struct{})
	defer close(ready)
	task := pool.NewTask(func(now time.Time) {
		<-ready
		in.readArrived(now)
	})
	if s := socketUnder(conn); s != nil && s.poll(pool, task) == nil {
		in.task, in.again = task, task.Wake
	}
	return in
}

// socketUnder returns nil unless conn's bytes are those of a socket.
func socketUnder(conn net.Conn) pollable {
	switch c := conn.(type) {
	case pollable:
		return c
	case *bufferedConn:
		return socketUnder(c.Conn)
	case *tls.Conn, *dialedTLS:
		return nil
	case interface{ NetConn() net.Conn }:
		return socketUnder(c.NetConn())
	}
	return nil
}

// Run returns when the stream or ctx has ended, and closes the stream. The receiver then gets no more calls.
func (in *Inlet) Run(ctx context.Context) error {
	defer in.conn.Close()
	if in.task == nil {
		defer context.AfterFunc(ctx, func() { _ = in.conn.Close() })()
		for {
			if _, err := in.read(in.conn.Read, time.Now); err != nil {
				return err
			}
		}
	}
	defer in.task.Stop()
	// Bytes may have come with the handshake.
	in.task.Wake()
	select {
	case err := <-in.failed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (in *Inlet) readArrived(now time.Time) {
	filled := true
	try := func(p []byte) (int, error) {
		n, err := in.conn.(tryReader).TryRead(p, in.again)
		filled = n == len(p)
		return n, err
	}
	for budget := readBudget; filled && budget > 0 && len(in.failed) == 0; {
		n, err := in.read(try, func() time.Time { return now })
		if budget -= n; err != nil {
			in.failed <- err
		}
	}
}

// read reads once, and delivers the frames that are then whole.
func (in *Inlet) read(read func([]byte) (int, error), now func() time.Time) (int, error) {
	c := &in.chunks
	need, err := c.need()
	if err != nil {
		return 0, err
	}
	n, failure := read(c.room(need))
	if c.took(n); n > 0 {
		in.receiver.Heard(now())
	}
	for need, err = c.need(); err == nil && len(c.unread) >= need; need, err = c.need() {
		shard, body := c.cut(need)
		in.receiver.Frame(shard, body, c.held)
	}
	return n, errors.Join(failure, err)
}
