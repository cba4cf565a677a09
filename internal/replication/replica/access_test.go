package replica

import (
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAHeadTakesBackNoRangeBeforeItHasAppliedItsOpening(t *testing.T) {
	r := newRig(t)
	head := r.start("head")
	recorded := cluster.RangeTable{{HashRange: cluster.HashRange{Last: 99}, Shard: 1, Since: 7}}
	config := cluster.Config{Epoch: 1, Members: []cluster.Member{head.as(cluster.Full)}, Ranges: recorded}
	head.configure(new(config))
	r.until("the head asks for the opening", func() bool { report := head.report.Load(); return report != nil && report.WantOpen })
	if got := head.report.Load().Table(); !slices.Equal(got, recorded) {
		t.Errorf("before the opening it reports the ranges %v", got)
	}
	config.Open = true
	head.configure(&config)
	r.until("it reports that its data lacks the word", func() bool {
		head.Tick()
		return len(head.report.Load().Table()) == 0
	})
}
