package replica

import (
	"bytes"
	"errors"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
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
	if broken != nil {
		t.Error(broken)
	}
}

func TestAFollowerCarriesItsHeadsLetterOut(t *testing.T) {
	r := newRig(t)
	a, follower, far := r.start("a"), r.start("follower"), r.start("far")
	other := &cluster.Config{Shard: 300, Members: []cluster.Member{far.as(cluster.Full)}}
	a.Doubts = func(p cluster.Peer) bool { return p == far.Self }
	follower.ConfigOf = func(id cluster.ShardID) *cluster.Config { return map[cluster.ShardID]*cluster.Config{300: other}[id] }
	r.open(1, a.as(cluster.Full), follower.as(cluster.Full))
	letter, stops := []byte("a letter"), make(chan cluster.NodeName, 8)
	r.carry.Store(new(func(to cluster.NodeName, body []byte) []byte {
		if to != "far" && bytes.HasSuffix(body, letter) || bytes.Equal(body, envelope{letterKind, letter}.Append(nil)) {
			stops <- to
		}
		return body
	}))
	a.inside(func(r *replica) {
		r.postTo(other, &cross.Letter{Body: letter})
	})
	for _, stop := range []cluster.NodeName{"follower", "far"} {
		if got := <-stops; got != stop {
			t.Fatalf("the letter goes to %s, and not to %s", got, stop)
		}
	}
}

func TestANodeWithoutAReplicaCarriesLettersBetweenTwoChains(t *testing.T) {
	r := newRig(t)
	a, follower, third, far := r.start("a"), r.start("follower"), r.start("third"), r.start("far")
	other := &cluster.Config{Shard: 300, Members: []cluster.Member{far.as(cluster.Full)}}
	a.Doubts = func(p cluster.Peer) bool { return p == far.Self }
	a.Bystander = func([]cluster.Member) (cluster.Peer, bool) { return third.Self, true }
	third.ConfigOf = func(cluster.ShardID) *cluster.Config { return other }
	r.open(1, a.as(cluster.Full), follower.as(cluster.Full))
	letter, arrived := []byte("a letter"), make(chan struct{}, 1)
	r.carry.Store(new(func(to cluster.NodeName, body []byte) []byte {
		if to == "far" && bytes.Equal(body, envelope{letterKind, letter}.Append(nil)) {
			arrived <- struct{}{}
		}
		return body
	}))
	a.inside(func(r *replica) {
		r.postTo(other, &cross.Letter{Body: letter})
	})
	if len(arrived) == 0 {
		t.Error("the letter went only to the follower, which cannot pass it on")
	}
}
