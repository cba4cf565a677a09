package front

import (
	"bytes"
	"net"
	"net/http"
	"testing"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// remote is a client with a session to a server that has no replicas.
type remote struct {
	server  *Server
	counts  *datagram.Counts
	conn    net.Conn
	session *datagram.Session
	// replies has those from both ways. The stream is read only as fast as they are taken.
	replies chan []byte
	ended   chan struct{}
}

func (r *remote) Receive(frames []byte, _ time.Time) {
	for _, body := range transport.Frames(frames) {
		r.take(body)
	}
}

func (r *remote) take(body []byte) {
	for d := wire.NewDecoder(body); d.More(); {
		_, reply := wire.DecodeAnswer(&d)
		r.replies <- bytes.Clone(reply)
	}
}

func (r *remote) SendControl(body []byte) {
	_, _ = r.conn.Write(transport.AppendFrame(nil, datagram.ControlShard, body))
}

func (r *remote) Fail(error) { _ = r.conn.Close() }

// connectRemote returns nil if the certificate has ended before a datagram could go.
func connectRemote(t *testing.T, role transport.Role, lifetime time.Duration) *remote {
	dir := t.TempDir()
	local := certs.Local(dir)
	check(t, local.Make())
	pool, err := rounds.Start(1)
	check(t, err)
	t.Cleanup(pool.Close)
	network, memory := local.Network(transport.Node), ledger.New(1<<20)
	var port net.Listener
	var hub *datagram.Hub
	await(t, "a port is free for both protocols", func() bool {
		port, err = network.Listen("127.0.0.1:0")
		check(t, err)
		if hub, err = datagram.Listen(port.Addr(), pool, 1, &memory.Reads); err != nil {
			_ = port.Close()
		}
		return err == nil
	})
	t.Cleanup(hub.Close)
	r := &remote{counts: &hub.Counts, replies: make(chan []byte, 1), ended: make(chan struct{})}
	r.server = NewServer(t.Context(), Options{
		Ledger: memory, Rounds: pool, Datagrams: hub, Now: time.Now, Started: time.Now(), Queues: func(cluster.ShardID) *Queues { return nil },
	})
	server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.server.ServeClient(w, request, Maps{NodesSince: func() uint64 { return 0 }})
	}))
	go func() { _ = server.Serve(port) }()
	t.Cleanup(func() { _ = server.Close() })

	authority, err := certs.LoadAuthority(certs.Named(dir, certs.AuthorityName))
	check(t, err)
	own, header := certs.Named(dir, "remote"), wire.WithLevel(http.Header{})
	_, err = authority.Issue(own, certs.Request{Name: "remote", Role: role, Until: time.Now().Add(lifetime)})
	check(t, err)
	datagram.Offer(header)
	dialer := transport.Network{CA: network.CA, Cert: own.Cert, Key: own.Key}
	if r.conn, err = dialer.Dial(t.Context(), port.Addr().String(), wire.ClientPath, header); err != nil {
		return nil
	}
	socket := datagram.NewSocket()
	r.session = socket.Join(r.conn, r)
	t.Cleanup(func() {
		_ = r.conn.Close()
		r.session.Close()
		socket.Close()
	})
	go r.read()
	for hub.Counts.Proved.Load() == 0 {
		select {
		case <-r.ended:
			return nil
		case <-time.After(time.Millisecond):
			// The first probe may come before the node is ready, and only a session that is wanted sends another.
			if hub.Counts.Sent.Load() == 0 {
				r.session.Send(nil)
			}
		}
	}
	return r
}

func (r *remote) read() {
	defer close(r.ended)
	for frames := transport.NewFrameReader(r.conn); ; {
		switch shard, body, err := frames.Next(); {
		case err != nil:
			return
		case shard == datagram.ControlShard:
			r.session.Control(body)
		default:
			r.take(body)
		}
	}
}

func (r *remote) send(t *testing.T, kind wire.Kind) {
	t.Helper()
	request := wire.Request{Kind: kind, Partition: []byte("p"), Name: []byte("id")}
	if !r.session.Send(transport.AppendFrame(nil, 0, wire.AppendCall(nil, 1, time.Hour, request.Append(nil)))) {
		t.Fatal("the session took no call")
	}
}

func TestADatagramHasTheRightsOfItsStream(t *testing.T) {
	r := connectRemote(t, transport.Reader, time.Hour)
	if r.send(t, wire.KindRead); !bytes.Equal(<-r.replies, WrongNode) {
		t.Error("a reader's read did not get as far as the replicas")
	}
	r.send(t, wire.KindCommit)
	if status, _ := wire.Peek(<-r.replies); status != wire.Invalid {
		t.Errorf("a reader's commit ended as %v", status)
	}
}

func TestASessionEndsWithItsCertificate(t *testing.T) {
	var r *remote
	for lifetime := 2 * time.Second; r == nil; lifetime *= 2 {
		r = connectRemote(t, transport.Writer, lifetime)
	}
	<-r.ended
	await(t, "the session has ended", func() bool { return r.counts.Proved.Load() == 0 })
	r.expectRefusal(t)
}

// While it waits, a stream would not see that its certificate has ended, or that it was closed for another reason.
func TestASessionWaitsWhileItsStreamWaitsForMemory(t *testing.T) {
	r := connectRemote(t, transport.Writer, time.Hour)
	calls := &r.server.node.Ledger.Calls
	all, overdraft := calls.Lease(), calls.Lease()
	all.Set(1 << 30)
	overdraft.Reserve(1 << 30)
	_, err := r.conn.Write(transport.AppendFrame(nil, 0, make([]byte, wire.Large))[:1000])
	check(t, err)
	await(t, "the stream waits", calls.Awaited)
	r.expectRefusal(t)
}

func (r *remote) expectRefusal(t *testing.T) {
	t.Helper()
	refused, taken := r.counts.Refused.Load(), func() bool { return r.server.TurnedAway.WrongNode.Load() > 0 }
	r.send(t, wire.KindCommit)
	if await(t, "the call is refused or taken", func() bool { return r.counts.Refused.Load() > refused || taken() }); taken() {
		t.Error("the call got as far as the replicas")
	}
}

func TestAClientThatReadsNoAnswersGetsNoCallsInByDatagram(t *testing.T) {
	r := connectRemote(t, transport.Writer, time.Hour)
	r.server.tender.mu.Lock()
	var c *Client
	for c = range r.server.tender.clients {
	}
	r.server.tender.mu.Unlock()
	defer func() {
		for _ = r.conn.Close(); ; {
			select {
			case <-r.replies:
			case <-r.ended:
				return
			}
		}
	}()
	// This is more than any socket holds.
	for range 100 {
		c.Tell(0, 1, make([]byte, 1<<20))
	}
	r.expectRefusal(t)
}
