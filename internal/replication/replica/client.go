package replica

import (
	"context"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/buffer"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
)

const (
	// A client that takes no answer for this long is disconnected.
	writeTimeout = 30 * time.Second
	// While others lack memory, so is one whose frame stands still for this long. A sound client sends its calls again.
	stallTimeout = time.Second
	// So is one that sends nothing for this long. It connects again when it has a call.
	idleTimeout = 10 * time.Minute
	// And one with more calls in a frame than this, which the Go client cannot fit into one.
	maxFrameCalls = 1 << 16
)

// Answers takes those of one client, as a transport.Sender does.
type Answers interface {
	Send(shard cluster.ShardID, encode func([]byte) []byte) bool
	Adopt(lease *ledger.Lease)
	Backlog() int
	Closed() bool
	Drained() <-chan struct{}
}

// Connect adds a client that has no connection. It returns the function that takes its frames.
func (s *Set) Connect(answers Answers, hangUp func()) (submit func(shard cluster.ShardID, body []byte, in *buffer.Buffer)) {
	c := &client{sender: answers, hangUp: hangUp, set: s}
	return func(shard cluster.ShardID, body []byte, in *buffer.Buffer) {
		c.Heard(s.Scheduler.Now())
		c.Frame(shard, body, in)
	}
}

// client is one connection of the Go client.
type client struct {
	conn   net.Conn
	sender Answers
	hangUp context.CancelFunc
	// forbidden, if set, is the reply to any write.
	forbidden []byte
	// heardAt is when its bytes last came.
	heardAt atomic.Int64
	// traffic is that of its last frame. The Go client has a connection for each kind.
	traffic atomic.Int32
	// arriving, if set, is the memory of the large frame that is being read, and watchdog sees to it that the frame comes.
	arriving *ledger.Lease
	watchdog *ledger.Watchdog
	// largeWrites says that the frame is one of large writes.
	largeWrites bool

	set *Set
}

// Write is for what the connection did not take at once.
func (c *client) Write(p []byte) (int, error) {
	if err := c.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return c.set.Ledger.Reads.Write(c.conn, p, stallTimeout, c.hangUp)
}

func (c *client) TryWrite(p []byte) int { return transport.TryWrite(c.conn, p) }

// send queues a frame of answers, unless the connection has ended.
func (c *client) send(shard cluster.ShardID, encode func([]byte) []byte) {
	limit := 0
	if r := c.set.all()[shard]; r != nil {
		limit = r.creditFor(traffic(c.traffic.Load()))
	}
	c.sender.Send(shard, func(b []byte) []byte {
		if limit > 0 {
			b = wire.AppendCredit(b, limit)
		}
		return encode(b)
	})
}

// behind reports whether the answers that the client has not read have their part of the
// memory. It then gets no more results of reads, and its further calls are left unread.
func (c *client) behind() bool {
	unread := c.sender.Backlog()
	return unread >= wire.Large && unread > c.set.Ledger.Reads.Free()/4
}

// newSender has no limit of its own: see behind.
func (s *Set) newSender() *transport.Sender {
	return transport.NewSenderIn(s.Rounds, math.MaxInt).Charge(&s.Ledger.Reads)
}

// ServeClient speaks the client protocol on an upgraded connection until it ends.
func (s *Set) ServeClient(w http.ResponseWriter, r *http.Request) {
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(s.ctx)
	defer hangUp()
	sender := s.newSender()
	c := &client{conn: conn, sender: sender, hangUp: hangUp, set: s}
	c.Heard(time.Now())
	if err := transport.Require(r.Context(), transport.Writer); err != nil {
		c.forbidden = (&wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonBadRequest, Message: err.Error()}).Append(nil)
	}
	inlet := transport.NewInlet(s.Rounds, conn, c)
	go func() {
		_ = sender.Run(c, ctx.Done())
		sender.Close()
		hangUp()
	}()
	go c.tend(ctx)
	_ = inlet.Run(ctx) // the client finds out, and connects again
	c.watchdog.Stop()
	c.arriving.Release()
}

// tend hangs up on an idle client. While calls wait for memory it sends empty frames, or
// the client would take the connection for dead, and its calls would lose their places in the line.
func (c *client) tend(ctx context.Context) {
	defer c.hangUp()
	for l := c.set.Ledger; sleep.For(ctx, time.Second) && c.set.now()-time.Duration(c.heardAt.Load()) < idleTimeout; {
		if l.Calls.Awaited() || l.LargeWrites.Awaited() || l.Reads.Awaited() {
			c.sender.Send(0, func(b []byte) []byte { return b })
		}
	}
}

func (c *client) Heard(now time.Time) {
	c.heardAt.Store(int64(now.Sub(c.set.started)))
	c.watchdog.Moved()
}

// Admit implements transport.Gate.
func (c *client) Admit(size int, start []byte) (wait func(context.Context) error) {
	if size < wire.Large && !c.behind() {
		return nil
	}
	account, total := &c.set.Ledger.Calls, size
	if c.largeWrites = size >= wire.Large && wire.StartsLarge(start); c.largeWrites {
		account, total = &c.set.Ledger.LargeWrites, copiesOfWrite*size
	}
	c.arriving = new(account.Lease())
	if !c.behind() && c.arriving.Reserve(total) {
		c.watchdog = account.Watch(stallTimeout, c.hangUp)
		return nil
	}
	return func(ctx context.Context) error {
		for c.behind() {
			select {
			case <-c.sender.Drained():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := c.arriving.Await(ctx, total); err != nil {
			return err
		}
		c.watchdog = account.Watch(stallTimeout, c.hangUp)
		c.Heard(time.Now())
		return nil
	}
}

func (c *client) Frame(shard cluster.ShardID, body []byte, in *buffer.Buffer) {
	f := frame{client: c, body: body, buffer: in, arrived: time.Duration(c.heardAt.Load())}
	if c.watchdog.Stop(); c.largeWrites {
		f.lease = c.arriving
	} else {
		c.arriving.Release()
	}
	c.arriving, c.watchdog, c.largeWrites = nil, nil, false
	c.set.submit(shard, f)
}

// submit queues a frame by the kind of its first call.
func (s *Set) submit(shard cluster.ShardID, f frame) {
	d := wire.NewDecoder(f.body)
	_, _, first := wire.DecodeCall(&d)
	if d.Err() != nil || f.overfull() {
		f.lease.Release()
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
	if f.lease != nil && r.leases.stuck.Load() {
		f.refuse(shard, overloaded)
		return
	}
	kind := trafficOf(first)
	f.client.traffic.Store(int32(kind))
	q, credit := r.entranceFor(kind)
	// A queue always has its share. Beyond that it may, like a lease, hold as much as it leaves free.
	switch accepted, wake := q.push(f, max(s.Ledger.Calls.Free(), s.share())); {
	case !accepted:
		if credit != nil {
			credit.refused.Store(true)
		}
		f.refuse(shard, overloaded)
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

// traffic is a kind of call that has a queue of its own.
type traffic int32

const (
	smallWrite traffic = iota
	largeWrite
	read
)

func trafficOf(request []byte) traffic {
	switch {
	case isRead(request):
		return read
	case len(request) >= wire.Large:
		return largeWrite
	}
	return smallWrite
}

// entranceFor returns no credit for large writes, which are paced by their wait for memory.
func (r *replica) entranceFor(kind traffic) (*queue, *credit) {
	switch kind {
	case read:
		return &r.reads.queue, &r.reads.ready.credit
	case largeWrite:
		return &r.writes.bulk.queue, nil
	}
	return &r.writes.queue, &r.writes.ready.credit
}

func (r *replica) creditFor(kind traffic) int {
	if _, credit := r.entranceFor(kind); credit != nil {
		return int(credit.calls.Load())
	}
	return 0
}
