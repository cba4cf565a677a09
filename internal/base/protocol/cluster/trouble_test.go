package cluster

import (
	"testing"
	"time"
)

func TestTroubleHasTheWorstOfEachKindAndNothingSlight(t *testing.T) {
	well := Health{DiskWait: 100 * time.Millisecond, Pace: new(Pace)}
	well.Pace.Of[Sync] = Range{Known: true, Least: 0.001, Most: 1}
	if got := well.Trouble(DiskLow); got != (Trouble{}) {
		t.Errorf("a node that is well has %+v", got)
	}
	ill := Health{DiskWait: 2 * time.Second, Stuck: []StuckReplica{{For: 3 * time.Second}}, Pace: new(Pace)}
	ill.Pace.Of[Read] = Range{Known: true, Least: 0.5, Most: 1}
	if got, want := ill.Trouble(DiskFull), (Trouble{Halt: 3 * time.Second, Slowness: 0.5, OutOfRoom: true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
