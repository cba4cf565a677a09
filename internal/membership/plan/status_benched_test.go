package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func benchedWorld(t *testing.T) (*world, *machine) {
	w := pacedWorld(t, 8, 4, 1, Options{})
	slow := w.chain(0)[1]
	w.want(w.planner.Status.Benched(0) == "", "a whole shard does without %s", w.planner.Status.Benched(0))
	setPace(paceOf(cluster.Sync, 0.05), slow)
	w.run(time.Second)
	w.want(w.planner.Status.Benched(0) == slow.Node, "%q is benched", w.planner.Status.Benched(0))
	return w, slow
}

func TestANodeIsBenchedUntilItHasCaughtUp(t *testing.T) {
	w, slow := benchedWorld(t)
	setPace(quick, slow)
	w.await(5*time.Second, "it is no longer benched", func() bool { return w.planner.Status.Benched(0) == "" })
	w.want(len(w.config(0).FullMembers()) == 3, "the chain is %v", w.config(0).Members)
}

func TestANodeThatHasStoppedOrRestartedIsNotBenched(t *testing.T) {
	w, slow := benchedWorld(t)
	w.kill(slow)
	w.want(w.planner.Status.Benched(0) == "", "a dead node is benched")
	w.start(slow)
	w.await(10*time.Second, "it is called slow again", func() bool {
		w.want(w.planner.Status.Benched(0) == "", "a run that never was a full member is benched")
		return w.info(slow).Run == slow.Run && w.info(slow).State == cluster.NodeSlow
	})
}

func TestAnyMemberCanStopBesideABenchedNode(t *testing.T) {
	for place := range 3 {
		w, _ := benchedWorld(t)
		w.kill(w.chain(0)[place])
		w.run(2 * time.Second)
		w.want(w.commitAt[0] == w.now && w.longest <= 150*ms, "without member %d it waited %v", place, w.longest)
	}
}
