package dispatch

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/cpu/prefetch"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// writer is the sending half of a link. Its mutex is held by whoever writes:
// the link's goroutine, or a caller.
type writer struct {
	mu sync.Mutex
	// conn is nil between sessions.
	conn   net.Conn
	layers prefetch.Set
	// session is that of conn, or nil.
	session *datagram.Session
	// lanes are to be pulled from, and spare is the space of the list before.
	lanes, spare []*lane
	// unsent is the end of buffer that the connection has not taken yet.
	buffer, unsent []byte
	// nextAt is the end of the pause after the last write.
	nextAt instant
	// pause wakes the link's goroutine then, if calls wait.
	pause *time.Timer
	// busy needs no mutex, and says that a write is under way. That may outlast its calls, and no other is sent meanwhile.
	busy atomic.Bool
	// slack is what the node was last told. Reading it needs no mutex.
	slack atomic.Int64
}

// A packet costs each end more than several calls do. So while a link waits for
// answers, each write is followed by a pause, which ends early once wire.EnoughCalls
// have gathered. It is a part of the round trip, which grows when the nodes are busy.
const (
	pausesPerRoundTrip = 4
	longestPause       = time.Millisecond
)

// maxDirect is the most that a caller writes itself.
const maxDirect = 4 << 10

// timed notes how long an attempt took. An update that is lost in a race does no harm.
func (n *link) timed(took time.Duration) {
	n.usual.note(took)
	was := time.Duration(n.roundTrip.Load())
	n.roundTrip.Store(int64(was + (min(took, pausesPerRoundTrip*longestPause)-was)/8))
}

// count notes a new call, and ends the pause if there are enough now.
func (n *link) count() {
	if n.gathered.Load() < wire.EnoughCalls && n.gathered.Add(1) == wire.EnoughCalls {
		n.wake.Raise()
	}
}

// send sees to the next write. If that is due, the caller makes it, which saves waking a goroutine and a thread.
func (n *link) send() {
	if !n.writeDirectly() {
		n.wake.Raise()
	}
}

// writeDirectly never blocks, and reports whether all that was ready is written, or will be after the pause.
func (n *link) writeDirectly() bool {
	w := &n.writer
	if !w.mu.TryLock() {
		return false
	}
	defer w.mu.Unlock()
	if w.conn == nil || len(w.unsent)+len(w.lanes) > 0 {
		return false
	}
	if n.pauses() {
		return true
	}
	n.gather()
	return len(w.unsent)+len(w.lanes) == 0
}

// pauses reports whether the next write must wait, and then sees to it that it follows. It needs the writer's mutex.
func (n *link) pauses() bool {
	if n.unanswered.Load() == 0 || n.gathered.Load() >= wire.EnoughCalls {
		return false
	}
	left := n.writer.nextAt + n.longPause() - n.owner.now()
	if left > 0 {
		n.writer.pause.Reset(left)
	}
	return left > 0
}

// gather pulls calls from the lanes that are ready, up to about frameTarget,
// and writes them if the connection takes them at once.
func (n *link) gather() {
	w, now, onStream := &n.writer, n.owner.now(), n.progress.sent.Load()
	if w.session == nil {
		w.layers.Read()
	}
	if len(w.lanes) == 0 {
		n.gathered.Store(0)
		n.hurried.Store(false)
		if n.toldSlack() > 0 {
			w.pause.Stop()
		}
		w.spare = n.takeReady(w.spare)
		w.lanes = w.spare
	}
	for w.buffer = w.buffer[:0]; len(w.lanes) > 0 && len(w.buffer) < frameTarget; w.lanes = w.lanes[1:] {
		w.buffer = w.lanes[0].pull(w.buffer, n, now)
	}
	calls := len(w.buffer)
	if n.question.Load() != nil {
		n.addFrame(wire.MapShard, *n.question.Swap(nil))
	}
	if n.addControls(); len(w.buffer) == 0 {
		return
	}
	n.tellSlack()
	n.unheard.Store(true)
	w.nextAt = now + time.Duration(n.roundTrip.Load())/pausesPerRoundTrip
	switch {
	// With slack the answers take the stream, and its acknowledgements then need the calls' packets.
	case len(w.buffer) == calls && n.toldSlack() == 0 && w.session.Send(w.buffer):
		n.progress.sent.Store(onStream)
	case len(w.buffer) <= maxDirect:
		w.unsent = w.buffer[transport.TryWrite(w.conn, w.buffer):]
	default:
		w.unsent = w.buffer
	}
}

// touches returns what the next write will probably need first, given the buffer.
func (w *writer) touches(buffer []byte) (both [2]prefetch.Extent) {
	if w.session != nil && cap(buffer) <= maxDirect {
		both = [...]prefetch.Extent{prefetch.Of(w.session), prefetch.Of(&buffer[0])}
	}
	return both
}

// addFrame adds one that has no calls to the write in the making.
func (n *link) addFrame(shard cluster.ShardID, body []byte) {
	w := &n.writer
	start := len(w.buffer)
	w.buffer = append(transport.BeginFrame(w.buffer, shard), body...)
	transport.EndFrame(w.buffer[start:])
	n.progress.sent.Add(1)
}

// write runs for one session, and sends whatever the lanes gathered since the last write.
func (n *link) write(ctx context.Context, conn net.Conn) error {
	pause := time.NewTimer(never)
	defer pause.Stop()
	n.writer.use(conn, n.datagramSession(), pause)
	defer n.writer.use(nil, nil, nil)
	for {
		if err := n.writeReady(); err != nil {
			return err
		}
		select {
		case <-n.wake:
		case <-pause.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *writer) use(conn net.Conn, session *datagram.Session, pause *time.Timer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conn, w.session, w.pause, w.lanes, w.unsent, w.nextAt = conn, session, pause, nil, nil, 0
	w.slack.Store(0)
	w.layers = transport.WritingLayers(conn)
}

// writeReady writes all that is ready, unless the link pauses.
func (n *link) writeReady() error {
	w := &n.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.unsent)+len(w.lanes) == 0 && n.pauses() {
		return nil
	}
	for first := true; first || len(w.lanes) > 0; first = false {
		if err := w.flush(); err != nil {
			return err
		}
		n.gather()
	}
	return w.flush()
}

// flush keeps unsent after a failure, so that no frame follows a torn one.
func (w *writer) flush() error {
	if len(w.unsent) == 0 {
		return nil
	}
	w.busy.Store(true)
	defer w.busy.Store(false)
	if _, err := w.conn.Write(w.unsent); err != nil {
		return err
	}
	if w.unsent = nil; cap(w.buffer) > maxInFlight {
		w.buffer = nil
	}
	return nil
}
