package datagram

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	patience = time.Minute
	// smallRoom is what a socket can have where net.core.rmem_max is 212,992.
	smallRoom = 2 * 212_992
)

// A crowded machine is not to end a stream.
func init() { longestRepair = time.Hour }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// side is an owner for either end. It counts the frames that come, by the number with which each starts.
type side struct {
	conn   net.Conn
	sender *transport.Sender
	// then, if set, gets each frame.
	then    func(body []byte)
	refuses atomic.Bool

	mu       sync.Mutex
	arrivals map[uint64]int
	// bySession counts the frames that Receive has had.
	bySession int
	failure   error
}

func newSide(conn net.Conn) *side {
	return &side{conn: conn, sender: transport.NewSender(1 << 30), arrivals: map[uint64]int{}}
}

// run returns when the stream has ended.
func (s *side) run(control func([]byte), call func()) {
	stop := make(chan struct{})
	defer close(stop)
	go func() { _ = s.sender.Run(s.conn, stop) }()
	for frames := transport.NewFrameReader(s.conn); ; {
		shard, body, err := frames.Next()
		switch {
		case err != nil:
			return
		case shard == ControlShard:
			control(body)
		default:
			call()
			s.note(body, 0)
		}
	}
}

func (s *side) note(body []byte, bySession int) {
	number := binary.LittleEndian.Uint64(body)
	s.mu.Lock()
	if s.bySession += bySession; bytes.Equal(body, bodyOf(number, len(body))) {
		s.arrivals[number]++
	} else {
		s.failure = transport.ErrDamaged
	}
	s.mu.Unlock()
	if s.then != nil {
		s.then(body)
	}
}

func (s *side) Receive(frames []byte, _ time.Time) {
	for _, body := range transport.Frames(frames) {
		s.note(body, 1)
	}
}

func (s *side) write(shard cluster.ShardID, body []byte) {
	s.sender.Send(shard, func(b []byte) []byte { return append(b, body...) })
}

func (s *side) SendControl(body []byte) { s.write(ControlShard, body) }
func (s *side) Admits() bool            { return !s.refuses.Load() }
func (s *side) Prefetch()               {}
func (s *side) PrefetchMore()           {}

func (s *side) Fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure = err
}

func (s *side) count(number uint64) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.arrivals[number]
}

// expectOnce is for the numbers below n.
func (s *side) expectOnce(t *testing.T, n uint64) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	check(t, s.failure)
	for number := range n {
		if s.arrivals[number] != 1 {
			t.Fatalf("frame %d came %d times", number, s.arrivals[number])
		}
	}
}

func bodyOf(number uint64, size int) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, number), bytes.Repeat([]byte{byte(number) | 1}, size-8)...)
}

type served struct {
	*side
	session *Served
}

func (s served) answer(body []byte) {
	if !s.session.Send(1, body) {
		s.write(1, body)
	}
}

// node answers each frame with itself, unless take is set.
type node struct {
	hub      *Hub
	memory   *ledger.Ledger
	address  netip.AddrPort
	network  *transport.Network
	accepted chan served
	take     func(s served, body []byte)
}

func secured(t *testing.T) *transport.Network {
	local := certs.Local(t.TempDir())
	check(t, local.Make())
	return local.Network(transport.Node)
}

func startNode(t *testing.T, network *transport.Network, at string) *node {
	pool, err := rounds.Start(2)
	check(t, err)
	t.Cleanup(pool.Close)
	n := &node{network: network, memory: ledger.New(1 << 20), accepted: make(chan served, 1), take: served.answer}
	var port net.Listener
	// Another program may have the UDP port of a free one of TCP.
	await(t, "a port is free", func() bool {
		if port, err = network.Listen(at); err != nil {
			t.Skipf("this machine has no such address: %v", err)
		}
		if n.hub, err = listen(addressOf(port.Addr()), pool, 4, &n.memory.Reads, smallRoom); err != nil {
			_ = port.Close()
		}
		return err == nil
	})
	t.Cleanup(n.hub.Close)
	n.address = addressOf(port.Addr())
	server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session := n.hub.Grant(w, r)
		defer session.Close()
		conn, err := transport.Accept(w, r)
		if err != nil {
			return
		}
		defer conn.Close()
		s, take := served{newSide(conn), session}, n.take
		s.then = func(body []byte) { take(s, body) }
		session.Start(conn, s.side)
		n.accepted <- s
		s.run(session.Control, session.AnswerOnStream)
	}))
	go func() { _ = server.Serve(port) }()
	t.Cleanup(func() { _ = server.Close() })
	return n
}

type client struct {
	*side
	session *Session
	far     served
	next    uint64
}

func (n *node) connect(t *testing.T, at netip.AddrPort) *client {
	header, socket := http.Header{}, NewSocket()
	t.Cleanup(socket.Close)
	Offer(header)
	conn, err := n.network.Dial(t.Context(), at.String(), "/", header)
	check(t, err)
	c := &client{side: newSide(conn), far: <-n.accepted}
	if c.session = socket.Join(conn, c.side); c.session == nil {
		t.Fatal("there is no session")
	}
	go c.run(c.session.Control, func() {})
	t.Cleanup(func() {
		_ = conn.Close()
		c.session.Close()
	})
	return c
}

// usable stands for a client that has calls, without which a session stops probing.
func (c *client) usable() bool {
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	c.session.wantLocked()
	return c.session.usable
}

// awaitProof returns when both ends use the path.
func (c *client) awaitProof(t *testing.T) {
	t.Helper()
	await(t, "the path is proved", func() bool {
		s := c.far.session
		s.mu.Lock()
		defer s.mu.Unlock()
		return c.usable() && s.proved != address{} && s.proved == s.rare.candidate
	})
}

// send reports whether the session has taken the frame.
func (c *client) send(size int) bool {
	body := bodyOf(c.next, size)
	if c.next++; c.session.Send(transport.AppendFrame(nil, 1, body)) {
		return true
	}
	c.write(1, body)
	return false
}

// awaitAnswers makes checks meanwhile, if asked to.
func (c *client) awaitAnswers(t *testing.T, checks bool) {
	t.Helper()
	await(t, "all answers have come", func() bool {
		c.mu.Lock()
		done := len(c.arrivals) == int(c.next)
		c.mu.Unlock()
		if !done && checks {
			c.session.Check(0)
		}
		return done && !c.session.Checking()
	})
}

// checkOnce returns when a check has had its report, unless nothing can be lost.
func (c *client) checkOnce(t *testing.T) {
	t.Helper()
	checks, s := &c.far.session.out.hub.Counts.Checks, c.session
	before := checks.Load()
	await(t, "a check has been answered", func() bool {
		s.mu.Lock()
		checking, done := s.checking, checks.Load() > before || !s.unchecked
		s.mu.Unlock()
		if !checking && !done {
			s.Check(0)
		}
		return !checking && done
	})
}

func (c *client) expectAllOnce(t *testing.T) {
	t.Helper()
	c.expectOnce(t, c.next)
	c.far.expectOnce(t, c.next)
}

// middle is a NAT before a node, for one client. It passes TCP untouched.
type middle struct {
	address netip.AddrPort
	node    netip.AddrPort
	front   *net.UDPConn

	mu sync.Mutex
	// mangle returns what is passed on for a datagram.
	mangle func(toNode bool, datagram []byte) [][]byte
	back   *net.UDPConn
	client netip.AddrPort
}

func untouched(_ bool, datagram []byte) [][]byte { return [][]byte{datagram} }

func listenUDP(t *testing.T, ip string) *net.UDPConn {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)})
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func startMiddle(t *testing.T, node netip.AddrPort, mangle func(bool, []byte) [][]byte) *middle {
	m := &middle{node: node, mangle: mangle}
	var port net.Listener
	await(t, "a port is free", func() bool {
		var err error
		m.front = listenUDP(t, "127.0.0.1")
		port, err = net.Listen("tcp", m.front.LocalAddr().String())
		return err == nil
	})
	t.Cleanup(func() { _ = port.Close() })
	m.address = addressOf(port.Addr())
	go func() {
		near, err := port.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		if far, err := net.Dial("tcp", node.String()); err == nil {
			context.AfterFunc(t.Context(), func() { _ = far.Close() })
			go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			_, _ = io.Copy(near, far)
		}
	}()
	m.rebind(t, "127.0.0.1")
	go m.pass(m.front, true)
	return m
}

// rebind gives the client another outer address.
func (m *middle) rebind(t *testing.T, ip string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.back != nil {
		_ = m.back.Close()
	}
	m.back = listenUDP(t, ip)
	go m.pass(m.back, false)
}

func (m *middle) set(mangle func(bool, []byte) [][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mangle = mangle
}

func (m *middle) pass(in *net.UDPConn, toNode bool) {
	for b := make([]byte, 2048); ; {
		n, from, err := in.ReadFromUDPAddrPort(b)
		if err != nil {
			return
		}
		m.mu.Lock()
		out, to := m.front, m.client
		if toNode {
			m.client, out, to = from, m.back, m.node
		}
		for _, datagram := range m.mangle(toNode, bytes.Clone(b[:n])) {
			_, _ = out.WriteToUDPAddrPort(datagram, to)
		}
		m.mu.Unlock()
	}
}
