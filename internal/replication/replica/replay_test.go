package replica

import (
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
)

func TestJoinersWaitWhileAHeadReplaysItsLog(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(put("first", "key", 1)), wire.Applied)
	a.stop()

	a = r.start("a")
	readable := make(chan struct{})
	a.beforeLogRead.Store(new(func() { <-readable }))
	a.configure(&cluster.Config{Epoch: 2, Members: []cluster.Member{a.as(cluster.Full)}, Open: true})
	r.until("the head is replaying", func() (replaying bool) {
		a.inside(func(r *replica) { replaying = !r.replayingSince.IsZero() })
		return replaying
	})
	joiner := idleReplica(a.Set)
	gotPermit := func() bool {
		joiner.inbox.take(&joiner.batch)
		return len(joiner.batch.tasks) > 0
	}
	joiner.mayCatchUp(1)
	if time.Sleep(grace); gotPermit() {
		t.Error("a joiner got a permit during the replay")
	}
	close(readable)
	r.until("the joiner gets its permit", gotPermit)
	c = a.connect()
	if o, _ := c.expect(c.call(put("first", "key", 1)), wire.Applied); !o.Replay {
		t.Fatal("the replay lost a write")
	}
}
