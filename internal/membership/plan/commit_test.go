package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// showCommit has the head of shard 0 report its commit point.
func (w *world) showCommit() {
	head := w.chain(0)[0]
	report := *head.copies[0].lastReport
	report.Committed = entry(w.config(0).Epoch, w.committed[0])
	w.planner.Report(w.now, head.Peer, report)
}

func TestAWholeChainOfOlderCopiesIsNotServed(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"at once":            func(*world) {},
		"under a new leader": func(w *world) { w.run(3 * time.Second); w.elect() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 3, 1, Options{})
			var earlier []volume
			for _, m := range w.machines {
				earlier = append(earlier, m.snapshot())
			}
			w.run(time.Second)
			w.showCommit()
			newest := w.machines[1].snapshot()
			w.kill(w.machines...)
			meanwhile(w)
			for i, m := range w.machines {
				w.startOn(m, earlier[i])
			}
			w.wantWaiting(time.Minute, "older than writes that were committed")
			w.kill(w.machines[1])
			w.startOn(w.machines[1], newest)
			w.awaitWhole(time.Minute)
		})
	}
}

func TestTheCommitPointOfAWorkingChainCostsNoDecision(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	w.run(time.Second)
	w.showCommit()
	w.want(!w.planner.HasWork(), "a commit point has the shard decided again")
	w.planner.touch(w.planner.shards[0])
	w.run(time.Second)
	w.want(w.state.Shard(0).Evidence.Committed == cluster.Position{}, "the record follows a head that is in contact")
}
