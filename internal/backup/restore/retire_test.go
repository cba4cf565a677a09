package restore_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/retire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
)

func (s *site) retireAt(address, timeout string, args ...string) (notes string, code int) {
	var all strings.Builder
	code = cli.Main(s.t.Context(), append([]string{"retire", "--cluster", address, "--timeout", timeout}, args...), &cli.Console{Out: &all, Err: &all})
	return all.String(), code
}

func postTo(p *testcluster.Process, path, body string) (code int, answer string) {
	resp, err := http.Post("http://"+p.Address+path, "application/json", strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

// expectRetired requires the first answer of each node, in each protocol, to say so.
func (s *site) expectRetired() {
	s.t.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for _, node := range s.Nodes() {
		eventually(s.t, "the node answers", func() bool {
			code, answer := postTo(node, "/v1/read", `{"partition": "p", "get": ["gold"]}`)
			if code != 0 && (code != http.StatusBadRequest || !strings.Contains(answer, "retired")) {
				s.t.Errorf("JSON: %d %s", code, answer)
			}
			return code != 0
		})
		_, err := api.NewCatenaClient(&http.Client{Transport: transport}, "http://"+node.Address, connect.WithGRPC()).Read(s.t.Context(), new(api.ReadRequest))
		if connect.CodeOf(err) != connect.CodeFailedPrecondition {
			s.t.Errorf("gRPC: %v", err)
		}
	}
	s.refuses("is retired", "get", "p", "gold")
	s.refuses("is retired", "status")
	s.refuses("is retired", "thaw")
}

func TestARetiredClusterNeverAnswersAgainAndKeepsItsData(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 2})
	s.commit(catena.NewTxn("p").Add("gold", 7))
	id := s.client.ClusterID()
	s.refuses("not frozen", "retire", id)
	if code, answer := postTo(s.Nodes()[0], "/admin/retire/order", `{"cluster": "`+id+`"}`); code != http.StatusConflict {
		t.Fatalf("a node that takes writes answers an order with %d %s", code, answer)
	}
	s.run("freeze")
	s.refuses("no address leads to", "retire", "another")
	s.run("retire", id)
	s.expectRetired()
	if _, err := s.client.Read(t.Context(), catena.NewQuery("p").Get("gold")); !errors.Is(err, catena.ErrWrongCluster) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a client that was connected: %v", err)
	}
	s.run("retire", id)

	s.KillAll()
	for _, m := range s.Members() {
		check(t, os.RemoveAll(m.Dir))
	}
	check(t, s.StartAll())
	s.expectRetired()

	for _, node := range s.Nodes() {
		check(t, os.Remove(filepath.Join(node.Dir, retire.File)))
	}
	s.rebuildService("")
	if gold := s.run("get", "p", "gold"); strings.TrimSpace(gold) != "7" {
		t.Errorf("without their marks, the folders have %q", gold)
	}
}

func TestARetirementFailsUntilEveryServerHasStoredIt(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 5, Shards: 2})
	// The members' own ID now differs from the cluster's.
	s.rebuildService("")
	s.run("freeze")
	status := must(s.Status(t.Context()))
	id, off, gone := string(status.Cluster), s.Nodes()[3], s.Nodes()[4]
	member := s.Process(status.Membership[slices.IndexFunc(status.Membership, func(m admin.ServiceMember) bool { return !m.Leader })].Name)
	testcluster.Kill(off, gone, member)
	s.refuses("neither the name", "retire", id, "--destroyed", "typo")
	notes, code := s.retireAt(s.Nodes()[0].Address, "1s", id, "--destroyed", gone.Name)
	if code != 1 || !strings.Contains(notes, "node "+off.Name) || !strings.Contains(notes, "member "+member.Address) || strings.Contains(notes, "node "+gone.Name) {
		t.Fatalf("exit code %d: %s", code, notes)
	}
	check(t, errors.Join(off.Start(), member.Start()))
	s.run("retire", id, "--destroyed", gone.Name)
	if notes, code := s.retireAt(off.Address, "1s", id); code != 1 || !strings.Contains(notes, "1 of 8 servers") {
		t.Fatalf("exit code %d: %s", code, notes)
	}
	check(t, gone.Start())
	s.run("retire", id)
	s.KillAll()
	check(t, s.StartAll())
	s.expectRetired()
}
