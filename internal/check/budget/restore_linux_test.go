//go:build !race

package budget

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
)

func TestARestoreOfManyShardsAtOnceFitsTheLeastBudget(t *testing.T) {
	const shards = 96
	dir := filepath.Join(t.TempDir(), "backup")
	run := func(c *testcluster.Cluster, verb string) {
		var notes strings.Builder
		args := []string{verb, dir, "--cluster", c.Address(), "--parallel", fmt.Sprint(shards), "--timeout", "2m"}
		if code := cli.Main(t.Context(), args, &cli.Console{Out: io.Discard, Err: &notes}); code != 0 {
			t.Fatalf("%s gave exit code %d: %s", verb, code, &notes)
		}
	}
	old := start(t, usual, launch.Settings{Nodes: 1, Replicas: 1, MinCopies: 1, Shards: shards})
	old.fill(sized(400, 1000), 1, text(400_000))
	run(old.Cluster, "backup")

	c := testcluster.New(t, testcluster.Options{
		Binary: *binary, Settings: launch.Settings{Nodes: 3, Shards: shards}, NodeMemory: small, MemberFlags: testcluster.PatientService,
	})
	run(c, "restore")
	for _, node := range c.Nodes() {
		if peak := bytesize.Size(old.status(node).VmHWM); peak > small {
			t.Errorf("%s had %d MiB of %v", node.Name, peak/bytesize.MiB, small)
		}
	}
}
