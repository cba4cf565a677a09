package replica

import (
	"context"
	"net"
	"net/http"
	"time"

	"example.com/catena/internal/base/cluster"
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

	turnedAway *TurnedAway
}

func (c *client) Read(p []byte) (int, error) {
	if err := c.conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	return c.conn.Read(p)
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
func (c *client) send(out *transport.Outbox, shard cluster.ShardID, encode func([]byte) []byte) {
	if !out.Send(c.sender, shard, encode) {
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
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	c := &client{conn: conn, sender: transport.NewSender(maxClientBacklog), hangUp: hangUp, turnedAway: &s.turnedAway}
	if err := transport.Require(r.Context(), transport.Writer); err != nil {
		c.forbidden = (&wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonBadRequest, Message: err.Error()}).Append(nil)
	}
	go func() {
		_ = c.sender.Run(c, ctx.Done())
		hangUp()
	}()
	v := &Visitor{set: s, executes: true}
	defer v.Flush()
	for frames := transport.NewFrameReader(c); ; {
		shard, body, err := frames.Next()
		if err != nil {
			return
		}
		if v.submit(shard, frame{client: c, body: body, arrived: s.now()}); !frames.Buffered() {
			v.Flush()
		}
	}
}

// submit queues a frame by the kind of its first call.
func (v *Visitor) submit(shard cluster.ShardID, f frame) {
	s := v.set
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
		v.enqueue(r, &r.reads.queue, f)
		return
	}
	small, large := f.split(s.share())
	if len(small.body) > 0 {
		v.enqueue(r, r.queueFor(small), small)
	}
	if len(large.body) > 0 && !s.large.join(r, large) {
		large.refuse(shard, overloaded)
	}
}

func (v *Visitor) enqueue(r *replica, q *queue, f frame) {
	switch accepted, wake := q.push(f, v.set.share()); {
	case !accepted:
		f.refuse(r.shard, overloaded)
	case wake:
		v.add(r)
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
