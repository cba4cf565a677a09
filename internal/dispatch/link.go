package dispatch

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/wake"
)

// class splits a node's traffic over connections, so that a large value,
// written or read, never holds up a small write.
type class int

const (
	smallWrites class = iota
	largeWrites
	reads
)

// endpoint names a link. A node's next run gets a new one, since a connection
// to a machine that lost power may never say so.
type endpoint struct {
	peer    cluster.Peer
	address string
	class   class
}

// link carries the calls of many lanes to one node. It connects when a lane
// first has calls, and after a failure only while one still does.
type link struct {
	endpoint
	owner *Dispatcher
	life  context.Context
	end   context.CancelFunc
	wake  wake.Flag
	// holders are the lanes that send here. The client's mutex guards it.
	holders []*lane

	mu      sync.Mutex
	ready   []*lane
	started bool
	conn    net.Conn

	writer   writer
	progress progress
	delay    delay
	// unanswered counts the calls in flight, and roundTrip is about how long one takes.
	unanswered, roundTrip atomic.Int64
	// gathered counts the calls that have come since the last write, up to wire.EnoughCalls.
	gathered atomic.Int64
	// hurried says that the next write must not wait for the slack.
	hurried atomic.Bool
	// question is a frame of the poller's for the next write.
	question atomic.Pointer[[]byte]
	// inLine says that the link has reached its node, and waits to be let in.
	inLine atomic.Bool

	// heardAt is when bytes last arrived, and unheard says that some were written since.
	heardAt atomic.Int64
	unheard atomic.Bool
	// deaf says that the reader waits for memory, so that the silence is not the node's.
	deaf atomic.Bool
	// owedSince, which only the watcher uses, is when it first saw the present silence.
	owedSince instant
	lastError atomic.Pointer[error]
}

// A connection that stays silent for silenceLimit is replaced. A node that receives
// or works sends empty frames, so this does not limit how long a call may take.
const silenceLimit = 2 * time.Second

func newLink(d *Dispatcher, to endpoint) *link {
	n := &link{endpoint: to, owner: d, wake: wake.New()}
	n.life, n.end = context.WithCancel(d.life)
	return n
}

// add asks the link to pull from l at its next write. If l is the first to ask, the caller must see to that write.
func (n *link) add(l *lane) (first bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ready = append(n.ready, l)
	n.startLocked()
	return len(n.ready) == 1
}

// connect makes one attempt, with no call to send.
func (n *link) connect() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.startLocked()
	n.wake.Raise()
}

func (n *link) startLocked() {
	if !n.started {
		n.started = true
		n.owner.running.Go(n.run)
	}
}

// takeReady swaps the list of ready lanes for the space of an old one.
func (n *link) takeReady(old []*lane) []*lane {
	n.mu.Lock()
	defer n.mu.Unlock()
	ready := n.ready
	n.ready = old[:0]
	return ready
}

func (n *link) run() {
	for redial := time.Duration(0); ; {
		select {
		case <-n.wake:
		case <-n.life.Done():
			return
		}
		began := n.owner.now()
		err := n.session(redial >= maxRedial)
		n.lastError.Store(&err)
		n.takeReady(nil)
		for _, l := range n.owner.holdersOf(n) {
			l.disconnected(n, n.owner.now())
		}
		if instant(n.heardAt.Load())-began > maxRedial {
			redial = 0
		}
		if redial = nextRedial(redial, err); !sleep.For(n.life, scattered(redial)) {
			return
		}
	}
}

// session connects, and returns when the connection has failed and its last answer has been handed on.
func (n *link) session(keepsFailing bool) error {
	conn, err := n.dial()
	direct := err == nil
	if !direct {
		if conn = n.detour(err, keepsFailing); conn == nil {
			return err
		}
	}
	n.lastError.Store(nil)
	n.progress.restart()
	n.heard()
	n.setConn(conn)
	defer n.setConn(nil)
	n.owner.standby.connected()
	defer n.owner.standby.disconnected()

	ctx, fail := context.WithCancelCause(n.life)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	asked := &informant{link: n, session: ctx, answers: make(chan []byte, 1)}
	if informants := &n.owner.poller.informants; n.class == smallWrites {
		informants.Store(n.address, asked)
		defer informants.CompareAndDelete(n.address, asked)
	}
	var helpers sync.WaitGroup
	helpers.Go(func() { fail(n.read(ctx, conn, asked)) })
	if !direct {
		helpers.Go(func() { fail(n.awaitDirect(ctx)) })
	}
	fail(n.write(ctx, conn))
	helpers.Wait()
	return context.Cause(ctx)
}

func (n *link) setConn(conn net.Conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conn = conn
}

// read hands answers to their lanes, taking a lane's lock once for each run of its answers.
func (n *link) read(ctx context.Context, conn net.Conn, asked *informant) error {
	frames := transport.NewFrameReader(hearing{conn, n})
	var run []answer
	var done []*Call
	var lease *ledger.Lease
	if metered, ok := n.owner.options.Network.(Metered); ok {
		lease = new(metered.Account().Lease())
		defer lease.Release()
	}
	for {
		shard, body, err := n.nextFrame(ctx, frames, lease)
		if err != nil {
			return err
		}
		now, routes := instant(n.heardAt.Load()), n.owner.routes.Load()
		if len(body) == 0 {
			n.progress.heardSignOfLife(wire.Intake(shard), now)
		}
		var current *lane
		d := wire.NewDecoder(body)
		for d.More() {
			tag, reply := wire.DecodeAnswer(&d)
			if d.Err() != nil {
				break
			}
			if tag == wire.NodesTag {
				n.owner.standby.told(new(wire.NewDecoder(reply)).Uvarint())
				continue
			}
			if tag == wire.MapTag {
				asked.answered(reply)
				continue
			}
			if tag == wire.LatchedTag {
				if l, number := routes.attemptOf(wire.Tag(new(wire.NewDecoder(reply)).Uvarint())); l != nil {
					l.latched(number)
				}
				continue
			}
			l, number := routes.attemptOf(tag)
			if l == nil {
				continue
			}
			if l != current && len(run) > 0 {
				done, run = current.receive(run, done, now), run[:0]
			}
			current, run = l, append(run, answer{number, reply})
		}
		if len(run) > 0 {
			done, run = current.receive(run, done, now), run[:0]
		}
		if len(body) >= wire.Large {
			clear(run[:cap(run)])
		}
		// The calls in done have left their lanes, where no deadline or Close finds them. So they may stay only while nothing can wait or fail.
		if len(done) >= finishTogether || !smallFrameIsBuffered(frames) || d.Err() != nil {
			done = n.finish(done, now)
		}
		if d.Err() != nil {
			return errors.New("the node sent a malformed frame")
		}
	}
}

func smallFrameIsBuffered(frames *transport.FrameReader) bool {
	if !frames.Buffered() {
		return false
	}
	size, _ := frames.NextSize() // Buffered has checked it
	return size < wire.Large
}

// nextFrame ends the reservation for the last frame, and makes one for the next. lease may be nil.
func (n *link) nextFrame(ctx context.Context, frames *transport.FrameReader, lease *ledger.Lease) (cluster.ShardID, []byte, error) {
	lease.Release()
	size, err := frames.NextSize()
	if err == nil && size >= wire.Large {
		n.progress.readingSince.Store(int64(n.owner.now()))
		defer n.progress.readingSince.Store(0)
		if lease != nil {
			n.deaf.Store(true)
			err = lease.Await(ctx, size)
			n.heard()
			n.deaf.Store(false)
		}
	}
	if err != nil {
		return 0, nil, err
	}
	return frames.Next()
}

// finishTogether is about how many calls' memory is fetched at once.
const finishTogether = 64

// finish gives calls back, and returns the emptied list.
func (n *link) finish(done []*Call, now instant) []*Call {
	if len(done) > 0 {
		n.timed(now - done[0].sentAt)
		n.delay.note(done, now)
		n.owner.bulk.note(done)
	}
	for group := range slices.Chunk(done, finishTogether) {
		for _, k := range group {
			k.Owner.Prepare()
		}
		for _, k := range group {
			k.Owner.Finish()
		}
	}
	n.resume()
	return done[:0]
}

// hearing notes each arrival of bytes, since one large frame may take long.
type hearing struct {
	conn net.Conn
	link *link
}

func (h hearing) Read(p []byte) (int, error) {
	n, err := h.conn.Read(p)
	if n > 0 {
		h.link.heard()
	}
	return n, err
}

func (n *link) heard() {
	n.heardAt.Store(int64(n.owner.now()))
	n.unheard.Store(false)
}

// dropIfSilent closes a connection that has owed answers for too long. The
// watcher calls it for each lane that has calls, and says if any were sent.
func (n *link) dropIfSilent(inFlight bool, now instant) {
	if !inFlight && !n.unheard.Load() && !n.writer.busy.Load() || n.deaf.Load() {
		return
	}
	if n.owedSince <= instant(n.heardAt.Load()) {
		n.owedSince = now
	}
	if now-n.owedSince < silenceLimit {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conn != nil {
		_ = n.conn.SetDeadline(time.Unix(1, 0))
	}
}
