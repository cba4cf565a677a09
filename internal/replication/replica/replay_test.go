package replica

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// replayingHead returns a node whose replay waits until readable is closed, and tells whether a joiner there has got its permit.
func (r *rig) replayingHead(readable chan struct{}) (a *testNode, gotPermit func() bool) {
	a = r.start("a")
	r.open(1, a.as(cluster.Full))
	c := a.connect()
	c.expect(c.call(put("first", "key", 1)), wire.Applied)
	a.stop()

	a = r.start("a")
	a.beforeLogRead.Store(new(func() { <-readable }))
	a.configure(&cluster.Config{Epoch: 2, Members: []cluster.Member{a.as(cluster.Full)}, Open: true})
	r.until("the head is replaying", func() (replaying bool) {
		a.inside(func(r *replica) { replaying = !r.replayingSince.IsZero() })
		return replaying
	})
	joiner := idleReplica(a.Set)
	joiner.catchUp.mayApply(joiner, 1)
	return a, func() bool {
		joiner.inbox.take(&joiner.batch)
		return len(joiner.batch.tasks) > 0
	}
}

func TestAReplayThatIsStuckHoldsUpNoJoiner(t *testing.T) {
	r, readable := newRig(t), make(chan struct{})
	defer close(readable)
	a, gotPermit := r.replayingHead(readable)
	r.until("the joiner gets its permit", func() bool {
		a.Tick()
		return gotPermit()
	})
}

func TestJoinersWaitWhileAHeadReplaysItsLog(t *testing.T) {
	r, readable := newRig(t), make(chan struct{})
	a, gotPermit := r.replayingHead(readable)
	if time.Sleep(grace); gotPermit() {
		t.Error("a joiner got a permit during the replay")
	}
	close(readable)
	r.until("the joiner gets its permit", gotPermit)
	c := a.connect()
	if o, _ := c.expect(c.call(put("first", "key", 1)), wire.Applied); !o.Replay {
		t.Fatal("the replay lost a write")
	}
}
