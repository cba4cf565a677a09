package membership

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/membership/feed"
	"example.com/catena/internal/membership/group"
	"example.com/catena/internal/membership/plan"
)

// writeTimeout ends the stream of a node that has stopped reading.
const writeTimeout = 30 * time.Second

// stream leads to one node. It has no queue: it notes what the node was last
// sent, and its writer sends one update from there to the newest version. So a
// slow node holds one frame, which it shares with others that are equally far.
type stream struct {
	conn net.Conn
	// wake is for the writer of notices, refusals and pings, and stale for that of updates.
	// The latter leaves the slow track when moved is raised.
	wake, stale, moved wake.Flag
	// greeted is for the reader, once its hello has been taken.
	greeted wake.Flag

	// The courier's mutex guards these.
	parcel     parcel
	delivering bool

	// The service's mutex guards the rest.
	notice  *[]byte
	heardAt time.Time
	// node is empty until it has given its name.
	node cluster.NodeName
	// peer is zero outside a session.
	peer     cluster.Peer
	version  cluster.MapVersion
	audience bool
	// removals is the version of those that the node has stored.
	removals cluster.MapVersion
	// disk is the last state that the node has told of, and pingDue says that it has changed since the last ping.
	disk    cluster.DiskState
	pingDue bool
	echo    *feed.Echo
	echoed  bool
	refusal error
}

func newStream(conn net.Conn) *stream {
	return &stream{conn: conn, wake: wake.New(), stale: wake.New(), moved: wake.New(), greeted: wake.New()}
}

func (s *service) serveStream(w http.ResponseWriter, r *http.Request) {
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	c := newStream(conn)
	if !s.add(c) {
		return
	}
	defer s.arrive(c, nil)
	closed := make(chan struct{})
	defer close(closed)
	go s.write(c, closed)
	go s.sendUpdates(c, closed)
	for frames := transport.NewFrameReader(conn); ; {
		up, err := feed.Read[feed.Up](frames)
		if err != nil {
			s.logger.Debug("a node's stream ended", "from", conn.RemoteAddr(), "error", err)
			return
		}
		if up.Asked != 0 {
			s.answerEcho(c, &feed.Echo{Asked: up.Asked, Clock: fault.Wall(time.Now()).UnixMicro()})
		}
		if up.Hello != nil {
			s.knock(r.Context(), &up.Hello.Registration)
		}
		s.arrive(c, up)
	}
}

// answerEcho costs a ping of its own only the first time.
func (s *service) answerEcho(c *stream, echo *feed.Echo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ceiling := s.clocks.ceiling; ceiling != nil {
		echo.Most = &feed.Echo{Asked: echo.Asked, Clock: ceiling.At(time.Now()).UnixMicro(), Left: s.clocks.floor.At(time.Now()).UnixMicro()}
	}
	if c.echo = echo; !c.echoed {
		c.echoed, c.pingDue = true, true
		c.wake.Raise()
	}
}

func (s *service) add(c *stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.streams[c] = struct{}{}
	select {
	case <-s.stopped:
		return false
	default:
		return true
	}
}

func (s *service) removeLocked(now time.Duration, c *stream) {
	delete(s.streams, c)
	if c.inSession() {
		s.planner.Disconnected(now, c.peer)
		s.news.Raise()
		s.endSessionLocked(c, nil)
	}
}

func (c *stream) inSession() bool { return c.peer != cluster.Peer{} }

// endSessionLocked tells the node why, unless reason is nil.
func (s *service) endSessionLocked(c *stream, reason error) {
	if c.inSession() {
		delete(s.sessions, c.peer.Node)
	}
	c.peer, c.refusal = cluster.Peer{}, reason
	s.courier.cancel(c)
	c.wake.Raise()
}

func (s *service) receiveLocked(now time.Duration, c *stream, up *feed.Up) {
	if up.Hello != nil {
		s.endSessionLocked(c, nil)
		c.refusal = s.beginSessionLocked(now, c, up)
	}
	if !c.inSession() {
		return
	}
	if err := s.planner.Heartbeat(now, c.peer, up.Health); err != nil {
		s.endSessionLocked(c, err)
		return
	}
	c.removals = max(c.removals, up.Removals)
	if up.Disk != nil {
		s.planner.ReportDisk(now, c.peer, *up.Disk)
		if up.Disk.State != c.disk {
			c.disk, c.pingDue = up.Disk.State, true
			c.wake.Raise()
		}
	}
	if up.Calls != nil {
		s.planner.ReportCalls(now, c.peer, up.Calls)
	}
	for _, r := range up.Reports {
		s.planner.Report(now, c.peer, r)
	}
	if up.Audience && !c.audience {
		c.moved.Raise()
	}
	if c.audience = up.Audience; up.Hello != nil || s.planner.HasWork() {
		s.news.Raise()
	}
}

func (s *service) beginSessionLocked(now time.Duration, c *stream, up *feed.Up) error {
	h := up.Hello
	peer := h.Registration.Peer
	switch {
	case s.term == 0 || h.Term != s.term:
		return group.ErrNotLeader
	case peer.Node == "" || peer.Run == 0:
		return errors.New("a node needs a name and a run ID")
	}
	if err := s.planner.Register(now, h.Registration); err != nil {
		return err
	}
	// What is still under way on the older stream must not overwrite newer reports.
	if older := s.sessions[peer.Node]; older != nil {
		s.endSessionLocked(older, fmt.Errorf("node %s has registered again, from %s", peer.Node, h.Registration.Address))
	}
	s.sessions[peer.Node] = c
	c.peer, c.version = peer, h.Registration.Since
	s.welcomeLocked(c, up.Reports)
	c.stale.Raise()
	return nil
}

func (s *service) write(c *stream, closed <-chan struct{}) {
	defer c.conn.Close()
	ping := time.NewTimer(0)
	defer ping.Stop()
	for {
		frame := s.nextFrame(c)
		if frame == nil {
			select {
			case <-closed:
				return
			case <-c.wake:
				continue
			case <-ping.C:
				ping.Reset(feed.PingEvery)
				frame = s.ping(c)
			}
		}
		if c.send(frame) != nil {
			return
		}
	}
}

func (s *service) ping(c *stream) []byte {
	s.mu.Lock()
	down := s.pingLocked(c)
	s.mu.Unlock()
	return feed.Encode(down)
}

func (s *service) pingLocked(c *stream) *feed.Down {
	c.pingDue = false
	now := fault.Wall(time.Now())
	down := &feed.Down{Clock: now.UnixMilli(), Echo: c.echo, Heartbeat: s.heartbeatLocked()}
	if c.echo != nil {
		if most, floor := c.echo.Most, s.clocks.floor; most != nil && floor != nil {
			most.Left = floor.At(time.Now()).UnixMicro()
		}
		down.Echo.Left, c.echo = now.UnixMicro(), nil
	}
	if s.planner != nil {
		down.Silence = s.planner.ReportAfter()
		down.Irreplaceable = c.inSession() && s.planner.Status.Irreplaceable(c.peer.Node)
		down.Unheard = !c.inSession() || !s.planner.Hears(c.peer.Node)
	}
	return down
}

// heartbeatLocked returns the interval to tell the nodes, or zero unless this member leads. It counts
// sessions too: at a first start, quick heartbeats would hold up the change that records their nodes.
func (s *service) heartbeatLocked() time.Duration {
	if s.term == 0 {
		return 0
	}
	return s.options.Planning().HeartbeatEvery(max(s.state.NodeCount(), len(s.sessions)))
}

// send may be called from several goroutines, since each frame is one write.
func (c *stream) send(frame []byte) error {
	if err := c.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := c.conn.Write(frame)
	return err
}

// nextFrame returns nil if there is nothing to say. It encodes outside the mutex.
func (s *service) nextFrame(c *stream) []byte {
	s.mu.Lock()
	encode := s.nextFrameLocked(c)
	s.mu.Unlock()
	if encode == nil {
		return nil
	}
	return encode()
}

func (s *service) nextFrameLocked(c *stream) func() []byte {
	switch {
	case c.notice != s.notice:
		notice := s.notice
		// A node heeds a clock only after a notice, and until then its entries have no time.
		c.notice, c.pingDue = notice, true
		return func() []byte { return *notice }
	case c.refusal != nil:
		down := &feed.Down{Refusal: c.refusal.Error(), NotLeader: errors.Is(c.refusal, group.ErrNotLeader), Removed: errors.Is(c.refusal, plan.ErrRemoved)}
		if fork, ok := errors.AsType[plan.Fork](c.refusal); ok {
			down.Close = fork.Shards
		}
		c.refusal = nil
		return func() []byte { return feed.Encode(down) }
	case c.pingDue:
		down := s.pingLocked(c)
		return func() []byte { return feed.Encode(down) }
	}
	return nil
}
