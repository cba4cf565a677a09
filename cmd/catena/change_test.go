package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// watchCopies fails the test if a status shows a shard with too few full
// members, until the function that it returns is called.
func watchCopies(c *testcluster.Cluster, s shell) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	stopped, operator := make(chan struct{}), c.Admin()
	go func() {
		defer close(stopped)
		defer operator.Close()
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			status, err := operator.Status(ctx)
			if err != nil {
				continue
			}
			for _, shard := range status.Shards {
				full := slices.DeleteFunc(slices.Clone(shard.Members), func(m admin.Member) bool { return m.State != cluster.Full })
				if len(full) < status.Settings.Replicas {
					s.Errorf("shard %d is down to %+v", shard.ID, shard.Members)
					return
				}
			}
		}
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	s.Cleanup(stop)
	return stop
}

func (l *load) auditWithoutErrors() {
	l.Helper()
	l.awaitTrades()
	failed := l.failed.Load()
	if l.audit(); failed > 0 {
		l.Errorf("%d calls were neither applied nor refused, the first with: %v", failed, *l.firstFailure.Load())
	}
}

func TestANodeGetsItsShareAndAnotherRetiresWithoutCostingACopy(t *testing.T) {
	testcluster.Parallel(t)
	c := testcluster.New(t, testcluster.Options{
		Settings: launch.Settings{Nodes: 3, Shards: 8}, TLS: true, MemberFlags: testcluster.PatientService,
		// A node that shares one of three racks gets only a share of that rack's copies.
		Prepare: func(c *launch.Command) {
			if c.Name == "node4" {
				c.Args = append(c.Args, "--rack", "rack4")
			}
		},
	})
	s := asAdmin(t, c)
	load, stop := startLoadWithin(s, patience), watchCopies(c, s)
	s.fails(failure, "add a node first", "drain", "node1")
	s.fails(failure, "3 of 4 nodes", "wait", "--nodes", "4", "--for", "4s")

	added, err := c.AddNode()
	s.must(err)
	s.awaitRejoined(c, added)
	s.ok("wait", "--nodes", "4")
	// Under this load a share is one of calls, which a few busy shards can fill. Only without it are the counts even.
	load.awaitTrades()
	load.stop()
	_, err = c.Wait(s.ctx, func(status *admin.Status) error {
		if !status.Whole || slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return n.Replicas != 6 }) {
			return fmt.Errorf("the nodes are %+v", status.Nodes)
		}
		return nil
	})
	s.must(err)
	load.start()

	s.ok("drain", "node1")
	s.ok("wait")
	s.must(c.Process("node1").Stop(time.Minute))
	s.ok("remove", "node1")
	if nodes := s.status().Nodes; len(nodes) != 3 || nodes[0].Name != "node2" {
		t.Errorf("the nodes are %+v", nodes)
	}
	stop()
	load.auditWithoutErrors()
}

func TestARollingRestartCausesNoClientError(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	for name, nodes := range map[string]int{"with a spare node": 4, "with no spare node": 3} {
		t.Run(name, func(t *testing.T) {
			testcluster.Long(t)
			c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: nodes, Shards: 8}, TLS: true})
			s := asAdmin(t, c)
			load := startLoadWithin(s, patience)
			for _, p := range c.All() {
				s.must(p.Stop(time.Minute))
				load.awaitTrades()
				s.must(p.Start())
				s.ok("wait")
			}
			load.auditWithoutErrors()
		})
	}
}

func TestAStoppingNodeFinishesItsJSONCalls(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c, s := smallCluster(t, 4)
	node := c.Nodes()[0]
	conn, err := net.Dial("tcp", node.Address)
	s.must(err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	expect := func(request, want string) {
		_, err := io.WriteString(conn, request)
		s.must(err)
		resp, err := http.ReadResponse(replies, nil)
		s.must(err)
		defer resp.Body.Close()
		if body, _ := io.ReadAll(resp.Body); !strings.Contains(resp.Status+string(body), want) {
			t.Fatalf("got %s %s, want %s", resp.Status, body, want)
		}
	}
	const body = `{"partition":"p","id":"order-1","ops":[{"key":"gold","add":1}]}`
	head := fmt.Sprintf("POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n", len(body))
	expect(head+"\r\n"+body, `"APPLIED"`)
	expect(head+"Expect: 100-continue\r\n\r\n", "100 Continue")

	stopped := make(chan error)
	go func() { stopped <- node.Stop(time.Minute) }()
	for ; ; time.Sleep(5 * time.Millisecond) {
		probe, err := net.Dial("tcp", node.Address)
		if err != nil {
			break
		}
		_ = probe.Close()
	}
	expect(body, `"APPLIED","replay":true`)
	s.must(<-stopped)
}

// A later release's files are refused, and the process says which format it met.
func TestUnknownDiskFormatsAreRefusedByName(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
	s := newShell(t, c.Address())
	s.ok("add", "realm", "gold", "5")
	c.KillAll()
	nodes := c.Nodes()
	for _, format := range []struct {
		of            *testcluster.Process
		now, to, want string
	}{
		{nodes[0], "catena node folder, format ", "catena node folder, format 70", `format version "70`},
		{nodes[1], "v1-", "v7-", "format version 7"},
		{nodes[2], "format-", "format-7", `format "7`},
		{c.Members()[0], "catena membership log ", "catena membership log 7", "catena membership log 7"},
	} {
		s.must(filepath.WalkDir(format.of.Dir, func(path string, entry os.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			if rest, ok := strings.CutPrefix(entry.Name(), format.now); ok {
				return os.Rename(path, filepath.Join(filepath.Dir(path), format.to+rest))
			}
			data, err := os.ReadFile(path)
			if rest, ok := strings.CutPrefix(string(data), format.now); ok {
				err = os.WriteFile(path, []byte(format.to+rest), 0o600)
			}
			return err
		}))
		s.fails(failure, format.want, format.of.Args[1:]...)
	}
}
