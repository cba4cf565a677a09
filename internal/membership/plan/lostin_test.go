package plan

import (
	"errors"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/knownbug"
)

func TestAHeadIsToldOfAnAcceptedLoss(t *testing.T) {
	l := release.Level2
	w := worldKnowing(t, l, l, l, l, l, l)
	chain := w.chain(0)
	w.kill(chain...)
	w.wantWaiting(time.Minute, "is down", chain...)
	w.commit(w.planner.Commands.AcceptLoss(0))
	w.await(time.Minute, "an open chain", func() bool { return w.config(0).Open })
	c := w.config(0)
	w.want(c.Era > 0 && c.LostIn == c.Era, "the era is %d, and that of the loss %d", c.Era, c.LostIn)
}

func TestAHeadIsToldOfALossAfterEveryForcedRecoveryAndNoOther(t *testing.T) {
	for _, way := range []string{"recover", "destroyed", "return"} {
		l := release.Level2
		w := worldKnowing(t, l, l, l, l, l)
		chain := w.chain(0)
		late := chain[2]
		w.kill(chain...)
		w.run(5 * time.Second)
		w.start(chain[0])
		w.start(chain[1])
		w.wantWaiting(time.Minute, "may be only on", late)
		switch way {
		case "recover":
			w.commit(w.planner.Commands.RecoverWithout([]string{string(late.Node)}))
		case "destroyed":
			w.commit(w.planner.Commands.DeclareDestroyed(late.Node))
		default:
			w.start(late)
		}
		w.await(time.Minute, "an open chain", func() bool { return w.config(0).Open })
		c := w.config(0)
		w.want((c.LostIn != 0) == (way != "return"), "after %s the era is %d, and that of the loss %d", way, c.Era, c.LostIn)
	}
}

func TestOnlyALossThatIsAcceptedAfterARebuildMayHaveForked(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		w := newWorld(t, 3, 3, 1, Options{})
		chain := w.chain(0)
		w.rememberChain()
		attestation := Attestation{Nodes: 3}
		if accepted {
			w.kill(chain[2])
			attestation.Stopped = []cluster.NodeName{chain[2].Node}
		}
		w.loseService()
		w.rebuild(attestation)
		if w.run(20 * time.Second); accepted {
			w.commit(w.planner.Commands.AcceptLoss(0))
		}
		w.await(time.Minute, "the shard opens", func() bool { return w.config(0).Open })
		c := w.config(0)
		w.want(c.LostIn != 0 && (c.ForkedIn == c.LostIn) == accepted, "the loss is of era %d, and the fork of %d", c.LostIn, c.ForkedIn)
	}
}

// An absent node may have another history, whose commits can be older than the end of the one that goes on.
func TestARebuildThatGoesOnWithoutANodeHasTheWholeHistoryChecked(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	absent := w.chain(0)[2]
	w.rememberChain()
	w.kill(absent)
	w.loseService()
	w.rebuild(Attestation{Nodes: 3, Stopped: []cluster.NodeName{absent.Node}})
	w.run(20 * time.Second)
	w.commit(w.planner.Commands.RecoverWithout([]string{string(absent.Node)}))
	w.await(time.Minute, "the shard opens", func() bool { return w.config(0).Open })
	var broken error
	if c := w.config(0); c.ForkedIn != c.Era {
		broken = errors.New("its check reads only the parts since the end of its own history")
	}
	knownbug.Shows(t, "a check misses another history that only absent nodes had", broken)
}
