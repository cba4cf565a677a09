package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func (w *world) inNoChain(machines []*machine) bool {
	return !slices.ContainsFunc(machines, func(m *machine) bool { return w.places(m) > 0 })
}

func TestASlowRackLeavesItsChainsUntilItIsWell(t *testing.T) {
	for _, racks := range []int{3, 4} {
		for g := range cluster.Gauges {
			if g == cluster.Trip && racks == 3 {
				continue
			}
			t.Run(fmt.Sprintf("%v in one of %d", g, racks), func(t *testing.T) {
				t.Parallel()
				w := pacedWorld(t, 12, racks, 48, Options{})
				// With the rack, these are over a third of the nodes.
				noisy := paceOf(cluster.Sync, 0.001)
				noisy.Of[cluster.Sync].Most = 0.015
				setPace(noisy, w.rack("rack0")[:2]...)
				rack := w.rack("rack1")
				setPace(paceOf(g, 0.04), rack...)
				w.await(time.Second, "it is replaced", func() bool { return w.inNoChain(rack) })
				w.run(time.Second)
				w.changes = nil
				w.run(20 * time.Second)
				info := w.info(rack[0])
				w.want(w.epochs() == 0 && info.State == cluster.NodeSlow && info.SlowCause == g.String(), "%d further epochs, and %+v", w.epochs(), info)
				setPace(quick, rack...)
				w.awaitWhole(10 * time.Second)
				w.want(w.snapshots == 0, "%d snapshots", w.snapshots)
			})
		}
	}
}

func TestASlowRackReturnsOnlyIfTheOthersStayAsSlow(t *testing.T) {
	t.Parallel()
	w, slow := pacedWorld(t, 12, 4, 24, Options{}), paceOf(cluster.Sync, 0.04)
	rack := w.rack("rack1")
	setPace(slow, rack...)
	w.run(2 * time.Second)
	w.changes = nil
	setPace(slow, w.machines...)
	w.run(2 * time.Second)
	setPace(quick, w.machines...)
	setPace(slow, rack...)
	w.run(20 * time.Second)
	w.want(w.epochs() == 0 && w.inNoChain(rack), "%d epochs for a passing delay of the others", w.epochs())
	setPace(slow, w.machines...)
	w.awaitWhole(15 * time.Second)
}

func TestADistantFourthRackKeepsItsPlacesBelowARaisedSlowFrom(t *testing.T) {
	t.Parallel()
	w := pacedWorld(t, 12, 4, 24, Options{Detection: Detection{SlowFrom: 40 * ms}})
	setPace(paceOf(cluster.Trip, 0.03), w.rack("rack1")...)
	w.run(time.Minute)
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

func TestWhatNothingCanReplaceKeepsItsPlacesAndIsNamed(t *testing.T) {
	onFullCores := func(g cluster.Gauge, reading float32) *cluster.Pace {
		p := paceOf(g, reading)
		p.CPULoad = 0.7
		return p
	}
	secondRack := func(w *world) []*machine { return w.rack("rack1") }
	for name, c := range map[string]struct {
		racks      int
		slow       func(*world) []*machine
		pace, rest *cluster.Pace
		says       string
	}{
		"a distant rack of three":         {3, secondRack, paceOf(cluster.Trip, 0.03), quick, "round trips to other nodes take 30ms"},
		"a very distant one":              {3, secondRack, paceOf(cluster.Trip, 0.15), quick, "take 150ms"},
		"one rack of two":                 {2, secondRack, paceOf(cluster.Sync, 0.04), quick, "syncs take 40ms"},
		"the first rack to feel overload": {4, secondRack, onFullCores(cluster.Lag, 0.04), onFullCores(cluster.Lag, 0.002), "waits for a CPU"},
		"half of each rack":               {3, func(w *world) []*machine { return w.machines[:6] }, paceOf(cluster.Sync, 0.04), quick, "syncs take 40ms"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := pacedWorld(t, 12, c.racks, 24, Options{})
			slow := c.slow(w)
			setPace(c.rest, w.machines...)
			setPace(c.pace, slow...)
			w.run(time.Second)
			w.want(w.info(slow[0]).Why == "", "a passing queue is named: %+v", w.info(slow[0]))
			w.run(30 * time.Second)
			w.want(w.epochs() == 0, "%d epochs", w.epochs())
			for _, m := range w.machines {
				info, isSlow := w.info(m), slices.Contains(slow, m)
				w.want(info.State == cluster.NodeUp && strings.Contains(info.Why, c.says) == isSlow && (info.SlowCause != "") == isSlow, "%+v", info)
			}
			setPace(quick, w.machines...)
			w.run(100 * ms)
			w.want(w.info(slow[0]).Why == "", "once it is well: %+v", w.info(slow[0]))
		})
	}
}

// Machines whose hosts took their cores have read 47 ms (journal/slow-racks.md).
func TestAWeakMachineAmongNoisyOnesIsReplacedAndStaysOutLongerEachTime(t *testing.T) {
	t.Parallel()
	w := pacedWorld(t, 12, 4, 24, Options{})
	noisy, queued := paceOf(cluster.Trip, 0.005), paceOf(cluster.Trip, 0.047)
	noisy.Of[cluster.Trip].Most = 0.02
	setPace(noisy, w.machines...)
	w.run(time.Second)
	weak := w.machines[0]
	weak.pace = func() *cluster.Pace {
		if w.places(weak) > 0 {
			return queued
		}
		return noisy
	}
	for _, away := range []time.Duration{time.Second, 30 * time.Second, time.Minute} {
		w.await(6*time.Second, "it is replaced", func() bool { return w.places(weak) == 0 })
		took := w.await(away+5*time.Second, "it is tried again", func() bool { return w.places(weak) > 0 })
		w.want(took >= away-100*ms, "it was tried again after %v, not %v", took, away)
	}
}

func TestAnOverloadThatSomeFeelThreeTimesAsMuchEvictsNobody(t *testing.T) {
	w := pacedWorld(t, 12, 4, 24, Options{})
	setPace(paceOf(cluster.Trip, 0.04), w.machines...)
	w.run(time.Second)
	setPace(paceOf(cluster.Trip, 0.12), slices.Concat(w.rack("rack1"), w.machines[:1])...)
	w.run(30 * time.Second)
	w.want(w.epochs() == 0, "%d epochs", w.epochs())
}

// Machines that all lost packets had queues like these.
func TestTheBusiestNodeOfAnOverloadedNetworkKeepsItsPlaces(t *testing.T) {
	w := pacedWorld(t, 12, 3, 24, Options{})
	queued := paceOf(cluster.Trip, 0.03)
	queued.Of[cluster.Trip].Most = 0.8
	setPace(queued, w.machines...)
	w.run(time.Second)
	setPace(paceOf(cluster.Trip, 2.5), w.machines[0])
	w.run(30 * time.Second)
	w.want(w.places(w.machines[0]) > 0, "it was replaced")
}

func TestASlowRackIsFoundAmongNodesThatCameRackByRack(t *testing.T) {
	t.Parallel()
	const nodes = 160
	w := emptyWorld(t, nodes, Options{FirstNodes: nodes})
	for i := range nodes {
		w.add(fmt.Sprint("rack", 4*i/nodes))
	}
	setPace(quick, w.machines...)
	w.awaitWhole(5 * time.Second)
	rack := w.rack("rack1")
	setPace(paceOf(cluster.Sync, 0.04), rack...)
	w.await(time.Second, "it is replaced", func() bool { return w.inNoChain(rack) })
}

func TestAnEarlierDelayOfAllDisksDoesNotExcuseASlowRack(t *testing.T) {
	w := pacedWorld(t, 12, 4, 24, Options{})
	setPace(paceOf(cluster.Sync, 0.05), w.machines...)
	w.run(2 * time.Second)
	rack := w.rack("rack1")
	setPace(quick, w.machines...)
	setPace(paceOf(cluster.Sync, 0.04), rack...)
	w.await(6*time.Second, "it is replaced", func() bool { return w.inNoChain(rack) })
}
