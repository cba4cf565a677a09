package plan

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/knownbug"
)

func TestChainsGoOnWhileHalfOfTheNodesHardlyRun(t *testing.T) {
	w := pacedWorld(t, 12, 4, 24, Options{})
	starved := w.machines[:6]
	setPace(paceOf(cluster.Lag, 0.5), starved...)
	w.starve(starved, 5*time.Second, 30*time.Second)
	var broken error
	if w.longest > 3*time.Second {
		broken = fmt.Errorf("a chain waited %v, through %d epochs", w.longest, w.epochs())
	}
	knownbug.Shows(t, "a chain whose full members are all starved waits for them", broken)
}

func TestANodeThatLagsTakesNoCallsForLargeShardsWhileARackIsAway(t *testing.T) {
	w, weak, _ := laggingWorld(t, func(*world) {})
	w.copyTime = time.Minute
	for _, s := range w.planner.shards {
		s.size = 60 * usualCopyRate
	}
	stopSecondRack(w)
	w.run(3 * time.Second)
	var broken error
	for id := range cluster.ShardID(laggingShards) {
		if full := w.config(id).FullMembers(); full[0].Node == weak.Node || full[len(full)-1].Node == weak.Node {
			broken = fmt.Errorf("the full members of shard %d are %v", id, full)
		}
	}
	knownbug.Shows(t, "a node that lags is a head or a tail until a stand-in has copied the shard", broken)
}

func TestAChainGoesOnInARackThatTheLeaderHardlyHears(t *testing.T) {
	w, near, far := splitWorld(t)
	for i := range near {
		near[i].cannotSee, far[i].cannotSee = far, near
	}
	w.run(5 * time.Second)
	w.want(w.membersIn(far) == 3, "the chain is %v", w.config(0).Members)
	unheard := func(d time.Duration) {
		for _, m := range far {
			m.offline = true
		}
		w.run(d)
		for _, m := range far {
			m.offline = false
		}
	}
	for range 10 {
		unheard(150 * ms)
		w.run(150 * ms)
	}
	// Checks now pass by luck, as they do under a heavy loss.
	for _, m := range w.machines {
		m.cannotSee = nil
	}
	for end := w.now + time.Second; w.now < end && w.config(0).Open; {
		w.step()
	}
	unheard(4 * time.Second)
	var broken error
	if waited := w.now - w.commitAt[0]; waited > 3*time.Second {
		broken = fmt.Errorf("it has waited for %v", waited)
	}
	knownbug.Shows(t, "a planned epoch stops a working chain in a rack that the leader hardly hears", broken)
}
