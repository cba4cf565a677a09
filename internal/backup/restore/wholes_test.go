package restore_test

import (
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAPartThatARestoreFinishesIsNoHalf(t *testing.T) {
	testcluster.Parallel(t)
	alone := launch.Settings{Nodes: 1, Shards: 3, Replicas: 1, MinCopies: 1}
	s, restored := start(t, alone), start(t, alone)
	stop := bazaar(t, s)
	var dir string
	eventually(t, "a backup with a hold or a decision", func() bool {
		dir = s.backup()
		counts, _ := readManifest(t, dir).Total()
		return counts.Others > 0
	})
	stop()
	restored.run("restore", dir)
	// A read waits for the holds on its keys.
	_, err := restored.client.Get(t.Context(), "tolls", "gold")
	check(t, err)
	// It has no parts from before its restore, so it cannot clear the whole hour.
	restored.refuses("the commits that are still kept have all their parts", "half-applied", "--since", "1h")
}
