package mesh

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// port numbers its connections from one, and loses all that comes on those up to dead.
type port struct {
	net.Listener
	accepted, dead atomic.Int64
	// narrow loses a connection from its first large packet on, as a path with too small an MTU does.
	narrow atomic.Bool
}

func (p *port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return &lossy{Conn: conn, port: p, number: p.accepted.Add(1)}, err
}

type lossy struct {
	net.Conn
	port   *port
	number int64
	choked bool
}

func (c *lossy) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		if c.choked = c.choked || n > 1448 && c.port.narrow.Load(); err != nil || !c.choked && c.number > c.port.dead.Load() {
			return n, err
		}
	}
}

// tickUntil ticks both nodes, far more quickly than a server does.
func tickUntil(t *testing.T, a, b *testNode, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never: %s", what)
		}
		for _, n := range [...]*testNode{a, b} {
			n.Tick()
			for len(n.reset)+len(n.cutChanged) > 0 {
				select {
				case <-n.reset:
				case <-n.cutChanged:
				}
			}
		}
	}
}

func TestTheSenderOfADeadStreamDialsAgain(t *testing.T) {
	a, b := pair(t)
	say(a, b, "hello")
	say(b, a, "hello")
	// So b keeps its own stream, and a never misses it.
	b.SetNeighbours(nil)
	streams := b.port.accepted.Load()
	b.port.dead.Store(streams)
	tickUntil(t, a, b, "a dials again", func() bool {
		b.Watch(a.Self)
		b.Send(a.Self, 1, func(beat []byte) []byte { return beat })
		return b.port.accepted.Load() > streams
	})
}

func TestACheckPassesOnlyWhileBothDirectionsWork(t *testing.T) {
	for _, dead := range []string{"the way there", "the way back"} {
		a, b := pair(t)
		a.SetNeighbours(nil)
		b.SetNeighbours(nil)
		peers, port := []cluster.Peer{b.Self}, b.port
		if dead == "the way back" {
			port = a.port
		}
		reached := func() bool {
			a.Check(peers)
			return slices.Equal(a.Reached(), peers)
		}
		tickUntil(t, a, b, "the check passes", reached)
		port.dead.Store(1 << 30)
		tickUntil(t, a, b, "the check fails without "+dead, func() bool { return !reached() })
		port.dead.Store(port.accepted.Load())
		tickUntil(t, a, b, "the check passes on new streams", reached)
		tickUntil(t, a, b, "the check runs out", func() bool { return len(a.Reached()) == 0 })
		if len(a.Cut())+len(b.Reached()) > 0 {
			t.Errorf("a reports %v as cut, and b %v as reached", a.Cut(), b.Reached())
		}
	}
}

func TestACheckFailsOnAPathThatDropsLargePackets(t *testing.T) {
	a, b := pair(t)
	a.SetNeighbours(nil)
	b.SetNeighbours(nil)
	reached := func() bool {
		a.Check([]cluster.Peer{b.Self})
		return len(a.Reached()) > 0
	}
	tickUntil(t, a, b, "the check passes", reached)
	b.port.narrow.Store(true)
	b.port.dead.Store(b.port.accepted.Load())
	tickUntil(t, a, b, "the stream is dead", func() bool { return !reached() })
	streams := b.port.accepted.Load()
	tickUntil(t, a, b, "several new streams have been tried", func() bool {
		if reached() {
			t.Fatal("the check passes, although no large message would arrive")
		}
		return b.port.accepted.Load() >= streams+3
	})
	b.port.narrow.Store(false)
	tickUntil(t, a, b, "the check passes on the mended path", reached)
}

func TestADeadLinkOutsideAllChainsIsDoubtedAndMadeAnew(t *testing.T) {
	for name, bothWays := range map[string]bool{"one way": false, "both ways": true} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t)
			say(a, b, "hello")
			say(b, a, "hello")
			a.SetNeighbours(nil)
			b.SetNeighbours(nil)
			streams := b.port.accepted.Load()
			if b.port.dead.Store(streams); bothWays {
				a.port.dead.Store(a.port.accepted.Load())
			}
			doubted := func() bool {
				a.Send(b.Self, 0, func(empty []byte) []byte { return empty })
				b.Send(a.Self, 0, func(empty []byte) []byte { return empty })
				return a.Doubts(b.Self)
			}
			tickUntil(t, a, b, "a doubts the link", doubted)
			tickUntil(t, a, b, "a new stream works", func() bool { return !doubted() && b.port.accepted.Load() > streams })
		})
	}
}
