package gateway

import (
	"context"
	"encoding/json"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/seeds"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/base/wire"
)

// testNode is a gateway in front of two shards. One answers at once, but for one partition, and the other never does.
// The value of a key has as many bytes as the key says, and a resolve finds the longest outcome.
type testNode struct {
	t       *testing.T
	address string
	memory  *ledger.Ledger
	// unanswered counts the calls that have reached the stalled shard, or the held partition.
	unanswered atomic.Int64
}

var sound, held, stalled = partitionOn(0, "p"), partitionOn(0, "h"), partitionOn(1, "p")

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
	n := &testNode{t: t, address: listener.Addr().String(), memory: ledger.New(floor)}
	client, err := catena.NewClient(n.address, nil)
	if err != nil {
		t.Fatal(err)
	}
	own, mux := func() cluster.ID { return "ours" }, http.NewServeMux()
	Routes(mux, client, own, func() int { return 2 }, n.memory)
	seeds.Routes(mux, own)
	mux.HandleFunc(cluster.MapPath, n.serveMap)
	mux.HandleFunc(wire.ClientPath, n.serveShards)
	server := network.Server(mux)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		client.Close()
		_ = server.Close()
	})
	return n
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
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	// A client sends its calls again after a silence, and they would be counted twice.
	go func() {
		empty := transport.BeginFrame(nil, 0)
		transport.EndFrame(empty)
		for err := error(nil); err == nil; _, err = conn.Write(empty) {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	for frames := transport.NewFrameReader(conn); err == nil; {
		var shard cluster.ShardID
		var body []byte
		shard, body, err = frames.Next()
		for d := wire.NewDecoder(body); d.More(); {
			tag, _, request := wire.DecodeCall(&d)
			if shard != 0 || string(wire.PartitionOf(request)) == held {
				n.unanswered.Add(1)
				continue
			}
			frame := wire.AppendAnswer(transport.BeginFrame(nil, 0), tag, replyTo(request))
			transport.EndFrame(frame)
			_, err = conn.Write(frame)
		}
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
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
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
