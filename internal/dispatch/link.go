package dispatch

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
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

	mu    sync.Mutex
	ready []*lane
	// firstReady is the first space of ready and of the writer's spare.
	firstReady [2][2]*lane
	started    bool
	// conn is nil between sessions, and hangUp ends it.
	conn   net.Conn
	hangUp func(error)

	writer   writer
	progress progress
	delay    delay
	usual    usualTime
	// datagrams is nil unless the connection has a session.
	datagrams atomic.Pointer[datagrams]
	// hasControls says that those may have some, and spares most writes a look at them.
	hasControls atomic.Bool
	// unanswered counts the calls in flight, and roundTrip is about how long one takes.
	unanswered, roundTrip atomic.Int64
	// gathered counts the calls that have come since the last write, up to wire.EnoughCalls.
	gathered atomic.Int64
	// hurried says that the next write must not wait for the slack.
	hurried atomic.Bool
	// question is the body of a frame of the poller's, for the next write.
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

var errSilent = fmt.Errorf("the node was silent for %v: %w", silenceLimit, os.ErrDeadlineExceeded)

func newLink(d *Dispatcher, to endpoint) *link {
	n := &link{endpoint: to, owner: d, wake: wake.New()}
	n.ready, n.writer.spare = n.firstReady[0][:0], n.firstReady[1][:0]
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
	n.heard(n.owner.now())
	ctx, fail := context.WithCancelCause(n.life)
	n.setConn(conn, fail)
	defer n.setConn(nil, nil)
	n.owner.standby.connected()
	defer n.owner.standby.disconnected()

	context.AfterFunc(ctx, func() { _ = conn.Close() })
	asked := &informant{link: n, session: ctx, answers: make(chan []byte, 1)}
	if informants := &n.owner.poller.informants; n.class == smallWrites {
		informants.Store(n.address, asked)
		defer informants.CompareAndDelete(n.address, asked)
	}
	pool, leave := transport.SharedPool(conn)
	defer leave()
	answers := new(reader)
	answers.start(n, asked, fail)
	defer answers.end()
	defer n.joinDatagrams(conn, asked, fail).end()
	inlet := transport.NewInlet(pool, conn, answers)
	var helpers sync.WaitGroup
	helpers.Go(func() { fail(inlet.Run(ctx)) })
	if !direct {
		helpers.Go(func() { fail(n.awaitDirect(ctx)) })
	}
	fail(n.write(ctx, conn))
	helpers.Wait()
	return context.Cause(ctx)
}

func (n *link) setConn(conn net.Conn, hangUp func(error)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conn, n.hangUp = conn, hangUp
}

func (n *link) heard(now instant) {
	n.heardAt.Store(int64(now))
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
	// Bytes that lie unread show that this process is late. A handshake would make it later.
	if n.conn != nil && !transport.HasUnread(n.conn) && !n.datagramSession().HasUnread() {
		n.hangUp(errSilent)
	}
}
