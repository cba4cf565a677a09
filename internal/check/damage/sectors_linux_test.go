package damage

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// mountLargeSectors returns a new XFS on a loop device with sectors of 16 KiB.
func mountLargeSectors(t *testing.T) string {
	run := func(args ...string) string {
		out, err := exec.Command(args[0], args[1:]...).CombinedOutput()
		if err != nil {
			t.Skipf("this needs root, xfsprogs and Linux 6.15; %q failed: %v: %s", args, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	undo := func(args ...string) {
		t.Cleanup(func() {
			if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
				t.Errorf("%q failed: %v: %s", args, err, out)
			}
		})
	}
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	run("truncate", "--size", "20G", image)
	device := run("losetup", "--find", "--show", "--sector-size", "16384", image)
	undo("losetup", "--detach", device)
	run("mkfs.xfs", "-b", "size=16384", "-s", "size=16384", device)
	run("mount", device, dir)
	undo("umount", dir)
	return dir
}

func TestANodeRunsOnSectorsOf16KiB(t *testing.T) {
	testcluster.Parallel(t)
	dir := mountLargeSectors(t)
	r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, MinCopies: 1}})
	node := r.Nodes()[0]
	r.writeItems()

	// The folder was written in blocks of 4 KiB.
	node.Kill()
	moved := filepath.Join(dir, node.Name)
	r.must(copyTree(node.Dir, moved, false))
	r.must(os.RemoveAll(node.Dir))
	r.must(os.Symlink(moved, node.Dir))
	r.must(node.Start())
	r.awaitWhole()
	r.scanItems()

	r.trimLogs(node)
	r.pay(100)
	node.Kill()
	r.must(node.Start())
	r.scanItems()
	if !r.pay(100).Replay {
		t.Error("the last write before the kill was lost")
	}
}
