package replica

import (
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/storage/cross"
)

func TestLettersGoRoundALinkInDoubt(t *testing.T) {
	r := newRig(t)
	a, head, tail := r.start("a"), r.start("head"), r.start("tail")
	a.Doubts = func(p cluster.Peer) bool { return p == head.Self }
	r.open(1, a.as(cluster.Full))
	got := map[cluster.NodeName]int{}
	r.carry.Store(new(func(to cluster.NodeName, _ []byte) []byte {
		got[to]++
		return nil
	}))
	a.inside(func(r *replica) {
		other := &cluster.Config{Shard: 1, Members: []cluster.Member{head.as(cluster.Full), tail.as(cluster.Full)}}
		for i := range 20 {
			r.postTo(other, &cross.Letter{Body: []byte{byte(i)}, Repeated: i > 0})
		}
	})
	if got["tail"] != 20 {
		t.Errorf("the letters went to %v", got)
	}
}
