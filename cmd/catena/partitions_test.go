package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.com/catena/api"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
)

// limited returns a shell whose certificate has the role, and its name, in some partitions only.
func (s shell) limited(role transport.Role, prefixes string) shell {
	dir := s.TempDir()
	s.must(os.CopyFS(dir, os.DirFS(string(s.certs))))
	s.ok("certs", "issue", role.String(), "--role", role.String(), "--partitions", prefixes, "--dir", dir, "--renew")
	return s.as(certs.Local(dir), role)
}

// awaitLogs waits for a line with each pattern, in any server's log.
func (s shell) awaitLogs(c *testcluster.Cluster, patterns ...string) {
	s.Helper()
	for _, pattern := range patterns {
		line := regexp.MustCompile(pattern)
		testcluster.Await(s.ctx, s.T, "a log has "+pattern, func() bool {
			return slices.ContainsFunc(c.All(), func(p *testcluster.Process) bool { return line.MatchString(s.contents(p.Log)) })
		})
	}
}

func TestTwoGamesShareACluster(t *testing.T) {
	testcluster.Parallel(t)
	c := tlsCluster(t)
	s := asAdmin(t, c)
	s.ok("add", "game-b/1", "gold", "5")
	for name, test := range map[string]func(shell, *testcluster.Cluster){
		"commands": testLimitedCommands, "gateway": testLimitedGateway, "paths": testLimitedPaths, "audit": testAudit,
	} {
		t.Run(name, func(t *testing.T) { test(asAdmin(t, c), c) })
	}
	// No denied call has changed the keys, or used the ID up.
	s.prints("6\n", "add", "game-b/1", "gold", "1", "--id", "order-1")
	s.prints("gold\t6\n", "scan", "game-b/1")
}

func testLimitedCommands(s shell, _ *testcluster.Cluster) {
	writer, reader := s.limited(transport.Writer, "game-a/,shared/"), s.limited(transport.Reader, "game-a/")
	writer.prints("1\n", "add", "game-a/1", "gold", "1", "--id", "order-1")
	writer.prints("1\n", "add", "shared/1", "gold", "1")
	writer.ok("resolve", "game-a/1", "order-1")
	reader.prints("1\n", "get", "game-a/1", "gold")
	reader.fails(invalid, "role writer", "add", "game-a/1", "gold", "1")
	writer.with(`{"partition":"game-a/1","ops":[{"partition":"shared/1","key":"gold","credit":1}]}`).ok("txn")
	writer.with(`{"partition":"game-a/1","ops":[{"key":"gold","move_to":"k","to_partition":"game-b/1"}]}`).fails(invalid, `in the partition "game-b/1"`, "txn")
	line := s.ok("export", "--no-ids", "--partition", "game-a/1")
	writer.with(line).ok("import", "--partition", "game-a/2")
	writer.with(s.ok("export", "--partition", "game-a/1", "--ids")).fails(failure, "nothing was imported: the input has request IDs", "import")
	for _, s := range []shell{writer, reader} {
		const denial = `in the partition "game-b/1"`
		s.ok("status")
		s.fails(invalid, denial, "get", "game-b/1", "gold")
		s.fails(invalid, denial, "scan", "game-b/1")
		s.fails(invalid, denial, "add", "game-b/1", "gold", "1", "--id", "order-1")
		s.fails(invalid, denial, "clear", "game-b/1")
		s.fails(unknown, denial, "resolve", "game-b/1", "order-1")
		s.with(line).fails(invalid, denial, "import", "--partition", "game-b/1", "--overwrite")
		for _, command := range [][]string{{"export"}, {"export", "--partition", "game-b/1"}, {"backup", filepath.Join(s.TempDir(), "b")}, {"freeze"}} {
			s.fails(failure, "role admin", command...)
		}
		s.fails(failure, "no ID was forgotten", "forget-ids", "game-a/1", "--all")
	}
}

func testLimitedGateway(s shell, c *testcluster.Cluster) {
	s = s.limited(transport.Writer, "game-a/")
	callsOn := func(partition string) []*api.Call {
		ops := []*api.Operation{{Action: &api.Operation_ClearPartition{ClearPartition: true}}}
		return []*api.Call{
			{Request: &api.Call_Commit{Commit: &api.CommitRequest{Partition: partition, RequestId: &api.CommitRequest_Id{Id: "order-1"}, Ops: ops}}},
			{Request: &api.Call_Read{Read: &api.ReadRequest{Partition: partition, Get: []string{"gold"}}}},
			{Request: &api.Call_Resolve{Resolve: &api.ResolveRequest{Partition: partition, RequestId: &api.ResolveRequest_Id{Id: "order-1"}}}},
		}
	}
	own, foreign := callsOn("game-a/3"), callsOn("game-b/1")
	guest := new("game-b/1")
	for _, call := range callsOn("game-a/4")[:2] {
		if commit := call.GetCommit(); commit != nil {
			commit.Ops[0].Partition = guest
		} else {
			call.GetRead().Scan = []*api.Scan{{Partition: guest}}
		}
		foreign = append(foreign, call)
	}
	both := &api.Calls{Calls: slices.Concat(own, foreign)}
	check := func(answers *api.Answers, err error) int {
		s.must(err)
		for _, a := range answers.GetAnswers() {
			if f, isOwn := a.GetFailure(), int(a.GetIndex()) < len(own); isOwn && f != nil || !isOwn && f.GetOutcome() != api.Outcome_INVALID {
				s.Errorf("got the answer %v", a)
			}
		}
		return len(answers.GetAnswers())
	}
	for _, protocol := range []connect.ClientOption{connect.WithGRPC(), connect.WithGRPCWeb(), connect.WithProtoJSON()} {
		gateway := s.gateway(c.Nodes()[0], protocol)
		alone := func(calls []*api.Call) []error {
			_, commit := gateway.Commit(s.ctx, calls[0].GetCommit())
			_, read := gateway.Read(s.ctx, calls[1].GetRead())
			_, resolve := gateway.Resolve(s.ctx, calls[2].GetResolve())
			return []error{commit, read, resolve}
		}
		s.must(errors.Join(alone(own)...))
		for i, err := range alone(foreign) {
			if connect.CodeOf(err) != connect.CodePermissionDenied {
				s.Errorf("%v got %v", foreign[i], err)
			}
		}
		if got := check(gateway.Batch(s.ctx, both)); got != len(both.Calls) {
			s.Errorf("a batch got %d answers", got)
		}
		stream, err := gateway.Stream(s.ctx)
		s.must(err)
		s.must(errors.Join(stream.Send(both), stream.CloseRequest()))
		for left := len(both.Calls); left > 0; {
			left -= check(stream.Receive())
		}
	}
	s.awaitLogs(c, `level=AUDIT msg=clear_partition certificate=writer from=127.0.0.1:\d+ partition=game-a/3 id=order-1`,
		`level=WARN msg="a call was denied" certificate=writer .*game-b/1`)
}

func testLimitedPaths(s shell, c *testcluster.Cluster) {
	s = s.limited(transport.Writer, "game-a/")
	for _, p := range c.All() {
		for path, want := range map[string]int{"/": 200, "/v1/status": 200, "/v1/overview": 200, "/metrics": 200, "/debug/pprof/heap": 403, "/internal/v1/snapshot": 403} {
			if code, text := s.request("GET", p, path, http.Header{}); code != want || strings.Contains(text, "game-b") {
				s.Errorf("%s on %s got %d, or names another game's partition: %.200s", path, p.Name, code, text)
			}
		}
	}
}

func testAudit(s shell, c *testcluster.Cluster) {
	farClear := filepath.Join(s.TempDir(), "clear.json")
	s.must(os.WriteFile(farClear, []byte(`{"partition":"new","id":"far","ops":[{"partition":"old","clear_partition":true}]}`), 0o600))
	ids := filepath.Join(s.TempDir(), "ids.jsonl")
	for _, call := range []struct{ command, name, details string }{
		{"clear old --id wipe", "clear_partition", "partition=old id=wipe applies=true"},
		{"clear old --id wipe", "clear_partition", "partition=old id=wipe applies=false"},
		{"txn " + farClear, "clear_partition", "partition=old id=far applies=true"},
		{"export " + ids + " --partition old --ids", "export", `shard=\d partition=old`},
		{"forget-ids old --all", "forget-ids", "partition=old"},
		{"import " + ids + " --partition copy", "import-ids", "partition=copy"},
		{"undrain node1", "undrain", `on="node node1"`},
		{"undrain node2 --cluster " + c.Members()[0].Address, "undrain", `on="node node2"`},
		{"freeze", "freeze", "shard=3"},
		{"thaw", "thaw", "shard=3"},
		{"export --partition game-b/1", "export", `shard=\d partition=game-b/1`},
		{"backup " + filepath.Join(s.TempDir(), "backup"), "backup", "shard=3"},
		{"verify", "request", `method=POST path="/admin/v1/verify\?shard=3"`},
	} {
		s.ok(strings.Fields(call.command)...)
		s.awaitLogs(c, fmt.Sprintf(`level=AUDIT msg=%s certificate=admin from=127.0.0.1:\d+ %s`, call.name, call.details))
	}
}

func TestNoMistakeMakesACertificateForAllPartitions(t *testing.T) {
	testcluster.Parallel(t)
	s, dir := newShell(t, ""), t.TempDir()
	issue := func(role string, more ...string) []string {
		return append([]string{"certs", "issue", "game-a", "--dir", dir, "--role", role}, more...)
	}
	s.ok("certs", "ca", "--dir", dir)
	s.fails(usage, "--partitions", issue("writer", "--partitions", "")...)
	s.fails(usage, "--partitions", issue("writer", "--partitions=")...)
	s.fails(failure, `the prefix ""`, issue("writer", "--partitions", ",game-a/")...)
	s.fails(failure, "over the limit", issue("writer", "--partitions", strings.Repeat("a,", 65))...)
	s.fails(failure, `end it with a separator, as in "game-a/"`, issue("writer", "--partitions", "game-a")...)
	s.fails(failure, "only a reader or a writer", issue("admin", "--partitions", "game-a/")...)
	s.ok(issue("writer", "--partitions", "game-a/", "--partitions", "spiel-ä/")...)
	s.fails(failure, "never lifts", issue("writer", "--renew")...)

	// Release 0.5.0 gives a role only for a unit that is exactly that role's.
	files := certs.Named(dir, "game-a")
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	s.must(err)
	if units := pair.Leaf.Subject.OrganizationalUnit; !slices.Equal(units, []string{"catena-writer:game-a/", "catena-writer:spiel-ä/"}) {
		t.Errorf("the units are %q", units)
	}
}
