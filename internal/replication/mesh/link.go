package mesh

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

const (
	minDial   = time.Second
	maxDial   = 8 * time.Second
	minRedial = 5 * time.Millisecond
	maxRedial = 200 * time.Millisecond
	// After this much silence the stream is made anew. TCP's own retransmission
	// backs off for many seconds, which would outlast the cut that caused it.
	redialTicks = 40
	// A link with fewer bytes than this waiting keeps up. They may be frames sent for later.
	drained = 16 << 10
)

// link is the outgoing stream to one peer, and what is known of the incoming one.
type link struct {
	mesh   *Mesh
	peer   cluster.Peer
	sender *transport.Sender
	close  context.CancelFunc
	hangUp atomic.Pointer[context.CancelFunc] // ends the current dial or stream

	sent      atomic.Bool // since the last tick
	heard     atomic.Bool // since the last tick
	wanted    atomic.Bool // since the last tick; see Doubts
	lost      atomic.Bool // a message was dropped since the last Reset
	streaming atomic.Bool // not dialling
	refused   atomic.Bool // the last dial showed that the run is gone
	// promised is what the peer's beat said, if one came since the last tick. See beat.
	promised atomic.Uint32
	quality  quality
	way      way

	// Guarded by the mesh's mutex.
	neighbour   bool
	witness     bool // see SetOnTrial
	watchedTill int  // the mesh's tick; see Watch
	silent      bool // quiet was at the limit in the last tick
	leftSilent  bool // it was silent when it ceased to be a neighbour
	quiet       int  // ticks in which the peer has owed a byte; negative while it is excused
	excuses     bool // the peer has sent a beat with a promise, so it honours ours
	phase       int  // the link's place in the mesh's round
	resting     int  // ticks for which our last beat excuses us
	unused      int  // ticks without a message, while no neighbour
}

func newLink(m *Mesh, peer cluster.Peer) *link {
	ctx, cancel := context.WithCancel(m.ctx)
	l := &link{mesh: m, peer: peer, sender: transport.NewSenderIn(m.Rounds, rounds.ToSend, m.QueueLimit, nil).Charge(m.Memory), close: cancel}
	l.way.unheard, l.way.echoAge = longAgo, longAgo
	go l.run(ctx)
	return l
}

func (l *link) noteSent(queued bool) {
	l.sent.Store(true)
	if !queued {
		l.lost.Store(true)
	}
}

func (l *link) tick() {
	sent, heard := l.sent.Swap(false), l.heard.Swap(false)
	l.quiet++
	if heard {
		l.quiet = min(l.quiet, 0)
	}
	if next := int(min(l.promised.Swap(0), longestRound)); next > 0 {
		l.quiet, l.excuses = min(l.quiet, 1-next), true
	}
	excused := l.resting > 0
	l.resting = max(l.resting-1, 0)
	l.unused++
	if l.wanted.Swap(false) || sent || heard || l.neighbour {
		l.unused = 0
	}
	l.way.tick(heard)
	l.way.awaitAnswer(sent, l.neighbour)
	if !l.neighbour {
		return
	}
	if l.sender.Backlog() < drained {
		if l.lost.Swap(false) {
			l.mesh.Reset(l.peer)
		}
		if !sent && !excused {
			l.beat()
		}
	}
}

// beat sends an empty frame. In the place of a shard it says within how many ticks the next byte will follow.
func (l *link) beat() {
	if round := l.mesh.round; l.excuses {
		l.resting = round - 1 - (l.mesh.ticks+l.phase)%round
	}
	l.sender.SendLater(cluster.ShardID(l.resting+1), func(b []byte) []byte { return b })
}

// setNeighbour gives a peer that returns after a cut a new stream. The old one,
// or the dial in progress, would wait for TCP's next retransmission, and
// hearing the peer says nothing about this direction.
func (l *link) setNeighbour(neighbour bool) {
	switch {
	case neighbour == l.neighbour:
	case neighbour:
		if l.quiet, l.silent = -NewcomerTicks, false; l.leftSilent {
			l.redial()
		}
	default:
		l.leftSilent = l.quiet >= l.mesh.silentTicks/2
	}
	l.neighbour = neighbour
}

func (l *link) redial() {
	if hangUp := l.hangUp.Load(); hangUp != nil {
		(*hangUp)()
	}
}

func (l *link) run(ctx context.Context) {
	defer l.sender.Close()
	patience := minDial
	for pause := time.Duration(0); ; pause = min(max(2*pause, minRedial), maxRedial) {
		began := time.Now()
		attempt, hangUp := context.WithCancel(ctx)
		l.hangUp.Store(&hangUp)
		conn, err := l.dial(attempt, patience)
		patience = nextPatience(patience, err)
		if refused := isRefusal(err); l.refused.Swap(refused) != refused {
			l.mesh.CutChanged()
		}
		if err == nil {
			err = l.stream(attempt, conn)
		}
		hangUp()
		l.mesh.Logger.Debug("link down", "peer", l.peer, "error", err)
		l.sender.Discard()
		l.lost.Store(true)
		if time.Since(began) > maxRedial {
			pause = 0
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

// nextPatience gives a dial longer after one that connected, and then ran out of time. That peer is
// busy, and each new handshake adds to its load. One that did not connect may be waiting for TCP's back-off.
func nextPatience(last time.Duration, err error) time.Duration {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" || !errors.Is(err, context.DeadlineExceeded) {
		return minDial
	}
	return min(2*last, maxDial)
}

func isRefusal(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || transport.StatusOf(err) == http.StatusGone
}

func (l *link) dial(ctx context.Context, patience time.Duration) (net.Conn, error) {
	m := l.mesh.Map()
	if m == nil || m.Nodes[l.peer.Node].Address == "" {
		return nil, errors.New("the peer is not on the map")
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	query := url.Values{"node": {string(l.mesh.Self.Node)}, "run": {formatRun(l.mesh.Self.Run)}, "to": {formatRun(l.peer.Run)}}
	header := http.Header{transport.ClusterHeader: {string(m.Cluster)}}
	return l.mesh.Network.Dial(ctx, m.Nodes[l.peer.Node].Address, Path+"?"+query.Encode(), header)
}

func formatRun(run cluster.RunID) string { return strconv.FormatUint(uint64(run), 10) }

func (l *link) stream(ctx context.Context, conn net.Conn) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	l.streaming.Store(true)
	defer l.streaming.Store(false)
	l.quality.setStream(conn)
	defer l.quality.setStream(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	// The peer writes nothing here, so a read returns only when the stream is dead.
	go func() {
		_, _ = conn.Read(make([]byte, 1))
		hangUp()
	}()
	if _, err := conn.Write(padding); err != nil {
		return err
	}
	if l.lost.Swap(false) {
		l.mesh.Reset(l.peer)
	}
	return l.sender.Run(countingWriter{conn, &l.mesh.writes}, ctx.Done())
}

type countingWriter struct {
	io.Writer
	writes *atomic.Uint64
}

func (w countingWriter) TryWrite(p []byte) int {
	n := transport.TryWrite(w.Writer, p)
	if n > 0 {
		w.writes.Add(1)
	}
	return n
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.writes.Add(1)
	return w.Writer.Write(p)
}
