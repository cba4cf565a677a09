package replica

import (
	"bytes"
	"errors"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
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

func TestLettersReachAChainThatTheirHeadIsCutOffFrom(t *testing.T) {
	r := newRig(t)
	a, follower, far := r.start("a"), r.start("follower"), r.start("far")
	a.Doubts = func(p cluster.Peer) bool { return p == far.Self }
	r.open(1, a.as(cluster.Full), follower.as(cluster.Full))
	letter, broken := []byte("a letter"), errors.New("the letter went only into the cut")
	r.carry.Store(new(func(to cluster.NodeName, body []byte) []byte {
		if to == "follower" && bytes.Contains(body, letter) {
			broken = nil
		}
		return nil
	}))
	a.inside(func(r *replica) {
		r.postTo(&cluster.Config{Shard: 1, Members: []cluster.Member{far.as(cluster.Full)}}, &cross.Letter{Body: letter, Repeated: true})
	})
	knownbug.Shows(t, "a head that is cut off from a whole chain", broken)
}
