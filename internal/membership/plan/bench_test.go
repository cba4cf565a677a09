package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// largeWorld has 5,000 nodes in 4 racks, and 20,000 shards.
func largeWorld(b *testing.B) *world {
	w := emptyWorld(b, 20_000, Options{FirstNodes: 5000})
	for i := range 5000 {
		w.add(string(rune('a' + i%4)))
	}
	w.awaitWhole(5 * time.Second)
	w.run(300 * ms)
	return w
}

// BenchmarkIdleSecond is one second of a leader's work: every heartbeat, each
// followed by a Plan.
func BenchmarkIdleSecond(b *testing.B) {
	w := largeWorld(b)
	every := w.options.HeartbeatEvery(len(w.machines))
	for b.Loop() {
		for range time.Second / every {
			for _, m := range w.machines {
				w.now += every / time.Duration(len(w.machines))
				if w.planner.Heartbeat(w.now, m.Peer, cluster.Health{}) != nil || w.planner.Plan(w.now) != nil {
					b.Fatal("the cluster is not idle")
				}
			}
		}
	}
}

// BenchmarkQuarterFails reports the planner's work from the loss of a rack until
// every chain takes writes. The time per operation includes the model.
func BenchmarkQuarterFails(b *testing.B) {
	w := largeWorld(b)
	var total, longest time.Duration
	w.timePlan = func(took time.Duration) { total, longest = total+took, max(longest, took) }
	for b.Loop() {
		w.changes = nil
		w.isolate(w.rack("a")...)
		w.awaitWrites(3 * time.Second)
		b.ReportMetric(float64(total.Milliseconds()), "plan-ms")
		b.ReportMetric(float64(longest.Milliseconds()), "longest-plan-ms")
		b.ReportMetric(float64(w.longest.Milliseconds()), "model-wait-ms")
		b.ReportMetric(float64(len(w.changes)), "changes")
		b.ReportMetric(float64(len(encode(b, w.changes)))/1e6, "change-MB")
		for _, m := range w.machines {
			m.isolated = false
		}
		w.awaitWhole(time.Minute)
		total, longest = 0, 0
	}
}

func BenchmarkFirstPlacement(b *testing.B) {
	for b.Loop() {
		placed(b, 5000, 20_000, 0, func(i int) (int, int) { return i % 4, i })
	}
}
