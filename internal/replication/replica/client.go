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
	"example.com/catena/internal/base/rounds"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
)

const (
	// A client is disconnected if a frame, in either direction, does not move by a ledger.Piece in this time.
	standstillTimeout = 30 * time.Second
	// While others lack memory, it has only this long. A sound client sends its calls again.
	stallTimeout = time.Second
	// So is one that sends nothing for this long. It connects again if it needs to.
	idleTimeout = 10 * time.Minute
	// And one with more calls in a frame than this, which the Go client cannot fit into one.
	maxFrameCalls = 1 << 16
	// signOfLifeEvery is well within the 2 s of silence after which the Go client takes a connection for dead.
	signOfLifeEvery = 500 * time.Millisecond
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
	caller transport.Caller
	// wantsShort says that it has another connection for long answers.
	wantsShort bool
	// heardAt is when its bytes last came.
	heardAt atomic.Int64
	// owed counts its calls that have no answer yet. A frame that is not decoded counts as one.
	owed atomic.Int64
	// intake is the state of the frame that is being read, frames counts those that have come, and taken all bytes.
	intake atomic.Int32
	taken  atomic.Int64
	frames atomic.Int64
	// arriving, if set, is the memory of the large frame that is being read, and watchdog sees to it that the frame comes.
	arriving *ledger.Lease
	watchdog *ledger.Watchdog
	// largeWrites says that the frame is one of large writes.
	largeWrites bool
	// askedForMap says that answerMap is at work.
	askedForMap atomic.Bool
	bundler     bundler

	maps Maps
	set  *Set
}

// The states of client.intake.
const (
	betweenFrames = iota
	awaitingMemory
	receiving
)

// Write is for what the connection did not take at once.
func (c *client) Write(p []byte) (int, error) {
	return c.set.Ledger.Reads.Write(timedWriter{c.conn}, p, stallTimeout, c.hangUp)
}

type timedWriter struct{ net.Conn }

func (w timedWriter) Write(piece []byte) (int, error) {
	if err := w.SetWriteDeadline(time.Now().Add(standstillTimeout)); err != nil {
		return 0, err
	}
	return w.Conn.Write(piece)
}

func (c *client) TryWrite(p []byte) int { return transport.TryWrite(c.conn, p) }

// send queues a frame that settles so much of what is owed, unless the connection has ended.
func (c *client) send(shard cluster.ShardID, settled int, encode func([]byte) []byte) {
	if c.bundler.slack.Load() > 0 {
		c.bundler.sender.SendLater(shard, encode)
		c.bundler.queued(settled, c.owed.Add(-int64(settled)) > 0)
		return
	}
	c.owed.Add(-int64(settled))
	c.sender.Send(shard, encode)
}

// behind reports whether the answers that the client has not read have their part of the
// memory. It then gets no more results of short reads, and its further calls are left unread.
func (c *client) behind() bool {
	unread := c.sender.Backlog()
	return unread >= wire.Large && unread > c.set.Ledger.Reads.Free()/4
}

// newSender has no limit of its own: see behind.
func (s *Set) newSender() *transport.Sender {
	return transport.NewSenderIn(s.Rounds, (*rounds.Task).WakeToAnswer, math.MaxInt).Charge(&s.Ledger.Reads)
}

// ServeClient upgrades a connection to the client protocol.
func (s *Set) ServeClient(w http.ResponseWriter, r *http.Request, maps Maps) {
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	c := &client{conn: conn, caller: transport.CallerOf(r.Context()), wantsShort: wire.WantsShortAnswers(r.Header), maps: maps, set: s}
	// The handler returns, so that the HTTP server's buffers and stack do not last as long as the connection.
	go c.serve()
}

func (c *client) serve() {
	ctx, hangUp := context.WithCancel(c.set.ctx)
	defer hangUp()
	sender := c.set.newSender()
	c.sender, c.hangUp = sender, hangUp
	c.bundler.conn, c.bundler.sender = c.conn, sender
	c.Heard(time.Now())
	inlet := transport.NewInlet(c.set.Rounds, c.conn, c)
	go func() {
		_ = sender.Run(c, ctx.Done())
		sender.Close()
		hangUp()
	}()
	c.set.tender.add(c)
	defer c.set.tender.remove(c)
	_ = inlet.Run(ctx) // the client finds out, and connects again
	c.watchdog.Stop()
	c.arriving.Release()
}

func (c *client) Heard(now time.Time) { c.heardAt.Store(int64(now.Sub(c.set.started))) }

// Took implements transport.Gate.
func (c *client) Took(bytes int) {
	c.taken.Add(int64(bytes))
	c.watchdog.Moved(bytes)
}

// Admit implements transport.Gate.
func (c *client) Admit(size int, start []byte) (wait func(context.Context) error) {
	if c.intake.Store(receiving); size < wire.Large && !c.behind() {
		return nil
	}
	account, total := &c.set.Ledger.Calls, size
	if !c.caller.HasSomewhere(transport.Writer) {
		// One who may only read gets none of the memory that writes need to come in.
		account = &c.set.Ledger.Reads
	} else if c.largeWrites = size >= wire.Large && wire.StartsLarge(start); c.largeWrites {
		account, total = &c.set.Ledger.LargeWrites, copiesOfWrite*size
	}
	c.arriving = new(account.Lease())
	if !c.behind() && c.arriving.Reserve(total) {
		c.watchdog = account.Watch(stallTimeout, c.hangUp)
		return nil
	}
	c.intake.Store(awaitingMemory)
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
		c.intake.Store(receiving)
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
	switch shard {
	case wire.MapShard:
		f.lease.Release()
		c.answerMap(body)
	case wire.SlackShard:
		f.lease.Release()
		c.bundler.hear(body)
	default:
		c.set.submit(shard, f)
	}
	c.frames.Add(1)
	c.intake.Store(betweenFrames)
}

// submit queues a frame by the kind of its first call.
func (s *Set) submit(shard cluster.ShardID, f frame) {
	first := f.first()
	if first == nil || f.overfull() {
		f.lease.Release()
		f.client.hangUp()
		return
	}
	if !f.client.caller.Has(transport.Writer) {
		f.body = f.client.keepPermitted(shard, f.body, isRead(first))
		if first = f.first(); first == nil {
			f.lease.Release()
			return
		}
	}
	f.client.owed.Add(1)
	r := s.all()[shard]
	if r == nil {
		f.refuse(shard, wrongNode)
		return
	}
	if f.lease != nil && r.leases.stuck.Load() {
		f.refuse(shard, overloaded)
		return
	}
	// A queue always has its share. Beyond that it may, like a lease, hold as much as it leaves free.
	switch accepted, wake := r.queueFor(first).push(f, max(s.Ledger.Calls.Free(), s.share())); {
	case !accepted:
		f.refuse(shard, overloaded)
	case wake:
		r.inbox.wake()
	}
}

// first returns the frame's first request, or nil if it has none.
func (f frame) first() []byte {
	d := wire.NewDecoder(f.body)
	if _, _, request := wire.DecodeCall(&d); d.Err() == nil {
		return request
	}
	return nil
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

func (r *replica) queueFor(request []byte) *queue {
	switch {
	case isRead(request):
		return &r.reads.queue
	case len(request) >= wire.Large:
		return &r.writes.bulk.queue
	}
	return &r.writes.queue
}
