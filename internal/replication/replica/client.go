package replica

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
)

const (
	// Reads are refused for a client that has this many bytes of answers unread.
	clientBacklog = 4 << 20
	// Past this, or after writeTimeout, the client is disconnected.
	maxClientBacklog = 32 << 20
	writeTimeout     = 30 * time.Second
	// So is one that sends nothing for this long. It connects again when it has a call.
	idleTimeout = 10 * time.Minute
	// And one with more calls in a frame than this, which the Go client cannot fit into one.
	maxFrameCalls = 1 << 16
)

// client is one connection of the Go client.
type client struct {
	conn   net.Conn
	sender *transport.Sender
	hangUp context.CancelFunc
	// forbidden, if set, is the reply to any write.
	forbidden []byte
	// heardAt is when its bytes last came.
	heardAt atomic.Int64

	set *Set
}

func (c *client) Write(p []byte) (int, error) {
	if err := c.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return c.conn.Write(p)
}

func (c *client) TryWrite(p []byte) int { return transport.TryWrite(c.conn, p) }

// send queues a frame of answers. A client that is cut off instead learns that
// its calls' outcomes are unknown.
func (c *client) send(shard cluster.ShardID, encode func([]byte) []byte) {
	if !c.sender.Send(shard, encode) {
		c.hangUp()
	}
}

// ServeClient speaks the client protocol on an upgraded connection until it ends.
func (s *Set) ServeClient(w http.ResponseWriter, r *http.Request) {
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(s.ctx)
	defer hangUp()
	c := &client{conn: conn, sender: transport.NewSenderIn(s.Rounds, maxClientBacklog), hangUp: hangUp, set: s}
	c.Heard(time.Now())
	if err := transport.Require(r.Context(), transport.Writer); err != nil {
		c.forbidden = (&wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonBadRequest, Message: err.Error()}).Append(nil)
	}
	inlet := transport.NewInlet(s.Rounds, conn, c)
	go func() {
		_ = c.sender.Run(c, ctx.Done())
		hangUp()
	}()
	go c.hangUpWhenIdle(ctx)
	_ = inlet.Run(ctx) // the client finds out, and connects again
}

func (c *client) hangUpWhenIdle(ctx context.Context) {
	for left := idleTimeout; left > 0 && sleep.For(ctx, left); {
		left = time.Duration(c.heardAt.Load()) + idleTimeout - c.set.now()
	}
	c.hangUp()
}

func (c *client) Heard(now time.Time) { c.heardAt.Store(int64(now.Sub(c.set.started))) }

func (c *client) Frame(shard cluster.ShardID, body []byte, in *buffer.Buffer) {
	c.set.submit(shard, frame{client: c, body: body, buffer: in, arrived: time.Duration(c.heardAt.Load())})
}

// submit queues a frame by the kind of its first call.
func (s *Set) submit(shard cluster.ShardID, f frame) {
	d := wire.NewDecoder(f.body)
	_, _, first := wire.DecodeCall(&d)
	if d.Err() != nil || f.overfull() {
		f.client.hangUp()
		return
	}
	if !isRead(first) && f.client.forbidden != nil {
		f.refuse(shard, f.client.forbidden)
		return
	}
	r := s.all()[shard]
	if r == nil {
		f.refuse(shard, wrongNode)
		return
	}
	if isRead(first) {
		r.enqueue(&r.reads.queue, f)
		return
	}
	small, large := f.split(s.share())
	if len(small.body) > 0 {
		r.enqueue(r.queueFor(small), small)
	}
	if len(large.body) > 0 && !s.large.join(r, large) {
		large.refuse(shard, overloaded)
	}
}

func (r *replica) enqueue(q *queue, f frame) {
	switch accepted, wake := q.push(f, r.set.share()); {
	case !accepted:
		f.refuse(r.shard, overloaded)
	case wake:
		r.inbox.wake()
	}
}

// overfull reports whether the frame has too many calls. One of the usual size needs no count.
func (f frame) overfull() bool {
	const leastCall = 4
	calls := 0
	for d := wire.NewDecoder(f.body); len(f.body) > leastCall*maxFrameCalls && d.More() && calls <= maxFrameCalls; calls++ {
		wire.DecodeCall(&d)
	}
	return calls > maxFrameCalls
}

func isRead(request []byte) bool { return wire.Kind(request[0]) == wire.KindRead }
