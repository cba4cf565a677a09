package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// stopBesideASlowNode leaves the only shard with one full copy.
func stopBesideASlowNode(t *testing.T) (w *world, slow *machine) {
	w = pacedWorld(t, 8, 4, 1, Options{})
	slow, stopping := w.chain(0)[1], w.chain(0)[0]
	setPace(paceOf(cluster.Sync, 0.02), slow)
	w.await(time.Second, "the slow node is replaced", func() bool { return w.places(slow) == 0 })
	w.run(time.Second)
	stopping.leaving = true
	w.await(time.Second, "the other has left", func() bool { return w.places(stopping) == 0 })
	w.kill(stopping)
	w.want(len(w.config(0).FullMembers()) == 1, "the chain is %v", w.config(0).Members)
	return w, slow
}

func TestALastCopySendsNoSnapshotWhileANodeLacksOnlySomeLog(t *testing.T) {
	w, _ := stopBesideASlowNode(t)
	w.await(200*ms, "there is a second full copy", func() bool { return len(w.config(0).FullMembers()) == 2 })
	w.run(time.Minute)
	w.want(w.snapshots == 0, "%d snapshots", w.snapshots)
}

func TestALastCopyWaitsOnlySecondsForANodeThatDoesNotCatchUp(t *testing.T) {
	w, slow := stopBesideASlowNode(t)
	slow.copyOf(0).everFull, w.copyTime = false, time.Hour
	w.await(6*time.Second, "the stand-in copies too", func() bool {
		return slices.ContainsFunc(w.config(0).Members, func(m cluster.Member) bool { return m.Role == cluster.Joiner && m.Node != slow.Node })
	})
}
