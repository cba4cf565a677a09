package outside

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/retire"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// cloneNodes returns, not yet started, a process at another address on a copy of each node's folder.
func (r *rig) cloneNodes(t *testing.T) (clones []*testcluster.Process) {
	ports, err := testcluster.ReservePorts(testcluster.AnyRange, len(r.Nodes()))
	must(t, err)
	t.Cleanup(ports.Release)
	for i, n := range r.Nodes() {
		dir := filepath.Join(t.TempDir(), "copy")
		n.Pause()
		must(t, exec.CommandContext(r.ctx, "cp", "-a", "--sparse=always", n.Dir, dir).Run())
		n.Resume()
		clone := &testcluster.Process{Command: n.Command}
		clone.Address, clone.Log = launch.Loopback(ports.First+i), n.Log+".2"
		clone.Args = append(slices.Clone(n.Args), "--listen", clone.Address, "--dir", dir)
		t.Cleanup(clone.Kill)
		clones = append(clones, clone)
	}
	return clones
}

func TestNodesKeepTheirNamesFromTheirClones(t *testing.T) {
	testcluster.Parallel(t)
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}, TLS: true})
	address := r.Nodes()[0].Address
	r.run(address, "put", "realm", "gold", "100")
	clones := r.cloneNodes(t)
	r.run(address, "put", "realm", "gold", "700")

	paused := r.Nodes()[2]
	paused.Pause()
	r.await("the paused node is down", func() bool {
		status, err := r.Status(r.ctx)
		return err == nil && status.Current && status.Nodes[2].State == cluster.NodeDown
	})
	for _, clone := range clones {
		must(t, clone.Start())
	}
	for _, clone := range clones {
		r.await("the clone is turned away", func() bool { return strings.Contains(clone.LogTail(50), "has not been seen to end") })
	}
	status, err := r.Status(r.ctx)
	must(t, err)
	if slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return n.Address != r.Process(string(n.Name)).Address }) {
		t.Errorf("a clone has taken a name: %+v", status.Nodes)
	}
	paused.Resume()
	must(t, r.WaitWhole(r.ctx))
	if gold := r.run(address, "get", "realm", "gold"); strings.TrimSpace(gold) != "700" {
		t.Errorf("a read gives %q for 700", gold)
	}
}

func TestARetiredCloneDoesNotCountForItsOriginal(t *testing.T) {
	testcluster.Parallel(t)
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
	original, clone := r.Nodes()[0], r.cloneNodes(t)[0]
	must(t, clone.Start())
	r.await("the clone is turned away", func() bool { return strings.Contains(clone.LogTail(50), "has not been seen to end") })
	r.run(original.Address, "freeze")
	status, err := r.Wait(r.ctx, func(s *admin.Status) error { return launch.Whole(s, nil) })
	must(t, err)
	original.Kill()
	order := retire.Order{Network: new(transport.Network), Cluster: status.Cluster, Addresses: []string{clone.Address}, Patience: time.Second}
	operator := r.Admin()
	defer operator.Close()
	r.await("all that run are retired", func() bool {
		var servers int
		servers, err = order.CarryOut(r.ctx, operator)
		return servers == len(r.All())
	})
	if err == nil || !strings.Contains(err.Error(), "node "+original.Name) {
		t.Fatalf("the original's folder is not retired, and the order ends with %v", err)
	}
}

func TestClonesOfAWholeChainDoNotServeOlderData(t *testing.T) {
	testcluster.Parallel(t)
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}})
	address := r.Nodes()[0].Address
	r.run(address, "put", "realm", "gold", "100")
	clones := r.cloneNodes(t)
	// A head reports once a second, and only while its steps run.
	for range 30 {
		r.run(address, "put", "realm", "gold", "700")
		time.Sleep(100 * time.Millisecond)
	}
	for _, n := range r.Nodes() {
		n.Kill()
	}
	for _, clone := range clones {
		must(t, clone.Start())
	}
	r.await("the shard waits for newer disks", func() bool {
		status, err := r.Status(r.ctx)
		return err == nil && strings.Contains(status.Shards[0].Problem, "older than writes that were committed")
	})
	for i, n := range r.Nodes() {
		clones[i].Kill()
		must(t, n.Start())
	}
	must(t, r.WaitWhole(r.ctx))
	if gold := r.run(address, "get", "realm", "gold"); strings.TrimSpace(gold) != "700" {
		t.Errorf("a read gives %q for 700", gold)
	}
}
