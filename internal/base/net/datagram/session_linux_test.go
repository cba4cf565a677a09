package datagram

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/catena/internal/base/net/transport"
)

const largestBody = MaxFrames - 8

func plainNode(t *testing.T) *node { return startNode(t, new(transport.Network), "127.0.0.1:0") }

// behindMiddle returns a client whose path has been proved.
func behindMiddle(t *testing.T, n *node) (*client, *middle) {
	m := startMiddle(t, n.address, untouched)
	c := n.connect(t, m.address)
	c.awaitProof(t)
	return c, m
}

func TestALoneCallIsOneDatagramEachWay(t *testing.T) {
	for name, at := range map[string]struct {
		network      *transport.Network
		listen, dial string
	}{
		"TLS": {secured(t), "127.0.0.1:0", "127.0.0.1"}, "no TLS": {new(transport.Network), "127.0.0.1:0", "127.0.0.1"},
		"IPv6":                {new(transport.Network), "[::1]:0", "::1"},
		"all addresses":       {&transport.Network{Insecure: true}, ":0", "127.0.0.3"},
		"all addresses, IPv6": {&transport.Network{Insecure: true}, "[::]:0", "::1"},
	} {
		t.Run(name, func(t *testing.T) {
			if at.dial == "::1" {
				startNode(t, at.network, "[::1]:0")
			}
			n := startNode(t, at.network, at.listen)
			c := n.connect(t, netip.AddrPortFrom(netip.MustParseAddr(at.dial), n.address.Port()))
			c.awaitProof(t)
			const calls = 3 * mostKept
			for i := range calls {
				if !c.send(8 + i*(largestBody-8)/(calls-1)) {
					t.Fatalf("call %d took the stream", i)
				}
				c.awaitAnswers(t, false)
			}
			c.expectAllOnce(t)
			if counts := &n.hub.Counts; c.bySession != calls || counts.Checks.Load() > 0 || counts.Proved.Load() != 1 {
				t.Errorf("%d of %d answers came by datagram, after %d checks", c.bySession, calls, counts.Checks.Load())
			}
			if c.send(largestBody + 1) {
				t.Error("the session took a frame that is too large")
			}
		})
	}
}

func TestANodeOnAllAddressesAnswersFromTheOneThatWasCalled(t *testing.T) {
	n := startNode(t, &transport.Network{Insecure: true}, ":0")
	called := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.3"), n.address.Port())
	m := startMiddle(t, called, func(bool, []byte) [][]byte { return nil })
	probes, socket := make(chan []byte, 100), listenUDP(t, "127.0.0.1")
	m.set(func(_ bool, datagram []byte) [][]byte { probes <- datagram; return nil })
	n.connect(t, m.address)
	_, err := socket.WriteToUDPAddrPort(<-probes, called)
	check(t, err)
	check(t, socket.SetReadDeadline(time.Now().Add(patience)))
	if _, from, err := socket.ReadFromUDPAddrPort(make([]byte, maxDatagram)); err != nil || from != called {
		t.Errorf("the echo came from %v, not %v: %v", from, called, err)
	}
}

func TestEachFrameArrivesOnceWhateverBefallsDatagrams(t *testing.T) {
	n := startNode(t, secured(t), "127.0.0.1:0")
	for seed := range uint64(12) {
		c, m := behindMiddle(t, n)
		random, odds := rand.New(rand.NewPCG(seed, 1)), []int{8, 40, 200}[seed%3]
		var earlier [2][][]byte
		m.set(func(toNode bool, datagram []byte) [][]byte {
			same, opposite := &earlier[0], earlier[1]
			if toNode {
				same, opposite = &earlier[1], earlier[0]
			}
			*same = append(*same, bytes.Clone(datagram))
			switch random.IntN(odds) {
			case 0: // lost, or late if it is replayed
				return nil
			case 1:
				return [][]byte{datagram, datagram}
			case 2:
				return [][]byte{datagram[:random.IntN(len(datagram))]}
			case 3:
				datagram[random.IntN(len(datagram))] ^= 1 << random.IntN(8)
			case 4:
				return [][]byte{datagram, (*same)[max(len(*same)-1-random.IntN(8), 0)], (*same)[random.IntN(len(*same))]}
			case 5:
				return [][]byte{append(bytes.Clone(datagram), make([]byte, 1+random.IntN(200))...)}
			case 6:
				if len(opposite) > 0 {
					reflected := append(bytes.Clone(datagram[:idSize]), opposite[len(opposite)-1][idSize:]...)
					return [][]byte{reflected, datagram}
				}
			}
			return [][]byte{datagram}
		})
		sizes := rand.New(rand.NewPCG(seed, 2))
		for range 60 {
			for range 1 + sizes.IntN(1<<sizes.IntN(8)) {
				c.send(8 + sizes.IntN(1<<sizes.IntN(12)))
			}
			c.awaitAnswers(t, true)
			// The path is to stay in use.
			c.session.mu.Lock()
			c.session.trouble = 0
			c.session.mu.Unlock()
		}
		c.expectAllOnce(t)
	}
	if counts := &n.hub.Counts; counts.Repaired.Load() == 0 || counts.Refused.Load() == 0 {
		t.Errorf("%d were repaired and %d refused", counts.Repaired.Load(), counts.Refused.Load())
	}
}

func TestAPathThatFailsIsLeftAndTriedAgain(t *testing.T) {
	for name, drops := range map[string]func(toNode bool, datagram []byte) bool{
		"to the node":   func(toNode bool, _ []byte) bool { return toNode },
		"from the node": func(toNode bool, _ []byte) bool { return !toNode },
		"large ones":    func(_ bool, datagram []byte) bool { return len(datagram) > 576 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var dropped atomic.Int32
			failing := func(toNode bool, datagram []byte) [][]byte {
				if drops(toNode, datagram) {
					dropped.Add(1)
					return nil
				}
				return [][]byte{datagram}
			}
			n := plainNode(t)
			m := startMiddle(t, n.address, failing)
			c := n.connect(t, m.address)
			if await(t, "it has probed twice", func() bool { return c.usable() || dropped.Load() >= 2 }); c.send(8) {
				t.Fatal("a call took a path that has never worked")
			}
			m.set(untouched)
			c.awaitProof(t)
			m.set(failing)
			for before := dropped.Load(); c.send(1000); {
				lost := int32(c.next) - 1
				await(t, "the call or its answer is lost", func() bool { return dropped.Load()-before >= lost })
				if c.awaitAnswers(t, true); lost > 1+mostTrouble/lossWeight {
					t.Fatalf("%d calls in a row were lost", lost)
				}
			}
			m.set(untouched)
			c.awaitProof(t)
			c.awaitAnswers(t, true)
			c.expectAllOnce(t)
		})
	}
}

func TestASlowCallMovesNothingToTheStream(t *testing.T) {
	n := plainNode(t)
	n.take = func(served, []byte) {}
	c, m := behindMiddle(t, n)
	c.send(100)
	await(t, "the call has come", func() bool { return c.far.count(0) == 1 })
	c.checkOnce(t)
	began := time.Now()
	for range 50 {
		c.session.Check(time.Hour)
		time.Sleep(time.Millisecond)
	}
	await(t, "the report has come", func() bool { return !c.session.Checking() })
	if checks := n.hub.Counts.Checks.Load(); checks > 2+uint64(time.Since(began)/longestCheck) {
		t.Errorf("there were %d checks", checks)
	}
	c.far.answer(bodyOf(0, 100))
	if c.awaitAnswers(t, false); c.bySession != 1 || n.hub.Counts.Repaired.Load() != 0 {
		t.Errorf("%d answers came by datagram, and %d datagrams were repaired", c.bySession, n.hub.Counts.Repaired.Load())
	}

	c.send(100)
	await(t, "the call has come", func() bool { return c.far.count(1) == 1 })
	c.checkOnce(t)
	m.set(func(bool, []byte) [][]byte { return nil })
	c.far.answer(bodyOf(1, 100))
	c.awaitAnswers(t, true)
	c.expectAllOnce(t)
}

func TestACallThatWaitsInTheNodesSocketIsNotLost(t *testing.T) {
	n := plainNode(t)
	n.take = func(served, []byte) {}
	c := n.connect(t, n.address)
	c.awaitProof(t)
	for _, u := range n.hub.sockets {
		u.open.Lock()
	}
	c.send(8)
	await(t, "the node has a check", func() bool {
		c.session.Check(0)
		return n.hub.Counts.Checks.Load() > 0
	})
	time.Sleep(20 * time.Millisecond)
	for _, u := range n.hub.sockets {
		u.open.Unlock()
	}
	if await(t, "the report has come", func() bool { return !c.session.Checking() }); c.session.CheckAfter() == troubledCheckAfter {
		t.Error("the call counts as lost")
	}
}

func TestChecksEndOnceAllTakesTheStream(t *testing.T) {
	n := plainNode(t)
	c := n.connect(t, n.address)
	c.awaitProof(t)
	c.send(8)
	c.awaitAnswers(t, false)
	c.send(largestBody + 1)
	c.awaitAnswers(t, false)
	c.checkOnce(t)
	if c.checkOnce(t); n.hub.Counts.Checks.Load() != 1 {
		t.Errorf("there were %d checks", n.hub.Counts.Checks.Load())
	}
}

func TestAnAddressGetsAnswersOnlyOnceItIsProved(t *testing.T) {
	n := plainNode(t)
	c, m := behindMiddle(t, n)
	var in, out atomic.Int64
	deaf := func(toNode bool, datagram []byte) [][]byte {
		if toNode {
			in.Add(int64(len(datagram)))
			return [][]byte{datagram}
		}
		out.Add(int64(len(datagram)))
		return nil
	}
	m.set(deaf)
	m.rebind(t, "127.0.0.1")
	for range 20 {
		c.send(8)
		c.awaitAnswers(t, false)
	}
	await(t, "it has had an echo", func() bool { return out.Load() > 0 })
	if c.far.session.Control(append([]byte{controlProof}, make([]byte, cookieSize)...)); c.usable() || c.bySession > 0 || out.Load() > in.Load() {
		t.Fatalf("%d bytes brought %d, and %d answers", in.Load(), out.Load(), c.bySession)
	}
	m.set(untouched)
	c.awaitProof(t)
	c.send(8)
	if c.awaitAnswers(t, false); c.bySession != 1 {
		t.Error("the new address is not used")
	}

	m.set(deaf)
	m.rebind(t, "127.0.0.9")
	before := out.Load()
	for c.send(8) {
		c.awaitAnswers(t, true)
	}
	refused := n.hub.Counts.Refused.Load()
	await(t, "a probe has been refused", func() bool { return n.hub.Counts.Refused.Load() > refused })
	if c.awaitAnswers(t, true); out.Load() != before {
		t.Error("the node sent to another IP address than its stream's")
	}
	c.expectAllOnce(t)
}

func TestJunkGetsNoAnswerAndHoldsUpNoCall(t *testing.T) {
	n := plainNode(t)
	c := n.connect(t, n.address)
	c.awaitProof(t)
	socket, random := listenUDP(t, "127.0.0.1"), rand.NewChaCha8([32]byte{})
	junk := func(start []byte) {
		b := make([]byte, rand.New(random).IntN(1500))
		_, _ = random.Read(b)
		_, err := socket.WriteToUDPAddrPort(append(start, b...), n.address)
		check(t, err)
	}
	for range 1000 {
		junk(nil)
	}
	c.send(8)
	c.awaitAnswers(t, false)
	const lateProbes = 10
	if read := n.hub.Counts.Received.Load(); read > lateProbes {
		t.Errorf("the node read %d datagrams", read)
	}
	for range 50 {
		for range 100 {
			junk(c.session.sealer.seal(nil, nil)[:recordHeader])
		}
		c.send(8)
		c.awaitAnswers(t, true)
	}
	c.expectAllOnce(t)
	if socket.SetReadDeadline(time.Now().Add(50*time.Millisecond)) == nil {
		if _, err := socket.Read(make([]byte, maxDatagram)); err == nil {
			t.Error("junk was answered")
		}
	}
}

func TestWhatIsNotAcknowledgedIsBounded(t *testing.T) {
	n := plainNode(t)
	c, m := behindMiddle(t, n)
	c.send(8)
	c.awaitAnswers(t, false)
	m.set(func(bool, []byte) [][]byte { return nil })
	taken := 0
	for ; c.far.session.Send(1, bodyOf(c.next, 1000)); c.next++ {
		taken += 1000
	}
	if held := n.memory.Reads.Reserved(); taken > mostKeptBytes || held < taken {
		t.Errorf("the session keeps %d bytes, and has reserved %d", taken, held)
	}
	c.awaitAnswers(t, true)
	c.expectOnce(t, c.next)
	_ = c.conn.Close()
	await(t, "the session has ended", func() bool { return n.hub.Counts.Proved.Load() == 0 })
	if n.memory.Reads.Reserved() > 0 || c.far.session.Send(1, bodyOf(0, 8)) {
		t.Error("the session outlives its stream")
	}
}

func TestCallsGoOnByDatagramWhenAllAnswersAreLarge(t *testing.T) {
	n := plainNode(t)
	n.take = func(s served, body []byte) { s.write(1, body) }
	c := n.connect(t, n.address)
	c.awaitProof(t)
	for range 5 * mostKept {
		c.send(8)
		c.awaitAnswers(t, false)
	}
	if c.expectAllOnce(t); c.far.bySession < 4*mostKept {
		t.Errorf("only %d calls went by datagram", c.far.bySession)
	}
}

func TestACallThatIsNotAdmittedComesOnTheStream(t *testing.T) {
	n := plainNode(t)
	c := n.connect(t, n.address)
	c.awaitProof(t)
	c.far.refuses.Store(true)
	c.send(8)
	if await(t, "it is refused", func() bool { return n.hub.Counts.Refused.Load() > 0 }); c.far.count(0) > 0 {
		t.Fatal("the call was handed on")
	}
	c.awaitAnswers(t, true)
	c.expectAllOnce(t)
}

func TestWhatTheKernelRefusesTakesTheStreamAtOnce(t *testing.T) {
	n := plainNode(t)
	c := n.connect(t, n.address)
	c.awaitProof(t)
	c.send(8)
	c.awaitAnswers(t, false)
	// No datagram may go to port zero.
	c.far.session.mu.Lock()
	c.far.session.proved.port = [2]byte{}
	c.far.session.mu.Unlock()
	if c.next++; !c.far.session.Send(1, bodyOf(1, 8)) {
		t.Fatal("the session did not take the answer")
	}
	c.awaitAnswers(t, false)
	c.session.node.port = [2]byte{}
	c.send(8)
	c.awaitAnswers(t, false)
	c.expectOnce(t, c.next)
}

func TestThereIsNoSessionUnlessBothEndsAgree(t *testing.T) {
	n, socket := plainNode(t), NewSocket()
	defer socket.Close()
	for _, offer := range []string{"", "2"} {
		conn, err := n.network.Dial(t.Context(), n.address.String(), "/", http.Header{header: {offer}})
		check(t, err)
		defer conn.Close()
		session := socket.Join(conn, nil)
		if far := <-n.accepted; session != nil || far.session != nil || session.Send(nil) || far.session.Send(1, nil) {
			t.Errorf("the offer %q made a session", offer)
		}
	}
}

func TestWithTLSNoSecretIsSent(t *testing.T) {
	n, offer := startNode(t, secured(t), "127.0.0.1:0"), http.Header{}
	Offer(offer)
	conn, err := n.network.Dial(t.Context(), n.address.String(), "/", offer)
	check(t, err)
	defer conn.Close()
	if grant := grantIn(transport.Granted(conn)); len(grant) != idSize {
		t.Errorf("the grant has %d bytes", len(grant))
	}
}

func TestACallThatWasLostLongAgoEndsTheStreamAndNeverArrives(t *testing.T) {
	c, m := behindMiddle(t, plainNode(t))
	m.set(func(bool, []byte) [][]byte { return nil })
	c.send(8)
	c.session.mu.Lock()
	lost, _ := c.session.outbox.find(0)
	binary.LittleEndian.PutUint32(lost.stamp(), millis()-uint32(longestRepair.Milliseconds())-1)
	c.session.mu.Unlock()
	await(t, "the stream is to end", func() bool {
		c.session.Check(0)
		c.mu.Lock()
		defer c.mu.Unlock()
		return errors.Is(c.failure, errLongLost)
	})
	c.write(1, bodyOf(1, 8))
	if await(t, "a later call is answered", func() bool { return c.count(1) == 1 }); c.far.count(0) > 0 {
		t.Error("the lost call has arrived")
	}
}

func TestSocketsThatOverflowLoseNoCall(t *testing.T) {
	n := plainNode(t)
	var clients []*client
	for range 40 {
		clients = append(clients, n.connect(t, n.address))
		clients[len(clients)-1].awaitProof(t)
	}
	for _, u := range n.hub.sockets {
		check(t, unix.SetsockoptInt(u.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<10))
		u.open.Lock()
	}
	for _, c := range clients {
		for range 30 {
			c.send(200)
		}
	}
	for _, u := range n.hub.sockets {
		u.open.Unlock()
	}
	for _, c := range clients {
		if c.checkOnce(t); !c.usable() {
			t.Error("one overflow has ended the use of datagrams")
		}
		c.awaitAnswers(t, true)
		c.expectAllOnce(t)
	}
	if n.hub.Counts.Repaired.Load() == 0 {
		t.Error("no socket overflowed")
	}
}

func TestABusyPathThatLosesSomeDatagramsIsLeft(t *testing.T) {
	c, m := behindMiddle(t, plainNode(t))
	passed := 0
	m.set(func(toNode bool, datagram []byte) [][]byte {
		if toNode {
			if passed++; passed%20 == 0 {
				return nil
			}
		}
		return [][]byte{datagram}
	})
	for calls := 0; c.send(8); calls++ {
		if calls%20 == 19 {
			c.awaitAnswers(t, true)
		} else {
			await(t, "the answer has come", func() bool { return c.count(c.next-1) == 1 })
		}
		if calls > 200 {
			t.Fatal("a path that loses one call in twenty is still in use")
		}
	}
}

func TestLaterAnswersShowALossWithNoWait(t *testing.T) {
	for _, losesCall := range []bool{true, false} {
		c, m := behindMiddle(t, plainNode(t))
		var lost atomic.Bool
		m.set(func(toNode bool, datagram []byte) [][]byte {
			if toNode == losesCall && len(datagram) < maxDatagram && !lost.Swap(true) {
				return nil
			}
			return [][]byte{datagram}
		})
		c.send(8)
		await(t, "a datagram is lost", lost.Load)
		for range gapSigns {
			c.send(8)
			await(t, "a later answer has come", func() bool { return c.count(c.next-1) == 1 })
		}
		c.awaitAnswers(t, false)
		c.expectAllOnce(t)
	}
}

func TestAPathOnWhichDatagramsQueueIsLeft(t *testing.T) {
	for _, delaysCalls := range []bool{true, false} {
		c, m := behindMiddle(t, plainNode(t))
		type held struct {
			until    time.Time
			datagram []byte
		}
		queue := make(chan held, 1<<16)
		m.set(func(toNode bool, datagram []byte) [][]byte {
			if toNode != delaysCalls {
				return [][]byte{datagram}
			}
			queue <- held{time.Now().Add(40 * time.Millisecond), datagram}
			return nil
		})
		go func() {
			for h := range queue {
				time.Sleep(time.Until(h.until))
				m.mu.Lock()
				out, to := m.front, m.client
				if delaysCalls {
					out, to = m.back, m.node
				}
				m.mu.Unlock()
				_, _ = out.WriteToUDPAddrPort(h.datagram, to)
			}
		}()
		// So few are under way that the outbox never fills, which would bring a check.
		await(t, "the path is left", func() bool {
			if c.next < 16 || c.count(c.next-16) > 0 {
				c.send(8)
			}
			return !c.usable()
		})
		m.set(untouched)
		close(queue)
		c.awaitAnswers(t, true)
		c.expectAllOnce(t)
	}
}

func TestARepairedCallIsAnsweredOnTheStream(t *testing.T) {
	c, m := behindMiddle(t, plainNode(t))
	c.send(8)
	c.awaitAnswers(t, false)
	m.set(func(bool, []byte) [][]byte { return nil })
	c.send(8)
	c.checkOnce(t)
	c.awaitAnswers(t, false)
}

func TestASlowCallDelaysNoOtherCallsCheck(t *testing.T) {
	n := plainNode(t)
	n.take = func(served, []byte) {}
	c := n.connect(t, n.address)
	c.awaitProof(t)
	c.send(8)
	for range 5 {
		await(t, "the call has come", func() bool { return c.far.count(c.next-1) == 1 })
		before := n.hub.Counts.Checks.Load()
		c.session.Check(time.Hour)
		c.send(8)
		await(t, "the report has come", func() bool { return !c.session.Checking() })
		time.Sleep(10 * time.Millisecond)
		c.session.Check(10 * time.Millisecond)
		if !c.session.Checking() && n.hub.Counts.Checks.Load() == before {
			t.Fatal("a call that no check had followed brought none")
		}
		await(t, "the report has come", func() bool { return !c.session.Checking() })
	}
}
