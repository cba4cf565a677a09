package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// twoChains returns a cluster whose two chains share no node.
func twoChains(t *testing.T) (w *world, ours, theirs []*machine) {
	w = newWorld(t, 6, 3, 2, Options{})
	ours, theirs = w.chain(0), w.chain(1)
	w.want(!slices.ContainsFunc(ours, func(m *machine) bool { return slices.Contains(theirs, m) }), "the chains share a node")
	return w, ours, theirs
}

// cutPower restarts the service and these machines. The others stay dark.
func (w *world) cutPower(back ...*machine) {
	w.kill(w.machines...)
	w.elect()
	w.commit(w.planner.Restarted(), nil)
	w.startAll(back...)
	w.run(20 * time.Second)
}

func TestAShardResumesFromFoldersOnceEveryChainIsHeard(t *testing.T) {
	for name, c := range map[string]struct {
		back, wiped int
		short, open bool
	}{
		"no member of the other chain": {back: 0},
		"one of its three":             {back: 1},
		"two of its three":             {back: 2, open: true},
		"two, one with an empty disk":  {back: 2, wiped: 1},
		"all, two with empty disks":    {back: 3, wiped: 2, open: true},
		"one of a chain of two":        {back: 1, short: true},
		"both of a chain of two":       {back: 2, short: true, open: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, ours, theirs := twoChains(t)
			if c.short {
				theirs, w.state.Shard(1).Config.Members = theirs[:2], w.config(1).Members[:2]
			}
			for _, m := range theirs[:c.wiped] {
				m.wipe()
			}
			w.cutPower(slices.Concat(ours, theirs[:c.back])...)
			e := w.planner.Status.Explain(0)
			w.want(e.Available == c.open && w.state.Shard(0).ForcedAt == 0, "the shard is available: %v, and was forced at %d: %s", e.Available, w.state.Shard(0).ForcedAt, e.Problem)
			if c.open {
				return
			}
			w.want(strings.Contains(e.Problem, "other chains") && len(e.WaitsFor) == len(theirs)-c.back, "the status does not show the wait: %+v", e)
			w.startAll(theirs[c.back:]...)
			w.await(time.Minute, "the shard opens", func() bool { return w.config(0).Open })
			w.want(w.state.Shard(0).ForcedAt == 0, "the recovery counts as forced")
		})
	}
}

func TestAnOperatorEndsTheWaitForAnotherChain(t *testing.T) {
	w, ours, theirs := twoChains(t)
	w.cutPower(ours...)
	var names []string
	for _, name := range w.planner.Status.Explain(0).RecoversWithout {
		names = append(names, string(name))
	}
	w.want(len(names) == len(theirs), "the status offers to go on without %v", names)
	w.commit(w.planner.Commands.RecoverWithout(names))
	w.await(time.Minute, "the shard opens", func() bool { return w.config(0).Open })
	w.want(!w.planner.Status.Explain(1).Available && w.state.Shard(0).ForcedAt > 0, "the word covers too much, or leaves no mark")
}

func TestAResumedShardSurveysOnlyIfAFolderHasHadOtherRanges(t *testing.T) {
	moved := &cluster.Config{Shard: 1, Ranges: cluster.RangeTable{{HashRange: cluster.HashRange{Last: 9}, Shard: 1, Since: 77}}}
	moving := &cluster.Config{Shard: 1, Spell: 1, SpellIn: 1}
	for _, known := range []*cluster.Config{{}, moved, moving} {
		w, ours, theirs := twoChains(t)
		w.config(0).Count, w.config(1).Count = 2, 2
		theirs[1].Layout = cluster.Layout(0).With(known)
		w.cutPower(slices.Concat(ours, theirs[:2])...)
		c := w.config(0)
		w.want(c.Open && (c.Doubt != 0) == (known.Shard == 1), "with %+v in a folder, the shard is %+v", known, c)
	}
}

func TestADisputeOutlastsTheFolderThatShowedIt(t *testing.T) {
	w, ours, theirs := twoChains(t)
	w.config(0).Count, w.config(1).Count = 2, 2
	ours[0].Layout = 7
	w.cutPower(slices.Concat(ours, theirs[:2])...)
	w.want(w.config(0).Open && !w.config(1).Open, "the whole chain alone should have opened")
	w.kill(ours[0])
	ours[0].Layout = 0
	w.startAll(ours[0])
	w.run(time.Second)
	w.startAll(theirs[2])
	w.await(time.Minute, "the other shard opens", func() bool { return w.config(1).Open })
	w.want(w.config(1).Doubt != 0, "it has opened without a survey")
}

func TestOneRunningMemberDoesNotVouchForARestartedService(t *testing.T) {
	for _, witnessReturns := range []bool{true, false} {
		w, ours, _ := twoChains(t)
		w.kill(ours[:2]...)
		w.elect()
		w.commit(w.planner.Restarted(), nil)
		w.run(time.Minute)
		e := w.planner.Status.Explain(0)
		w.want(!e.Available && len(e.RecoversWithout) == 2 && strings.Contains(e.Problem, "since the membership service restarted"), "the shard does not wait for a second member: %+v", e)
		if witnessReturns {
			w.startAll(ours[0])
		} else {
			w.commit(w.planner.Commands.RecoverWithout([]string{string(ours[0].Node), string(ours[1].Node)}))
		}
		w.await(time.Minute, "the shard opens", func() bool { return w.config(0).Open })
		w.want(w.state.Shard(0).ForcedAt == 0 == witnessReturns, "it was forced at %d", w.state.Shard(0).ForcedAt)
	}
}

func TestADisputeCallsForASurveyAlthoughTheEpochHasHadOne(t *testing.T) {
	w, ours, theirs := twoChains(t)
	w.config(0).Count, w.config(1).Count = 2, 2
	surveyed := w.config(0).Epoch
	w.config(0).Doubt, theirs[1].Layout = surveyed, 7
	w.cutPower(slices.Concat(theirs, ours)...)
	w.want(w.config(0).Open && w.config(0).Doubt > surveyed, "the shard is %+v", w.config(0))
}

func TestASuspendedChainStillNeedsItsWitnesses(t *testing.T) {
	w, ours, _ := twoChains(t)
	w.kill(ours[:2]...)
	w.elect()
	w.commit(w.planner.Restarted(), nil)
	w.planner.sync()
	w.planner.repairer.suspend(w.planner.shards[0])
	w.commit(w.planner.change(), nil)
	w.run(time.Minute)
	w.want(!w.config(0).Open, "it has gone on from one member: %+v", w.config(0))
}
