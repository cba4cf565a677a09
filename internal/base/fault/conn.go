//go:build faults

package fault

import (
	"bytes"
	"io"
	"log"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A dialer introduces itself with greeting, a length byte and its address, so
// that one process's switches can govern both ends of a link. Neither HTTP nor
// TLS starts with this byte.
const greeting = 0

// sendBuffer stands for the kernel's: writes across a cut succeed until it is full.
const sendBuffer = 4 << 20

// Listener wraps a process's port.
func Listener(l net.Listener) net.Listener {
	if Current() == nil {
		return l
	}
	return listener{l}
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(raw, Clients, false), nil
}

// Dialed wraps a connection made to address.
func Dialed(raw net.Conn, address string) net.Conn {
	s := Current()
	if s == nil {
		return raw
	}
	// A failure here shows again at the caller's first use.
	_, _ = raw.Write(append([]byte{greeting, byte(len(s.Self))}, s.Self...))
	return newConn(raw, address, true)
}

var conns sync.Map // of every open *conn

func resetConns(peers Peers) {
	for key := range conns.Range {
		if c := key.(*conn); peers.Has(*c.peer.Load()) {
			if raw, err := c.Conn.(syscall.Conn).SyscallConn(); err == nil {
				_ = raw.Control(func(fd uintptr) {
					_ = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
				})
			}
			_ = c.Conn.Close()
		}
	}
}

// conn delays and holds back bytes, but never drops or reorders them.
type conn struct {
	net.Conn
	peer atomic.Pointer[string]

	reading sync.Mutex
	greeted bool
	unread  []byte // read from the socket, and not yet delivered
	// awaitsHealing says that a goroutine will tell the caller of TryRead of the cut's end.
	awaitsHealing atomic.Bool

	writing sync.Mutex

	mu                          sync.Mutex
	wake                        chan struct{} // closed at a change below; nil if nobody waits
	readDeadline, writeDeadline time.Time
	closed                      bool
	queue                       []packet // a pump runs while this is not empty
	queued                      int
	sendErr                     error
	loss                        float64
}

// NetConn returns the connection underneath.
func (c *conn) NetConn() net.Conn { return c.Conn }

type packet struct {
	due  time.Time
	data []byte
}

func newConn(raw net.Conn, peer string, greeted bool) *conn {
	c := &conn{Conn: raw, greeted: greeted}
	c.peer.Store(&peer)
	conns.Store(c, nil)
	c.applyLoss()
	return c
}

// applyLoss gives the socket the loss that the switches have for its peer.
func (c *conn) applyLoss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var share float64
	if s := Current(); s.LossPeers.Has(*c.peer.Load()) {
		share = s.Loss
	}
	if share == c.loss {
		return
	}
	c.loss = share
	if err := dropPackets(c.Conn, share); err != nil {
		log.Fatalf("drop packets: %v", err)
	}
}

func (c *conn) Read(p []byte) (n int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if !c.greeted {
		if err := c.readGreeting(); err != nil {
			return 0, err
		}
	}
	if len(c.unread) > 0 {
		n = copy(p, c.unread)
		c.unread = c.unread[n:]
	} else {
		n, err = c.Conn.Read(p)
	}
	passes := func(s *State) bool { return !s.CutIn.Has(*c.peer.Load()) }
	if err == nil && passes(Current()) {
		return n, nil
	}
	if waitErr := c.await(&c.readDeadline, passes); waitErr != nil {
		c.unread = append(bytes.Clone(p[:n]), c.unread...)
		return 0, waitErr
	}
	return n, err
}

// TryRead is Read for a socket that is polled. It takes nothing during a cut, and calls again afterwards.
func (c *conn) TryRead(p []byte, again func()) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	switch passes := func(s *State) bool { return !s.CutIn.Has(*c.peer.Load()) }; {
	case !passes(Current()):
		if !c.awaitsHealing.Swap(true) {
			go func() {
				if c.await(new(time.Time), passes) == nil {
					c.awaitsHealing.Store(false)
					again()
				}
			}()
		}
		return 0, nil
	case len(c.unread) > 0:
		n := copy(p, c.unread)
		c.unread = c.unread[n:]
		again()
		return n, nil
	}
	return c.Conn.(interface {
		TryRead([]byte, func()) (int, error)
	}).TryRead(p, again)
}

func (c *conn) readGreeting() error {
	b := make([]byte, 1, 256)
	if _, err := io.ReadFull(c.Conn, b); err != nil {
		return err
	}
	c.greeted = true
	if b[0] != greeting {
		c.unread = b
		return nil
	}
	if _, err := io.ReadFull(c.Conn, b); err != nil {
		return err
	}
	b = b[:b[0]]
	_, err := io.ReadFull(c.Conn, b)
	c.peer.Store(new(string(b)))
	c.applyLoss()
	return err
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	s := Current()
	if c.unhindered(s) {
		return c.Conn.Write(p)
	}
	err := c.await(&c.writeDeadline, func(*State) bool { return c.queued < sendBuffer })
	if err != nil {
		return 0, err
	}
	c.change(func() {
		if err = c.sendErr; err == nil {
			c.enqueueLocked(packet{time.Now().Add(s.DelayTo(*c.peer.Load())), bytes.Clone(p)})
		}
	})
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// TryWrite implements transport.TryWriter.
func (c *conn) TryWrite(p []byte) int {
	if w, ok := c.Conn.(interface{ TryWrite([]byte) int }); ok && c.unhindered(Current()) {
		return w.TryWrite(p)
	}
	return 0
}

func (c *conn) unhindered(s *State) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.queue) == 0 && s.DelayTo(*c.peer.Load()) == 0 && !s.CutOut.Has(*c.peer.Load())
}

func (c *conn) enqueueLocked(p packet) {
	c.queued += len(p.data)
	if c.queue = append(c.queue, p); len(c.queue) == 1 {
		// What a write has accepted is no longer subject to its deadline.
		_ = c.Conn.SetWriteDeadline(time.Time{})
		go c.pump(p)
	}
}

// pump sends the queue, of which next is the first packet.
func (c *conn) pump(next packet) {
	for more := true; more; {
		time.Sleep(time.Until(next.due))
		for s := Current(); s.CutOut.Has(*c.peer.Load()); s = Current() {
			<-s.Changed
		}
		_, err := c.Conn.Write(next.data)
		c.change(func() {
			c.queue[0] = packet{}
			c.queue, c.queued, c.sendErr = c.queue[1:], c.queued-len(next.data), err
			switch more = len(c.queue) > 0; {
			case more:
				next = c.queue[0]
			case c.closed:
				_ = c.Conn.Close()
			default:
				_ = c.Conn.SetWriteDeadline(c.writeDeadline)
			}
		})
	}
}

// Close is itself held back by a cut: the far end learns of it only afterwards.
func (c *conn) Close() (err error) {
	conns.Delete(c)
	c.change(func() {
		c.closed = true
		if len(c.queue) == 0 && !Current().CutOut.Has(*c.peer.Load()) {
			err = c.Conn.Close()
			return
		}
		c.enqueueLocked(packet{})
		_ = c.Conn.SetReadDeadline(time.Unix(1, 0))
	})
	return err
}

func (c *conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) (err error) {
	c.change(func() {
		if c.readDeadline = t; !c.closed {
			err = c.Conn.SetReadDeadline(t)
		}
	})
	return err
}

func (c *conn) SetWriteDeadline(t time.Time) (err error) {
	c.change(func() {
		if c.writeDeadline = t; len(c.queue) == 0 {
			err = c.Conn.SetWriteDeadline(t)
		}
	})
	return err
}

// change runs f under the lock, and wakes the callers of await.
func (c *conn) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	if c.wake != nil {
		close(c.wake)
		c.wake = nil
	}
}

// await blocks until ready, which runs under the lock, or until a close or the deadline.
func (c *conn) await(deadline *time.Time, ready func(*State) bool) error {
	for {
		s := Current()
		c.mu.Lock()
		if c.wake == nil {
			c.wake = make(chan struct{})
		}
		closed, ok, limit, wake := c.closed, ready(s), *deadline, c.wake
		c.mu.Unlock()
		var expired <-chan time.Time
		switch {
		case closed:
			return net.ErrClosed
		case ok:
			return nil
		case !limit.IsZero():
			expired = time.After(time.Until(limit))
		}
		select {
		case <-s.Changed:
		case <-wake:
		case <-expired:
			return os.ErrDeadlineExceeded
		}
	}
}
