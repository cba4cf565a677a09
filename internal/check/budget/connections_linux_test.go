//go:build !race

package budget

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
)

// crowd is many callers of one node.
type crowd struct {
	network *transport.Network
	address string
	// served counts the callers that the node has let in.
	served atomic.Int64
	// shared has the connections of those that do not open their own.
	shared [16]*http.Client
}

// A caller goes on until ctx ends, or the node turns it away.
type caller func(c *crowd, ctx context.Context, i int)

func TestAllTheConnectionsThatANodeAdmitsFitItsBudget(t *testing.T) {
	if *binary == "" {
		useTheUsualBuild(t)
	}
	for _, kind := range []struct {
		name string
		// A quick run tries each kind only with TLS, or only without.
		secure bool
		call   caller
	}{
		{"streams", false, func(c *crowd, ctx context.Context, i int) { c.flood(ctx, c.dial(ctx, true), i) }},
		{"shared streams", false, func(c *crowd, ctx context.Context, i int) { c.flood(ctx, c.shared[i%len(c.shared)], i) }},
		{"gRPC", true, func(c *crowd, ctx context.Context, i int) { c.save(ctx, c.dial(ctx, true), i, connect.WithGRPC()) }},
		{"JSON", false, func(c *crowd, ctx context.Context, i int) {
			c.save(ctx, c.dial(ctx, false), i, connect.WithProtoJSON())
		}},
		{"half frames", false, (*crowd).halfOfAFrame},
		{"half headers", false, (*crowd).halfOfLongHeaders},
	} {
		for _, secure := range sized([]bool{kind.secure}, []bool{false, true}) {
			for _, memory := range sized([]bytesize.Size{small}, []bytesize.Size{small, usual}) {
				t.Run(fmt.Sprintf("%s, %v, TLS %v", kind.name, memory, secure), func(t *testing.T) { runCrowd(t, memory, secure, kind.call) })
			}
		}
	}
}

func runCrowd(t *testing.T, memory bytesize.Size, secure bool, call caller) {
	const callers = 4000
	r := &rig{T: t, Cluster: testcluster.New(t, testcluster.Options{
		Binary: *binary, Settings: oneNode, NodeMemory: memory, TLS: secure, MemberFlags: testcluster.PatientService,
	})}
	c := &crowd{network: new(transport.Network), address: r.Nodes()[0].Address}
	if secure {
		c.network = r.Certs().Network(transport.Writer)
	}
	var err error
	r.client, err = catena.NewClient(r.Address(), &catena.Options{Timeout: time.Minute, Network: c.network})
	r.must(err)
	defer r.client.Close()
	// The tables and the caches must have their part of the memory.
	keys := int(memory) / 4 / 500
	r.fill(4, keys/2, text(500))
	r.each(4, 4, func(i int) error { return r.scan(r.client, key(i), keys/2) })

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i := range c.shared {
		c.shared[i] = c.dial(ctx, true)
	}
	var running sync.WaitGroup
	for i := range callers {
		running.Go(func() { call(c, ctx, i) })
	}
	r.until("some are served", func() bool { return c.served.Load() >= 20 })
	time.Sleep(sized(3*time.Second, 10*time.Second))
	cancel()
	running.Wait()
	peak := bytesize.Size(r.status(r.Nodes()[0]).VmHWM)
	if t.Logf("the node served %d callers, and had %d MiB of %v", c.served.Load(), peak/bytesize.MiB, memory); peak > memory {
		t.Error("it passed its budget")
	}
	r.must(r.commit(catena.NewTxn(key(0)).Put("after", nil)))
}

func (c *crowd) tls() *tls.Config {
	config, _ := c.network.ClientConfig("127.0.0.1") // without TLS there is none
	return config
}

// dial returns a client whose connections last until ctx ends.
func (c *crowd) dial(ctx context.Context, http2 bool) *http.Client {
	t := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: c.tls(), MaxConnsPerHost: 1}
	t.Protocols.SetHTTP1(!http2)
	t.Protocols.SetHTTP2(http2)
	t.Protocols.SetUnencryptedHTTP2(http2)
	t.DialContext = func(_ context.Context, _, _ string) (net.Conn, error) { return c.socket(ctx) }
	return &http.Client{Transport: t}
}

func (c *crowd) socket(ctx context.Context) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.address)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return conn, err
}

func saveOf(partition, id, size int) *api.CommitRequest {
	put := &api.Operation{Subject: &api.Operation_Key{Key: "state"}, Action: &api.Operation_PutBytes{PutBytes: text(size)}}
	return &api.CommitRequest{Partition: key(partition), RequestId: &api.CommitRequest_Id{Id: key(id)}, Ops: []*api.Operation{put}}
}

// flood writes on a gRPC stream as fast as it is read.
func (c *crowd) flood(ctx context.Context, client *http.Client, partition int) {
	stream, err := api.NewCatenaClient(client, c.network.URL(c.address, ""), connect.WithGRPC()).Stream(ctx)
	if err != nil {
		return
	}
	go func() {
		_, err := stream.Receive()
		if err == nil {
			c.served.Add(1)
		}
		for err == nil {
			_, err = stream.Receive()
		}
	}()
	for i := 0; err == nil; i++ {
		err = stream.Send(&api.Calls{Calls: []*api.Call{{Request: &api.Call_Commit{Commit: saveOf(partition, i, 2000)}}}})
	}
}

// save makes single calls that fill a frame of HTTP/2.
func (c *crowd) save(ctx context.Context, client *http.Client, partition int, protocol connect.ClientOption) {
	stub := api.NewCatenaClient(client, c.network.URL(c.address, ""), protocol)
	for i, applied := 0, false; ctx.Err() == nil; i++ {
		if _, err := stub.Commit(ctx, saveOf(partition, i, 16<<10)); err == nil && !applied {
			applied = true
			c.served.Add(1)
		}
		time.Sleep(time.Second)
	}
}

// halfOfAFrame is a Go client that stops in a small call.
func (c *crowd) halfOfAFrame(ctx context.Context, _ int) {
	conn, err := c.network.Dial(ctx, c.address, wire.ClientPath, wire.WithLevel(http.Header{}))
	if err != nil {
		return
	}
	defer conn.Close()
	c.served.Add(1)
	frame := append(transport.BeginFrame(nil, 0), text(wire.Large-100)...)
	transport.EndFrame(frame)
	_, _ = conn.Write(frame[:len(frame)-1])
	<-ctx.Done()
}

// halfOfLongHeaders follows a whole request.
func (c *crowd) halfOfLongHeaders(ctx context.Context, _ int) {
	conn, err := c.socket(ctx)
	if err != nil {
		return
	}
	if c.network.Secure() {
		conn = tls.Client(conn, c.tls())
	}
	const start = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"
	_, _ = io.WriteString(conn, start+"\r\n")
	if _, err := conn.Read(make([]byte, 1<<10)); err == nil {
		c.served.Add(1)
	}
	_, _ = io.WriteString(conn, start+"Cookie: "+strings.Repeat("c", 60<<10))
	<-ctx.Done()
}
