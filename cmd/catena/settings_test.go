package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestServersReadTheirSettingsAsTheyWereMeant(t *testing.T) {
	testcluster.Parallel(t)
	port, dir := freePorts(t, 6), t.TempDir()
	s := newShell(t, launch.Loopback(port)+"; "+launch.Loopback(port+1))
	member := launch.Loopback(port + 3)
	start := func(args []string, variables ...string) *background {
		cmd := s.command(args...)
		cmd.Env = append(cmd.Env, variables...)
		return s.start(cmd)
	}
	start([]string{"membership"}, "CATENA_DIR="+filepath.Join(dir, "m")+"\r", "CATENA_LISTEN="+member+"\r", `CATENA_PEERS="`+member+`"`,
		"CATENA_SHARDS=010 # fixed for good", "CATENA_NODES=3 ")
	node := func(i int, rack string, args ...string) *background {
		return start(append([]string{"node", "--listen", launch.Loopback(port + i), "--dir", filepath.Join(dir, fmt.Sprint(i))}, args...),
			fmt.Sprintf("CATENA_NAME=db%d # first row", i), "CATENA_RACK="+rack, "CATENA_HOST=Host"+fmt.Sprint(i), "CATENA_MEMORY=0.25 GiB",
			// Only the last address leads to a member.
			fmt.Sprintf("CATENA_MEMBERSHIP=%s, %s, %s", launch.Loopback(port+4), launch.Loopback(port+5), member))
	}
	node(0, "rack1")
	node(1, "Rack1")
	odd := node(2, "rack1 # top row", "--name", "db2 # first row")
	s.ok("wait", "--for", "30s")

	// The folder has the name with its comment, and must go on under it.
	odd.signal(syscall.SIGTERM)
	odd.exits(0)
	node(2, "rack1 # top row")
	s.ok("wait", "--for", "30s")

	var status admin.Status
	s.must(json.Unmarshal([]byte(s.ok("status", "--json")), &status))
	var got []string
	for _, n := range status.Nodes {
		got = append(got, fmt.Sprintf("%s|%s|%s|%s", n.Name, n.Rack, n.Host, n.State))
	}
	want := []string{"db0|rack1|host0|up", "db1|rack1|host1|up", "db2 # first row|rack1|host2|up"}
	if !slices.Equal(got, want) || status.Settings.Shards != 10 {
		t.Errorf("the cluster has %d shards on %q, want 10 on %q", status.Settings.Shards, got, want)
	}
	if release := status.Nodes[0].Release; release == "" || release != status.Membership[0].Release {
		t.Errorf("a node's release is %q, and a member's %q", release, status.Membership[0].Release)
	}
}
