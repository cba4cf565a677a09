package replica

import (
	"math"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// A client has only so many bytes under way, so each further wait for a slow disk lowers the rate of its saves.
func TestASaveRunsWithoutWaitingForTheOtherMembers(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	a.inside(func(r *replica) {
		r.set.smallWriteAt.Store(math.MaxInt64 / 2)
		c.call(put("save", "key", bulkBatch))
		if r.takeWrites(true); len(r.writes.ready.arrived) != 1 {
			t.Error("the save is not ready to run")
		}
	})
	c.expect(1, wire.Applied)
}
