package outside

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// mockCgroup is what the kernel shows a process whose slice, and not its own unit, has a limit of 1 GiB.
type mockCgroup struct {
	membership, fileSystem string
	files                  map[string]string
}

var (
	cgroupV1 = mockCgroup{"4:memory:/slice/unit", "cgroup cgroup rw,memory", map[string]string{
		"slice/unit/memory.limit_in_bytes": "9223372036854771712", "slice/unit/memory.stat": "hierarchical_memory_limit 1073741824",
	}}
	cgroupV2 = mockCgroup{"0::/slice/unit", "cgroup2 cgroup2 rw", map[string]string{"slice/unit/memory.max": "max", "slice/memory.max": "1073741824"}}
)

// around returns a command that sees the mock in place of its real cgroup.
func (m mockCgroup) around(t *testing.T, args ...string) []string {
	dir := t.TempDir()
	for name, text := range m.files {
		write(t, filepath.Join(dir, "groups", name), text+"\n")
	}
	write(t, filepath.Join(dir, "cgroup"), m.membership+"\n")
	write(t, filepath.Join(dir, "mountinfo"), fmt.Sprintf("30 20 0:26 / %s/groups rw - %s\n", dir, m.fileSystem))
	const script = `for file in cgroup mountinfo; do mount --bind "$0/$file" /proc/$$/$file || exit; done; exec "$@"`
	return append([]string{"sh", "-c", script, dir}, args...)
}

func TestTheDefaultMemoryFollowsACgroupsLimit(t *testing.T) {
	if !isolate(t) {
		return
	}
	mocks := map[string]mockCgroup{"node1": cgroupV1, "node2": cgroupV2}
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, Prepare: func(c *launch.Command) {
		if mock, limited := mocks[c.Name]; limited {
			flag := slices.Index(c.Args, "--memory")
			c.Args = mock.around(t, slices.Delete(c.Args, flag, flag+2)...)
		}
	}})
	for name := range mocks {
		r.expectBudget(r.Process(name), 512<<20)
	}

	ctx, stop := context.WithCancel(r.ctx)
	args := cgroupV2.around(t, binary(t), "up", "--dir", t.TempDir(), "--nodes", "4", "--shards", "4")
	up := exec.CommandContext(ctx, args[0], args[1:]...)
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	output, err := up.StdoutPipe()
	must(t, err)
	must(t, up.Start())
	defer func() { stop(); _ = up.Wait() }()
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "ready"); {
	}
	r.expectBudget(&testcluster.Process{Command: launch.Command{Name: "the first node of up", Address: "127.0.0.1:7400"}}, 128<<20)
}

func (r *rig) expectBudget(node *testcluster.Process, want uint64) {
	text, err := r.get(node, cluster.StatsPath)
	must(r.T, err)
	var stats cluster.Stats
	must(r.T, json.Unmarshal([]byte(text), &stats))
	if stats.MemoryBudget != want {
		r.Errorf("%s has a budget of %d MiB, want %d", node.Name, stats.MemoryBudget>>20, want>>20)
	}
}
