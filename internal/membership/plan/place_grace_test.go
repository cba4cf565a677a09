package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestNewLeadersGoOnWithTheGracePeriod(t *testing.T) {
	const grace = 30 * time.Second
	w := newWorld(t, 6, 6, 4, Options{StandInGrace: grace})
	w.kill(w.chain(0)[1])
	start := w.now
	for w.snapshots == 0 {
		w.want(w.now-start < grace*3/2, "nothing is rebuilt after %v", w.now-start)
		w.run(4 * time.Second)
		w.elect()
	}
	w.want(w.now-start >= grace, "the rebuild started after %v", w.now-start)
	w.awaitWhole(5 * time.Second)
	w.run(time.Second)
	clock := w.state.Clock()
	w.run(5 * time.Second)
	w.want(w.state.Clock() == clock, "the changes went on for %v after the rebuild", w.state.Clock()-clock)
}

func TestTimeWithoutALeaderUsesUpNoGrace(t *testing.T) {
	w := newWorld(t, 6, 6, 4, Options{StandInGrace: 10 * time.Second})
	m := w.chain(0)[1]
	w.kill(m)
	w.run(5 * time.Second)
	version := w.state.Version()
	w.now += time.Hour
	w.elect()
	w.run(4 * time.Second)
	w.want(w.state.Version() == version, "the map went from version %d to %d", version, w.state.Version())
	w.start(m)
	w.awaitWhole(5 * time.Second)
	w.want(w.snapshots == 0, "%d snapshots", w.snapshots)
}

func TestAStarvedLeaderDoesNotStretchTheGracePeriod(t *testing.T) {
	w := newWorld(t, 6, 6, 4, Options{StandInGrace: 20 * time.Second})
	w.kill(w.chain(0)[1])
	w.await(22*time.Second, "the rebuild starts", func() bool {
		w.now += 300 * ms
		w.run(50 * ms)
		return w.snapshots > 0
	})
}

// stallInTurn has each machine's disk stall for two seconds in every round, one at a time.
func (w *world) stallInTurn(machines []*machine, round time.Duration, rounds int) {
	for i := range rounds * len(machines) {
		m := machines[i%len(machines)]
		m.stalledAt = w.now
		w.run(2 * time.Second)
		m.stalledAt = 0
		w.run(round/time.Duration(len(machines)) - 2*time.Second)
	}
}

func TestDisksThatAllStallInTurnKeepTheirShards(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 3, 24, Options{StandInGrace: 2 * time.Minute})
	w.copyTime = time.Minute
	var homes [][]cluster.NodeName
	for _, s := range w.planner.shards {
		homes = append(homes, s.record.Home)
	}
	w.stallInTurn(w.machines, time.Minute, 14)
	for _, c := range w.changes {
		for _, r := range c.Shards {
			w.want(slices.Equal(r.Home, homes[r.Config.Shard]), "shard %d moved from %v to %v", r.Config.Shard, homes[r.Config.Shard], r.Home)
		}
	}
	w.awaitWhole(15 * time.Second)
}

func TestADiskThatAloneKeepsStallingGivesWayToSteadyOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 9, 3, 24, Options{StandInGrace: 2 * time.Minute})
	w.stallInTurn(w.machines[:1], time.Minute, 14)
	w.want(w.places(w.machines[0]) == 0, "it is still in %d chains", w.places(w.machines[0]))
	w.awaitWhole(time.Second)
}
