package restore_test

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestABackupThatWasTakenOverLeavesTheCutToItsSuccessor(t *testing.T) {
	testcluster.Parallel(t)
	s, dir := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}), filepath.Join(t.TempDir(), "backup")
	fill(s, 2)
	first := s.spawn("backup", dir, "--rate", "20KiB")
	awaitProgress(t, dir, aPiece)
	// The command may be about to replace the progress.
	eventually(t, "the first command has seen a successor", func() bool {
		restore.TakeOver(t, dir)
		return first.State() != nil
	})
	if first.endsWith("has taken it over"); len(cutsOf(s.Nodes()[0], "")) == 0 {
		t.Error("the node has dropped the cut")
	}
	if notes := s.spawn("backup", dir).succeeds("^carrying on"); strings.Contains(notes, "starting again") {
		t.Errorf("the successor says %s", notes)
	}
}
