package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/bench"
	"example.com/catena/internal/cli/launch"
)

func asAdmin(t *testing.T, c *testcluster.Cluster) shell {
	return newShell(t, c.Address()).as(c.Certs(), transport.Admin)
}

func tlsCluster(t *testing.T) *testcluster.Cluster {
	return testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 4}, TLS: true})
}

func TestATLSClusterUnderLoad(t *testing.T) {
	testcluster.Long(t)
	c := tlsCluster(t)
	load := startLoad(asAdmin(t, c).as(c.Certs(), transport.Writer))
	for name, test := range map[string]func(shell, *testcluster.Cluster){
		"writers write": testWriters, "readers only read": testReaders, "paths": testPaths, "admins": testAdmins,
		"mistakes": testMistakes, "bad frames": testBadFrames,
	} {
		t.Run(name, func(t *testing.T) { test(asAdmin(t, c), c) })
	}
	load.awaitTrades()
	load.shell = asAdmin(t, c)
	load.audit()
}

func testWriters(s shell, c *testcluster.Cluster) {
	s = s.as(c.Certs(), transport.Writer)
	for _, via := range []string{"blocking", "grpc", "json"} {
		r := decode[bench.Report](s, s.ok(smallBench("trade --via "+via)...))
		if f := r.Calls["trade"]; r.Audit != "ok" || f.P50 == 0 || f.Failed != 0 || r.NodesMissing != 0 {
			s.Errorf("via %s the audit is %q, and the trades are %+v", via, r.Audit, f)
		}
	}
	s.fails(failure, "role admin", "drain", "node1")
	s.fails(failure, "could not be compared", "verify")
	s.fails(failure, "role admin", "backup", filepath.Join(s.TempDir(), "backup"))
}

func testReaders(s shell, c *testcluster.Cluster) {
	s.ok("add", "roles", "gold", "5")
	s = s.as(c.Certs(), transport.Reader)
	s.prints("5\n", "get", "roles", "gold")
	s.prints("gold\t5\n", "scan", "roles")
	s.ok("status")
	s.fails(invalid, "role writer", "add", "roles", "gold", "1")
	s.fails(invalid, "role writer", "delete", "roles", "gold")
	if code, _, message := s.run("resolve", "roles", "order-1"); code == 0 || !strings.Contains(message, "role writer") {
		s.Errorf("resolve exited with %d: %s", code, message)
	}

	add := &api.Operation{Subject: &api.Operation_Key{Key: "gold"}, Action: &api.Operation_Add{Add: 1}}
	for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb(), connect.WithProtoJSON()} {
		gateway := s.gateway(c.Nodes()[0], protocol)
		_, commit := gateway.Commit(s.ctx, &api.CommitRequest{Partition: "roles", RequestId: &api.CommitRequest_Id{Id: "order-1"}, Ops: []*api.Operation{add}})
		_, resolve := gateway.Resolve(s.ctx, &api.ResolveRequest{Partition: "roles", RequestId: &api.ResolveRequest_Id{Id: "order-1"}})
		if connect.CodeOf(commit) != connect.CodePermissionDenied || connect.CodeOf(resolve) != connect.CodePermissionDenied {
			s.Errorf("a reader's commit got %v, and its resolve %v", commit, resolve)
		}
		if r, err := gateway.Read(s.ctx, &api.ReadRequest{Partition: "roles", Guards: []*api.Operation{add}}); api.Failure[*api.ReadResponse](err).GetOutcome() != api.Outcome_INVALID {
			s.Errorf("a change among a read's guards got %v, %v", r, err)
		}
		if r, err := gateway.Read(s.ctx, &api.ReadRequest{Partition: "roles", Get: []string{"gold"}}); err != nil || r.GetItems()[0].GetCounter() != 5 {
			s.Errorf("a reader's read got %v, %v", r, err)
		}
	}

	// A frame is queued by its first call, so put a write behind a read.
	shard := cluster.ShardOf("roles", c.Settings().Shards)
	read := wire.Request{Kind: wire.KindRead, Partition: []byte("roles")}
	cancel := wire.Request{Kind: wire.KindResolve, Partition: []byte("roles"), Name: []byte("order-1")}
	frame := wire.AppendCall(transport.BeginFrame(nil, shard), 1, time.Minute, read.Append(nil))
	frame = wire.AppendCall(frame, 2, time.Minute, cancel.Append(nil))
	transport.EndFrame(frame)
	chain, err := c.Chain(s.ctx, shard)
	s.must(err)
	s.hangsUp(chain[0], frame)
	s.as(c.Certs(), transport.Writer).prints("6\n", "add", "roles", "gold", "1", "--id", "order-1")
}

func (s shell) gateway(node *testcluster.Process, protocol connect.ClientOption) api.CatenaClient {
	config, err := s.network().ClientConfig("127.0.0.1")
	s.must(err)
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	s.Cleanup(caller.CloseIdleConnections)
	return api.NewCatenaClient(caller, "https://"+node.Address, protocol)
}

// hangsUp sends bytes in the client protocol, and waits for the node to end the connection.
func (s shell) hangsUp(node *testcluster.Process, data []byte) {
	s.Helper()
	conn, err := s.network().Dial(s.ctx, node.Address, wire.ClientPath, wire.WithLevel(http.Header{}))
	s.must(err)
	defer conn.Close()
	s.must(conn.SetDeadline(time.Now().Add(patience)))
	_, err = conn.Write(data)
	s.must(err)
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		s.Errorf("%s kept the connection after % x", node.Name, data)
	}
}

func testBadFrames(s shell, c *testcluster.Cluster) {
	s.hangsUp(c.Nodes()[0], []byte{1, 0, 0, 2, 0, 0, 0, 0}) // one byte over the limit
	s.hangsUp(c.Nodes()[0], []byte{1, 0, 0, 0, 0, 0, 0, 0, 0xff})
	code, text := s.request("GET", c.Nodes()[0], wire.ClientPath, wire.WithLevel(http.Header{"Connection": {"Upgrade"}, "Upgrade": {"catena/7"}}))
	if code != http.StatusUpgradeRequired || !strings.Contains(text, `"catena/7" is unknown`) {
		s.Errorf("a later wire format got %d: %s", code, text)
	}
}

func (s shell) request(method string, p *testcluster.Process, path string, header http.Header) (code int, text string) {
	s.Helper()
	req, err := http.NewRequestWithContext(s.ctx, method, s.network().URL(p.Address, path), nil)
	s.must(err)
	req.Header = header
	client := s.network().HTTPClient()
	defer client.CloseIdleConnections()
	resp, err := client.Do(req)
	s.must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	s.must(err)
	return resp.StatusCode, string(body)
}

// testPaths sends requests without parameters, which do nothing even where they are allowed.
func testPaths(s shell, c *testcluster.Cluster) {
	type route struct {
		to   *testcluster.Process
		line string
	}
	node, member := c.Nodes()[0], c.Members()[0]
	for need, routes := range map[transport.Role][]route{
		transport.Reader: {{node, "GET /v1/map"}, {node, "GET /v1/stats"}, {node, "GET /v1/status"}, {member, "GET /v1/status"}},
		transport.Admin: {
			{node, "POST /admin/drain"}, {node, "POST /admin/v1/verify"}, {node, "POST /admin/v1/restore"}, {node, "GET /debug/pprof/"},
			{node, "POST /v1/../admin/drain"}, {member, "POST /admin/accept-loss"}, {member, "POST /%61dmin/remove"},
		},
		transport.Node: {
			{node, "GET /internal/link"}, {node, "GET /internal/v1/entries"}, {node, "GET /internal/v1/snapshot"},
			{node, "POST /internal/v1/condemn"}, {node, "GET //internal/link"},
			{member, "POST /internal/raft/messages"}, {member, "POST /internal/raft/excuse"}, {member, "GET /internal/membership/feed"},
		},
	} {
		for _, r := range routes {
			method, path, _ := strings.Cut(r.line, " ")
			for role := transport.Reader; role <= transport.Node; role++ {
				code, text := s.as(c.Certs(), role).request(method, r.to, path, http.Header{})
				if code == http.StatusNotFound || (code == http.StatusForbidden) != (role < need) {
					s.Errorf("%s on %s with the role %v got %d: %.200s", r.line, r.to.Name, role, code, text)
				}
			}
		}
	}
}

func testAdmins(s shell, c *testcluster.Cluster) {
	// All but the leader have to pass the call on.
	for _, p := range append(c.Members(), c.Nodes()[0]) {
		s.ok("undrain", "node1", "--cluster", p.Address)
	}
	s.ok("verify")
	s.ok("backup", filepath.Join(s.TempDir(), "backup"))
}

func testMistakes(s shell, c *testcluster.Cluster) {
	dir, node := s.TempDir(), c.Nodes()[0]
	foreign, ours := certs.Local(dir), s.network()
	s.must(foreign.Make())
	theirs, expired := foreign.Network(transport.Node), certs.Named(dir, "expired")
	authority, err := certs.LoadAuthority(certs.Named(string(c.Certs()), certs.AuthorityName))
	s.must(err)
	_, err = authority.Issue(expired, certs.Request{Role: transport.Admin, Until: time.Now().Add(-time.Minute)})
	s.must(err)

	for _, p := range []*testcluster.Process{node, c.Members()[0]} {
		s.cluster = p.Address
		s.as("", 0).fails(failure, "the server uses TLS; pass --tls-ca", "status")
		s.fails(failure, "refused this side's certificate: remote error: tls: unknown certificate authority", "status", "--tls-cert", theirs.Cert, "--tls-key", theirs.Key)
		s.fails(failure, "signed by unknown authority", "status", "--tls-ca", theirs.CA)

		// Other programs check less than ours before they connect.
		config, err := ours.ClientConfig("127.0.0.1")
		s.must(err)
		old, err := tls.LoadX509KeyPair(expired.Cert, expired.Key)
		s.must(err)
		for want, certificate := range map[string]*tls.Certificate{"certificate required": {}, "expired certificate": &old} {
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
			conn, err := tls.Dial("tcp", p.Address, config)
			s.must(err)
			_, _ = io.WriteString(conn, "GET /v1/status HTTP/1.1\r\nHost: db\r\n\r\n")
			// The read ends only if the server closes the connection.
			if answer, err := io.ReadAll(conn); !strings.Contains(fmt.Sprint(string(answer), err), want) || strings.Contains(string(answer), "200 OK") {
				s.Errorf("%s answered %q and %v, want %q", p.Name, answer, err, want)
			}
			_ = conn.Close()
		}
	}
	s.cluster = node.Address
	s.as("", 0).fails(retryable, "the server uses TLS", "put", "p", "k", "v", "--timeout", "2s")
	s.as("", 0).fails(failure, "all three", "status", "--tls-ca", ours.CA)
	s.fails(failure, "expired at", "status", "--tls-cert", expired.Cert, "--tls-key", expired.Key)
	s.fails(failure, "does not match", "status", "--tls-key", theirs.Key)
	s.fails(failure, "wanted to match localhost", "status", "--cluster", strings.Replace(node.Address, "127.0.0.1", "localhost", 1))
	if _, err := catena.TLS(ours.CA, expired.Cert, expired.Key); err == nil {
		s.Error("the Go client took an expired certificate")
	}

	start := []string{"node", "--name", "new", "--dir", filepath.Join(dir, "data"), "--membership", c.Members()[0].Address, "--listen", launch.Loopback(freePorts(s.T, 1))}
	s.fails(failure, "a server needs the role node", start...)
	s = s.as(c.Certs(), transport.Node)
	s.fails(failure, "not 127.0.0.2", append(start, "--advertise", "127.0.0.2:1")...)
	s.fails(failure, "unknown authority", append(start, "--tls-ca", theirs.CA)...)
}

func TestATLSClientIsToldThatAServerIsPlain(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	own := certs.Local(t.TempDir())
	s.must(own.Make())
	s.as(own, transport.Admin).fails(failure, "the server does not use TLS", "status")
}

// The steps are those of docs/operate/security.md.
func TestTheCAIsReplacedWithoutARestart(t *testing.T) {
	testcluster.Long(t)
	c := tlsCluster(t)
	s, next := asAdmin(t, c), certs.Local(t.TempDir())
	load := startLoadWithin(s, patience)
	s.must(next.Make())
	old := certs.Local(t.TempDir())
	s.must(os.CopyFS(string(old), os.DirFS(string(c.Certs()))))
	install := func(name string, from ...certs.Local) {
		var data []byte
		for _, dir := range from {
			part, err := os.ReadFile(filepath.Join(string(dir), name))
			s.must(err)
			data = append(data, part...)
		}
		s.must(os.WriteFile(filepath.Join(string(c.Certs()), name), data, 0o600))
	}
	everywhere := func(what string, want int, args ...string) {
		for _, p := range c.All() {
			load.awaitThat(p.Name+" "+what, func() bool {
				code, _, _ := s.run(append([]string{"status", "--cluster", p.Address}, args...)...)
				return code == want
			})
		}
	}

	install("ca.crt", old, next)
	both := []string{"--tls-ca", s.network().CA}
	everywhere("trusts the new CA", 0, append(next.Flags(transport.Reader), both...)...)
	for _, name := range []string{"node.key", "node.crt", "admin.key", "admin.crt"} {
		install(name, next)
		everywhere("serves while its files change", 0, append(old.Flags(transport.Reader), both...)...)
	}
	everywhere("shows the new certificate", 0, next.Flags(transport.Reader)...)
	install("ca.crt", next)
	everywhere("refuses the old CA", failure, append(old.Flags(transport.Reader), both...)...)

	// New links, copies and client connections all use the new files.
	s.ok("drain", "node1")
	load.auditWithoutErrors()
}
