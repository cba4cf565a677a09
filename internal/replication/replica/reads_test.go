package replica

import (
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

func TestReadsThatWaitForASlowMemberAreNoOverload(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(get("count")), wire.Applied)

	r.cut.Store(true)
	for taken := 1; taken <= eagerRounds+2; taken++ {
		r.until("one more round is under way", func() (started bool) {
			queued := false
			if a.inside(func(r *replica) { started, queued = len(r.reads.rounds) >= taken, r.reads.queue.await(1) > 0 }); !started && !queued {
				c.call(get("count"))
			}
			return started
		})
	}
	var tags []wire.Tag
	a.inside(func(r *replica) {
		for _, call := range r.reads.confirming {
			tags = append(tags, call.Tag)
		}
	})
	r.cut.Store(false)
	a.LinkReset(b.Self)
	for _, tag := range tags {
		c.expect(tag, wire.Applied)
	}
}
