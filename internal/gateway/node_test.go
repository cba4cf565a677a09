package gateway

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// testNode is a gateway in front of two shards. One answers at once, but for a few partitions, and the other never does.
// The value of a key has as many bytes as the key says, and a resolve finds the longest outcome.
type testNode struct {
	t       *testing.T
	address string
	memory  *ledger.Ledger
	mux     *http.ServeMux
	// unanswered counts the calls that have reached the stalled shard, or wait in the other. refused counts the attempts for the crowded partition.
	unanswered, refused atomic.Int64
	// reached has the IDs of the calls in unanswered.
	reached sync.Map
	// slow has a hugeSave take longer than stallTimeout on its way to or from a shard.
	slow atomic.Bool
	// dial opens a caller's connection.
	dial func(ctx context.Context, network, address string) (net.Conn, error)
}

var sound, held, stalled = partitionOn(0, "p"), partitionOn(0, "h"), partitionOn(1, "p")

// The shard refuses the calls of crowded as overloaded, leaves the large ones of queued in a queue, and is slow to answer those of late.
var crowded, queued, late = partitionOn(0, "c"), partitionOn(0, "q"), partitionOn(0, "l")

func partitionOn(shard cluster.ShardID, start string) (name string) {
	for name = start; cluster.ShardOf(name, 2) != shard; name += "p" {
	}
	return name
}

func newTestNode(t *testing.T, floor int64) *testNode {
	return newTestNodeOn(t, new(transport.Network), floor)
}

func newTestNodeOn(t *testing.T, network *transport.Network, floor int64) *testNode {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &testNode{t: t, address: listener.Addr().String(), memory: ledger.New(floor), dial: new(net.Dialer).DialContext}
	n.serve(network, listener, nil)
	return n
}

func (n *testNode) serve(network *transport.Network, listener net.Listener, options *catena.Options) {
	t := n.t
	client, err := catena.NewClient(n.address, options)
	if err != nil {
		t.Fatal(err)
	}
	own, mux := func() cluster.ID { return "ours" }, http.NewServeMux()
	n.mux = mux
	Routes(mux, client, own, mapOf(2), n.memory)
	seeds.Routes(mux, own)
	mux.HandleFunc(cluster.MapPath, n.serveMap)
	mux.HandleFunc(wire.ClientPath, n.serveShards)
	server := network.Server(mux)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		client.Close()
		_ = server.Close()
	})
}

func (n *testNode) serveMap(w http.ResponseWriter, _ *http.Request) {
	members := []cluster.Member{{Peer: cluster.Peer{Node: "n", Run: 1}, Role: cluster.Full}}
	_ = json.NewEncoder(w).Encode(cluster.Delta{
		Cluster: "ours", Version: 1, Settings: cluster.Settings{Shards: 2, Replicas: 1},
		Nodes:  []cluster.Node{{Name: "n", Address: n.address, State: cluster.NodeUp}},
		Shards: []*cluster.Config{{Members: members}, {Shard: 1, Members: members}},
	})
}

func (n *testNode) serveShards(w http.ResponseWriter, r *http.Request) {
	if conn, err := transport.Accept(w, r); err == nil {
		n.serveLink(conn)
	}
}

func (n *testNode) serveLink(conn net.Conn) {
	defer conn.Close()
	var err error
	link := &testLink{Conn: conn, node: n}
	go link.showLife()
	for frames := transport.NewFrameReader(link); err == nil; {
		var shard cluster.ShardID
		var body []byte
		shard, body, err = frames.Next()
		if shard == wire.MapShard || shard == wire.SlackShard {
			// The client then asks for the map by HTTP.
			continue
		}
		link.frames.Add(1)
		for d := wire.NewDecoder(body); d.More(); {
			tag, _, request := wire.DecodeCall(&d)
			switch partition, large := string(wire.PartitionOf(request)), len(request) >= wire.Large; {
			case shard == 0 && partition == crowded:
				n.refused.Add(1)
				err = link.answer(tag, (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonOverloaded}).Append(nil))
			case partition == late:
				time.AfterFunc(2*stallTimeout, func() { _ = link.answer(tag, replyTo(request)) })
			case !namesStalled(request) && shard == 0 && partition != held && (partition != queued || !large):
				err = link.answer(tag, replyTo(request))
			default:
				var r wire.Request
				_ = r.Decode(request)
				n.reached.Store(string(r.Name), true)
				if n.unanswered.Add(1); partition == held && large {
					go link.tellOfHeld(tag)
				}
			}
		}
	}
}

func namesStalled(request []byte) bool {
	for partition := range wire.PartitionsOf(request) {
		if string(partition) == stalled {
			return true
		}
	}
	return false
}

// testLink is a shard's end of a connection.
type testLink struct {
	net.Conn
	node    *testNode
	frames  atomic.Uint32
	took    atomic.Bool
	writing sync.Mutex
}

// A slow link carries slowPiece in each signEvery.
const slowPiece, signEvery = 24 << 10, 100 * time.Millisecond

func (l *testLink) Read(p []byte) (int, error) {
	if l.node.slow.Load() {
		p = p[:min(len(p), slowPiece)]
	}
	n, err := l.Conn.Read(p)
	l.took.Store(true)
	l.pace(n)
	return n, err
}

func (l *testLink) pace(bytes int) {
	if l.node.slow.Load() {
		time.Sleep(signEvery * time.Duration(bytes) / slowPiece)
	}
}

func (l *testLink) send(frame []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	transport.EndFrame(frame)
	for piece := range slices.Chunk(frame, slowPiece) {
		if _, err := l.Write(piece); err != nil {
			return err
		}
		l.pace(len(piece))
	}
	return nil
}

func (l *testLink) answer(tag wire.Tag, reply []byte) error {
	return l.send(wire.AppendAnswer(transport.BeginFrame(nil, 0), tag, reply))
}

// showLife keeps the client from sending its calls again after a silence, since they would be counted twice.
func (l *testLink) showLife() {
	for err := error(nil); err == nil; {
		time.Sleep(signEvery)
		var sign wire.Intake
		if l.took.Swap(false) {
			sign = wire.IntakeOf(l.frames.Load())
		}
		err = l.send(transport.BeginFrame(nil, cluster.ShardID(sign)))
	}
}

func (l *testLink) tellOfHeld(tag wire.Tag) {
	for l.answer(wire.LatchedTag, binary.AppendUvarint(nil, uint64(tag))) == nil {
		time.Sleep(signEvery)
	}
}

func replyTo(request []byte) []byte {
	var r wire.Request
	_ = r.Decode(request)
	outcome := wire.Outcome{Status: wire.Applied}
	if r.Kind == wire.KindResolve {
		outcome.Counters = slices.Repeat([]int64{math.MinInt64}, catena.MaxOperations)
	}
	reply := outcome.Append(nil)
	if r.Kind != wire.KindRead {
		return reply
	}
	var get wire.Op
	get.Decode(new(wire.NewDecoder(r.Ops)))
	size, _ := strconv.Atoi(string(get.Key))
	return (&wire.Value{Kind: wire.Bytes, Version: 1, Bytes: make([]byte, size)}).Append(reply)
}

// stub has connections of its own. dialed, if set, sees each.
func (n *testNode) stub(dialed func(net.Conn) net.Conn, options ...connect.ClientOption) api.CatenaClient {
	h2 := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := n.dial(ctx, network, address)
		if err == nil && dialed != nil {
			conn = dialed(conn)
		}
		return conn, err
	}}
	h2.Protocols.SetUnencryptedHTTP2(true)
	return api.NewCatenaClient(&http.Client{Transport: h2}, "http://"+n.address, append(options, connect.WithGRPC())...)
}

func (n *testNode) until(what string, holds func() bool) {
	n.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			n.t.Fatalf("waited in vain until %s; the ledger holds %d bytes", what, n.memory.Reserved())
		}
	}
}

func save(partition string, value []byte) *api.CommitRequest {
	return &api.CommitRequest{Partition: partition, RequestId: &api.CommitRequest_Id{Id: "i"}, Ops: []*api.Operation{
		{Subject: &api.Operation_Key{Key: "k"}, Action: &api.Operation_PutBytes{PutBytes: value}},
	}}
}

// patientSave waits for longer than any test.
func patientSave(partition string, size int) *api.Call {
	return &api.Call{Request: &api.Call_Commit{Commit: save(partition, make([]byte, size))}, TimeoutMs: uint32(maxTimeout.Milliseconds())}
}

func readOf(size int) *api.ReadRequest {
	return &api.ReadRequest{Partition: sound, Get: []string{strconv.Itoa(size)}}
}
