package replica

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// dial opens a real connection to the node.
func (n *testNode) dial() (net.Conn, *transport.FrameReader) {
	address := testport.Serve(n.rig, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.Front.ServeClient(w, r, front.Maps{NodesSince: func() uint64 { return 0 }})
	}))
	conn, err := new(transport.Network).Dial(context.Background(), address, wire.ClientPath, nil)
	n.rig.must(err)
	n.rig.Cleanup(func() { _ = conn.Close() })
	n.rig.must(conn.SetDeadline(time.Now().Add(patience)))
	return conn, transport.NewFrameReader(conn)
}

func frameOf(requests ...[]byte) []byte {
	frame := transport.BeginFrame(nil, 0)
	for i, request := range requests {
		frame = wire.AppendCall(frame, wire.Tag(i), time.Hour, request)
	}
	transport.EndFrame(frame)
	return frame
}

func TestANodeShowsThatItIsAliveOnlyWhileItReceivesOrWorks(t *testing.T) {
	m := newManyChains(t, true)
	r := m.node.rig
	conn, frames := m.node.dial()
	expectSignOfLife := func(when string) {
		t.Helper()
		if _, body, err := frames.Next(); err != nil || len(body) > 0 {
			t.Fatalf("%s the client got %q, %v", when, body, err)
		}
	}
	frame := frameOf(put("a", "key", 1000), increment("b"), increment("c"))
	for range 2 {
		_, err := conn.Write(frame[:100])
		r.must(err)
		frame = frame[100:]
		expectSignOfLife("in a slow frame")
	}
	_, err := conn.Write(frame)
	r.must(err)
	for range 3 {
		expectSignOfLife("during a slow commit")
	}
	m.heal()
	for answers := 0; answers < 3; {
		_, body, err := frames.Next()
		r.must(err)
		for d := wire.NewDecoder(body); d.More(); answers++ {
			wire.DecodeAnswer(&d)
		}
	}
	// One may have been on its way.
	r.must(conn.SetDeadline(time.Now().Add(4 * front.SignOfLifeEvery)))
	for range 2 {
		if _, _, err := frames.Next(); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Fatal("an idle client gets signs of life")
}

func TestAFrameThatTricklesGivesWayToOtherWrites(t *testing.T) {
	m := newManyChains(t, false)
	conn, _ := m.node.dial()
	frame := frameOf(put("slow", "key", wire.MaxValue))
	go func() {
		for n, err := conn.Write(frame[:100]); err == nil; n++ {
			time.Sleep(front.StallTimeout / 10)
			_, err = conn.Write(frame[n : n+1])
		}
	}()
	m.node.rig.until("the frame has the overdraft", func() bool { return m.node.Ledger.LargeWrites.Reserved() > 0 })
	m.expect(m.put(0, largeValue), wire.Applied)
}

func TestAReadersFrameTakesNoMemoryFromWrites(t *testing.T) {
	n := newRig(t).start("a")
	c, body := n.connectAs(holder(transport.Reader.Unit())), wire.AppendCall(nil, 1, time.Hour, put("id", "key", wire.MaxValue))
	c.Admit(len(body), body)
	if held := n.Ledger.LargeWrites.Reserved() + n.Ledger.Calls.Reserved(); held > 0 {
		t.Errorf("it holds %d bytes", held)
	}
	c.Frame(0, body, nil)
	c.expect(1, wire.Invalid)
	n.awaitEmptyLedger()
}

// backedUp is a connection whose backlog the test sets.
type backedUp struct {
	front.Outlet
	backlog int
}

func (b *backedUp) Backlog() int { return b.backlog }

// beforeSlices is a store that says when it is given a long call to go on with.
type beforeSlices struct {
	Store
	notify func()
}

func (s beforeSlices) Read(calls []store.Call, reply func(*store.Call, []byte)) (used, work int) {
	if calls[0].Slow() {
		s.notify()
	}
	return s.Store.Read(calls, reply)
}

func (s beforeSlices) Execute(calls []store.Call, clock store.Now, reply func(*store.Call, []byte)) (store.Proposal, int) {
	if len(calls) > 0 && calls[0].Slow() {
		s.notify()
	}
	return s.Store.Execute(calls, clock, reply)
}

func TestALongReadOutlastsAMomentInWhichItsClientIsBehind(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.fill(20_000)
	sender := &backedUp{Outlet: c.sender}
	c.Client = a.Front.Connect(sender, transport.Caller{}, c.hangUp)
	step, head := a.stepByHand(), a.all()[0]
	head.store = beforeSlices{head.store, func() { sender.backlog = 1 << 30 }}
	tag := c.call(scanOfAll)
	stepUntil(r, step, func() bool { return c.reply(tag) != nil })
	if c.expect(tag, wire.Applied); sender.backlog == 0 {
		t.Fatal("the read was not long")
	}
}
