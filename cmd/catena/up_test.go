package main

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestUpBringsTheSameDataBack(t *testing.T) {
	testcluster.Parallel(t)
	port := freePorts(t, 8)
	s, dir := newShell(t, launch.Loopback(port)), filepath.Join(t.TempDir(), "Bob's $data")
	up := s.start(s.command("up", "--dir", dir, "--port", strconv.Itoa(port), "--racks", "3", "--memory", "1GiB"))
	up.await("ready")
	checkDefaultCluster(s, port, dir)
	s.prints("7\n", "add", "realm", "gold", "7", "--id", "first")
	s.fails(failure, "is it still running?", "up", "--dir", dir)
	s.fails(failure, "choose others with --port", "up", "--dir", t.TempDir(), "--port", strconv.Itoa(port+7), "--nodes", "3")

	// The printed command brings a killed node back.
	victim := s.status().Nodes[1]
	s.must(syscall.Kill(victim.PID, syscall.SIGKILL))
	up.await("node2 ended")
	restarted := s.start(exec.CommandContext(s.ctx, "sh", "-c", "exec "+up.await("  ")))
	s.prints("8\n", "add", "realm", "gold", "1")
	_, err := launch.Await(s.ctx, s.network(), []string{s.cluster}, func(status *admin.Status) error {
		return rejoined(status, string(victim.Name), restarted.cmd.Process.Pid)
	})
	s.must(err)

	up.signal(syscall.SIGINT)
	restarted.signal(syscall.SIGTERM)
	up.exits(0)
	restarted.exits(0)
	s.must(launch.CheckPorts(port, 8))

	s.fails(failure, "--shards is 4, but this cluster was made with 16", "up", "--dir", dir, "--shards", "4")
	up = s.start(s.command("up", "--dir", dir, "--memory", "1GiB"))
	up.await("ready")
	s.prints("8\n", "get", "realm", "gold")
	s.prints("7\n", "add", "realm", "gold", "7", "--id", "first")
	up.signal(syscall.SIGTERM)
	up.exits(0)
	s.must(launch.CheckPorts(port, 8))
}

// checkDefaultCluster spells the JSON's field names out, since scripts rely on them.
func checkDefaultCluster(s shell, port int, dir string) {
	status := decode[struct {
		Nodes []struct {
			Name, Address, Rack, Dir, State string
			PID                             int
		}
		Shards []struct {
			ID, Epoch int
			Members   []struct{ Node, State string }
		}
	}](s, s.ok("status", "--json"))
	if len(status.Nodes) != 5 || len(status.Shards) != 16 {
		s.Fatalf("the status is %+v", status)
	}
	rackOf := map[string]string{}
	for i, n := range status.Nodes {
		if rackOf[n.Name] = n.Rack; n.Address != launch.Loopback(port+i) || n.PID == 0 || n.State != "up" || filepath.Dir(n.Dir) != dir {
			s.Errorf("node %d is %+v", i, n)
		}
	}
	for i, shard := range status.Shards {
		racks := map[string]bool{}
		for _, m := range shard.Members {
			racks[rackOf[m.Node]+" "+m.State] = true
		}
		if shard.ID != i || shard.Epoch == 0 || !racks["rack1 full"] || !racks["rack2 full"] || !racks["rack3 full"] {
			s.Errorf("shard %d is %+v", i, shard)
		}
	}
	if text := s.ok("status"); !strings.Contains(text, "16 take writes") || !strings.Contains(text, "node5") {
		s.Errorf("status printed:\n%s", text)
	}
}

func TestOneNodeIsEnoughAndNoChildOutlivesUp(t *testing.T) {
	testcluster.Parallel(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a child with its parent")
	}
	port := freePorts(t, 4)
	s := newShell(t, launch.Loopback(port))
	args := []string{"up", "--dir", t.TempDir(), "--port", strconv.Itoa(port), "--nodes", "1", "--replicas", "1", "--shards", "2", "--memory", "256MiB"}
	for _, want := range []string{"1\n", "2\n"} {
		up := s.start(s.command(args...))
		up.await("ready")
		s.prints(want, "add", "realm", "gold", "1")
		up.signal(syscall.SIGKILL)
		for launch.CheckPorts(port, 4) != nil {
			s.must(s.ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestUpEndsWhenNoNodeOfAnOldClusterStarts(t *testing.T) {
	testcluster.Parallel(t)
	port := freePorts(t, 6)
	s := newShell(t, launch.Loopback(port))
	args := []string{"up", "--dir", t.TempDir(), "--port", strconv.Itoa(port), "--nodes", "3", "--shards", "2", "--memory", "768MiB"}
	up := s.start(s.command(args...))
	up.await("ready")
	up.signal(syscall.SIGTERM)
	up.exits(0)

	cmd := s.command(args...)
	cmd.Env = append(cmd.Env, "CATENA_COPY_RATE=1")
	up = s.start(cmd)
	up.await("catena: --copy-rate is 1")
	up.exits(failure)
	s.must(launch.CheckPorts(port, 6))
}

func TestUpSaysWhyAChildCouldNotStart(t *testing.T) {
	testcluster.Parallel(t)
	port := freePorts(t, 6)
	s := newShell(t, launch.Loopback(port))
	cmd := s.command("up", "--dir", t.TempDir(), "--port", strconv.Itoa(port), "--nodes", "3")
	cmd.Env = append(cmd.Env, "CATENA_COPY_RATE=1")
	up := s.start(cmd)
	up.await("catena: --copy-rate is 1")
	up.exits(failure)
	s.must(launch.CheckPorts(port, 6))
}

func TestUpIsReadyAfterANodeWasRemoved(t *testing.T) {
	testcluster.Parallel(t)
	port := freePorts(t, 5)
	s := newShell(t, launch.Loopback(port))
	args := []string{"up", "--dir", t.TempDir(), "--port", strconv.Itoa(port), "--nodes", "2", "--replicas", "1", "--shards", "2", "--memory", "512MiB"}
	up := s.start(s.command(args...))
	up.await("ready")
	s.ok("drain", "node2")
	s.ok("wait")
	s.ok("remove", "node2")
	up.signal(syscall.SIGTERM)
	up.exits(0)
	s.start(s.command(args...)).await("ready")
}
