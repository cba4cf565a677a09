package mesh

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

type testNode struct {
	*Mesh
	stop       func()
	delivered  chan string
	cutChanged chan struct{}
	reset      chan struct{}
	port       *port
}

func startRounds(t *testing.T) *rounds.Pool {
	pool, err := rounds.Start(2)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pool.Close)
	return pool
}

// pair starts two meshes that are each other's neighbours.
func pair(t *testing.T) (a, b *testNode) {
	m := &cluster.Map{Nodes: map[cluster.NodeName]cluster.Node{}}
	start := func(self cluster.Peer) *testNode {
		network := new(transport.Network)
		l, err := network.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		m.Nodes[self.Node] = cluster.Node{Address: l.Addr().String()}
		ctx, cancel := context.WithCancel(t.Context())
		n := &testNode{delivered: make(chan string, 10), cutChanged: make(chan struct{}, 100), reset: make(chan struct{}, 100)}
		n.Mesh = New(ctx, Options{
			Network: network, Self: self, Map: func() *cluster.Map { return m }, QueueLimit: 1 << 20,
			Rounds: startRounds(t),
			Deliver: func(from cluster.Peer, _ cluster.ShardID, message []byte, _ *buffer.Buffer) {
				n.delivered <- from.String() + string(message)
			},
			Reset:      func(cluster.Peer) { n.reset <- struct{}{} },
			CutChanged: func() { n.cutChanged <- struct{}{} },
			Logger:     slog.New(slog.DiscardHandler),
		})
		server := network.Server(http.Handler(n.Mesh))
		n.port = &port{Listener: l}
		go func() { _ = server.Serve(n.port) }()
		n.stop = func() { _ = server.Close(); cancel() }
		t.Cleanup(n.stop)
		return n
	}
	a, b = start(cluster.Peer{Node: "a", Run: 1}), start(cluster.Peer{Node: "b", Run: 2})
	a.SetNeighbours(map[cluster.Peer]bool{b.Self: true})
	b.SetNeighbours(map[cluster.Peer]bool{a.Self: true})
	// A stream would count as a sign of life if it opened among a test's ticks.
	say(a, b, "hello")
	say(b, a, "hello")
	return a, b
}

func say(from, to *testNode, text string) string {
	from.Send(to.Self, 7, func(b []byte) []byte { return append(b, text...) })
	return <-to.delivered
}

func TestSilentNeighbourIsCutUntilHeard(t *testing.T) {
	a, b := pair(t)
	for range NewcomerTicks + SilentTicks {
		if len(a.Cut()) > 0 {
			t.Fatal("cut too early")
		}
		a.Tick()
	}
	if !slices.Equal(a.Cut(), []cluster.Peer{b.Self}) {
		t.Fatalf("cut %v, want b", a.Cut())
	}
	if got := say(b, a, " hello"); got != "b/2 hello" {
		t.Fatalf("delivered %q", got)
	}
	if a.Tick(); len(a.Cut()) > 0 {
		t.Fatal("b is still cut after it was heard")
	}
}

func TestDeadNeighbourIsCutWithoutTicks(t *testing.T) {
	a, b := pair(t)
	say(a, b, "hello")
	b.stop()
	for len(a.Cut()) == 0 {
		<-a.cutChanged
	}
}

func TestEndedRunIsCut(t *testing.T) {
	a, b := pair(t)
	old := cluster.Peer{Node: b.Self.Node, Run: 99}
	a.SetNeighbours(map[cluster.Peer]bool{old: true, b.Self: true})
	<-a.cutChanged
	if !slices.Equal(a.Cut(), []cluster.Peer{old}) {
		t.Fatalf("cut %v, want only the old run", a.Cut())
	}
}

func TestNeighbourThatReturnsAfterSilenceGetsANewStream(t *testing.T) {
	a, b := pair(t)
	for range NewcomerTicks + SilentTicks {
		a.Tick()
	}
	a.SetNeighbours(nil)
	a.SetNeighbours(map[cluster.Peer]bool{b.Self: true})
	<-a.reset
	if got := say(a, b, " again"); got != "a/1 again" {
		t.Fatalf("delivered %q", got)
	}
}

func TestANewNeighbourKeepsALinkThatWasAboutToClose(t *testing.T) {
	m := New(t.Context(), Options{Rounds: startRounds(t), Map: func() *cluster.Map { return nil }, Reset: func(cluster.Peer) {}, Logger: slog.New(slog.DiscardHandler)})
	peer := cluster.Peer{Node: "b", Run: 2}
	for range 20000 {
		m.SetNeighbours(nil)
		m.link(peer).unused = unusedTicks
		var both sync.WaitGroup
		both.Go(m.Tick)
		both.Go(func() { m.SetNeighbours(map[cluster.Peer]bool{peer: true}) })
		if both.Wait(); !m.link(peer).neighbour {
			t.Fatal("the neighbour is neither watched nor sent signs of life")
		}
	}
}

func TestAMessageForLaterGoesWithTheNextOrAtATick(t *testing.T) {
	a, b := pair(t)
	later := func(text string) {
		a.SendLater(b.Self, 7, func(b []byte) []byte { return append(b, text...) })
	}
	from := a.Self.String()
	say(a, b, "connected")
	later("first")
	if got := say(a, b, "second") + <-b.delivered; got != from+"first"+from+"second" {
		t.Errorf("got %q", got)
	}
	later("third")
	if a.Tick(); <-b.delivered != from+"third" {
		t.Error("the tick did not bring the message")
	}
}

// beats ticks a mesh with that many neighbours, which have no streams, and returns what each was promised in each tick.
func beats(t *testing.T, neighbours, ticks int, busy func(neighbour, tick int) bool) [][]int {
	m := New(t.Context(), Options{QueueLimit: 1 << 20, Reset: func(cluster.Peer) {}, CutChanged: func() {}})
	links, peers := map[cluster.Peer]*link{}, map[cluster.Peer]bool{}
	peer := func(i int) cluster.Peer { return cluster.Peer{Node: cluster.NodeName(fmt.Sprint(i))} }
	for i := range neighbours {
		links[peer(i)] = &link{mesh: m, peer: peer(i), sender: transport.NewSender(m.QueueLimit), excuses: true}
		peers[peer(i)] = true
	}
	m.links.Store(&links)
	m.SetNeighbours(peers)
	promises := make([][]int, ticks)
	for tick := range ticks {
		promises[tick] = make([]int, neighbours)
		for i := range neighbours {
			links[peer(i)].sender.Discard()
			links[peer(i)].sent.Store(busy(i, tick))
		}
		m.Tick()
		for i := range neighbours {
			if l := links[peer(i)]; l.sender.Backlog() > 0 {
				promises[tick][i] = l.resting + 1
			}
		}
	}
	return promises
}

func TestEveryPromiseIsKeptAndSomeNeighbourExpectsAByteInEachTick(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for neighbours := 1; neighbours <= 9; neighbours++ {
		for _, load := range []float64{0, 0.1, 0.5, 1} {
			const ticks = 420 // a whole number of rounds
			busy := map[[2]int]bool{}
			promises := beats(t, neighbours, ticks, func(i, tick int) bool {
				busy[[2]int{i, tick}] = random.Float64() < load
				return busy[[2]int{i, tick}]
			})
			due, sent := make([]int, neighbours), 0
			for tick := range ticks {
				if slices.Min(due) > tick {
					t.Fatalf("%d neighbours, load %v: none expects a byte in tick %d", neighbours, load, tick)
				}
				for i, next := range promises[tick] {
					if next > 0 {
						due[i] = tick + next
						sent++
					} else if due[i] <= tick && !busy[[2]int{i, tick}] {
						t.Fatalf("%d neighbours, load %v: neighbour %d was owed a byte in tick %d", neighbours, load, i, tick)
					}
				}
			}
			if most := neighbours * (1 + ticks/min(neighbours, longestRound)); load == 0 && sent > most || load == 1 && sent > 0 {
				t.Errorf("%d neighbours, load %v: %d beats", neighbours, load, sent)
			}
		}
	}
}

// TCP takes longer than the limit on silence to resend a lone packet, unless another follows it.
func TestOneLostBeatIsNoCut(t *testing.T) {
	const neighbours, ticks = 9, 40
	promises := beats(t, neighbours, ticks, func(int, int) bool { return false })
	for i := range neighbours {
		for lost := range ticks {
			far := &link{sender: transport.NewSender(1)}
			for tick := range ticks {
				if next := promises[tick][i]; next > 0 && tick != lost {
					far.heard.Store(true)
					far.promised.Store(uint32(next))
				}
				if far.tick(); far.quiet >= SilentTicks {
					t.Fatalf("neighbour %d lost the beat of tick %d, and saw a cut in tick %d", i, lost, tick)
				}
			}
		}
	}
}

func TestAPromiseDelaysTheCutByItsLengthAndNoMore(t *testing.T) {
	for promised, excused := range map[cluster.ShardID]int{0: 0, 1: 0, 3: 2, 1000: longestRound - 1} {
		a, b := pair(t)
		for range NewcomerTicks {
			a.Tick()
		}
		b.Send(a.Self, promised, func(b []byte) []byte { return b })
		say(b, a, "after the beat")
		ticks := 0
		for a.Tick(); len(a.Cut()) == 0; a.Tick() {
			ticks++
		}
		if want := excused + SilentTicks; ticks != want {
			t.Errorf("after a promise of %d, the cut came in tick %d, not %d", promised, ticks, want)
		}
	}
}

func TestOnlyAPeerThatAnswersSlowlyGetsLongerToFinishADial(t *testing.T) {
	slow := fmt.Errorf("TLS with b: %w", context.DeadlineExceeded)
	patience := minDial
	for range 10 {
		patience = nextPatience(patience, slow)
	}
	if patience != maxDial {
		t.Errorf("after ten slow handshakes a dial gets %v", patience)
	}
	for _, err := range []error{nil, io.EOF, &net.OpError{Op: "dial", Err: context.DeadlineExceeded}} {
		if got := nextPatience(patience, err); got != minDial {
			t.Errorf("after %v a dial gets %v", err, got)
		}
	}
}
