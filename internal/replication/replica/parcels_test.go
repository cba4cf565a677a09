package replica

import (
	"bytes"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/cross"
)

// courierRig is a chain of three that has every partition, with a client whose answers any node can send.
type courierRig struct {
	*rig
	head, middle, tail *testNode
	client             *testClient
	// lose, if set, picks messages between the nodes.
	lose atomic.Pointer[func(to cluster.NodeName, message []byte) bool]

	mu sync.Mutex
	// relayed has the tags that each node has answered for the head, and letters those that have reached the head from another node.
	relayed map[cluster.NodeName][]wire.Tag
	letters []cross.Verb
	parcels int
}

type plainSealer struct{ front.Outlet }

func (plainSealer) Seal(b []byte, _ cluster.ShardID, answers []byte) []byte {
	return append(b, answers...)
}

func newCourierRig(t *testing.T) *courierRig {
	r := &courierRig{rig: newRig(t), relayed: map[cluster.NodeName][]wire.Tag{}}
	r.head, r.middle, r.tail = r.start("head"), r.start("middle"), r.start("tail")
	for _, n := range []*testNode{r.head, r.middle, r.tail} {
		n.Locate = func(cluster.Hash) *cluster.Config { return n.all()[0].config.Load() }
		n.Relay = func(sealed []byte) bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			for d := wire.NewDecoder(sealed); d.More(); {
				tag, _ := wire.DecodeAnswer(&d)
				r.relayed[n.Self.Node] = append(r.relayed[n.Self.Node], tag)
			}
			return true
		}
	}
	r.carry.Store(new(func(to cluster.NodeName, message []byte) []byte {
		if lose := r.lose.Load(); lose != nil && (*lose)(to, message) {
			return nil
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if message[0] == letterKind {
			r.letters = append(r.letters, cross.VerbOf(message[1:]))
		} else if message[0] == parcelKind {
			r.parcels++
		}
		return message
	}))
	r.client = r.head.connect()
	r.client.Client = r.head.Front.Connect(plainSealer{r.client.sender}, transport.Caller{}, r.client.hangUp)
	return r
}

func (r *courierRig) members() []cluster.Member {
	return []cluster.Member{r.head.as(cluster.Full), r.middle.as(cluster.Full), r.tail.as(cluster.Full)}
}

func (r *courierRig) relayedBy(name cluster.NodeName) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.relayed[name])
}

func (r *courierRig) count(verb cross.Verb) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range r.letters {
		if v == verb {
			n++
		}
	}
	return n
}

func (n *testNode) waitingParcels() (bytes int) {
	n.inside(func(r *replica) { bytes = len(r.parcels.waiting) })
	return bytes
}

func (r *courierRig) loseEntriesForTail() {
	r.lose.Store(new(func(to cluster.NodeName, message []byte) bool { return to == "tail" && message[0] != parcelKind }))
}

func inGuest(id string, op wire.Op) []byte {
	op.Partition = []byte("guest")
	return (&wire.Request{Kind: wire.KindCommit, Partition: []byte("p"), Name: []byte(id), Spans: true, Ops: op.Append(nil)}).Append(nil)
}

func TestTheTailAnswersBeforeTheHeadHearsOfTheCommit(t *testing.T) {
	r := newCourierRig(t)
	r.open(1, r.members()...)
	r.lose.Store(new(func(to cluster.NodeName, _ []byte) bool { return to == "head" }))
	tag := r.client.call(increment("1"))
	r.until("the tail answers", func() bool { return r.relayedBy("tail") == 1 })
	read := r.client.call(get("count"))
	r.head.inside(func(*replica) {})
	if r.client.reply(tag) != nil || r.client.reply(read) != nil || r.relayedBy("middle") > 0 {
		t.Fatal("a member has answered that cannot know of the commit")
	}
	r.lose.Store(nil)
	r.head.LinkReset(r.tail.Self)
	r.client.expect(tag, wire.Applied)
	_, rest := r.client.expect(read, wire.Applied)
	if _, later := r.client.expect(r.client.call(get("count")), wire.Applied); !bytes.Equal(rest.Rest(), later.Rest()) {
		t.Error("a read at the head has missed a write that the tail had answered")
	}
}

func TestTheTailSendsVoteAndCommitOnce(t *testing.T) {
	r := newCourierRig(t)
	r.open(1, r.members()...)
	r.client.expect(r.client.call(inGuest("1", wire.Op{Code: wire.OpPut, Key: []byte("k"), Value: []byte("v")})), wire.Applied)
	r.until("the commit is settled", func() (settled bool) {
		r.head.inside(func(r *replica) { settled = r.store.Pending().Holds == 0 })
		return settled
	})
	if r.count(cross.Vote) != 1 || r.count(cross.Commit) != 1 || r.count(cross.Done) != 0 {
		t.Errorf("the tail has sent the verbs %v", r.letters)
	}
}

func TestTheHeadSendsTheLettersOfALostParcel(t *testing.T) {
	r := newCourierRig(t)
	r.open(1, r.members()...)
	r.lose.Store(new(func(_ cluster.NodeName, message []byte) bool { return message[0] == parcelKind }))
	// Nothing ticks, so no letter is repeated.
	r.client.expect(r.client.call(inGuest("1", wire.Op{Code: wire.OpPut, Key: []byte("k"), Value: []byte("v")})), wire.Applied)
	if r.count(cross.Vote)+r.relayedBy("tail") > 0 {
		t.Error("the tail has sent what it never got")
	}
}

func TestAParcelEndsWithItsEpoch(t *testing.T) {
	r := newCourierRig(t)
	r.open(1, r.members()...)
	r.loseEntriesForTail()
	r.client.call(increment("1"))
	r.until("the parcel waits", func() bool { return r.tail.waitingParcels() > 0 })
	// The entry's number goes to the next opening.
	r.open(2, r.tail.as(cluster.Full))
	c := r.tail.connect()
	c.expectCount(c.call(increment("2")), 1, false)
	if r.relayedBy("tail") > 0 || r.tail.waitingParcels() > 0 {
		t.Error("the tail has kept or sent the answer of an entry that never committed")
	}
}

func TestATailKeepsOnlyItsShareOfParcels(t *testing.T) {
	r := newCourierRig(t)
	r.open(1, r.members()...)
	for seq := range cluster.Seq(2 * r.tail.share() / mostInParcel) {
		parcel := appendPosition([]byte{parcelKind}, cluster.Position{Epoch: 1, Seq: 100 + seq})
		r.tail.Deliver(r.middle.Self, 0, append(parcel, make([]byte, mostInParcel/2*3/2)...), nil)
		r.tail.inside(func(*replica) {})
	}
	if kept := r.tail.waitingParcels(); kept < r.tail.share() || kept > r.tail.share()+mostInParcel {
		t.Errorf("the tail keeps %d bytes, with a share of %d", kept, r.tail.share())
	}
}

func TestParcelsNeedLevel4(t *testing.T) {
	r := newCourierRig(t)
	for _, m := range r.members() {
		r.node(m.Node).Configure(cluster.Settings{Shards: 1, IDWindow: time.Hour}, release.Level3, []*cluster.Config{{Epoch: 1, Members: r.members(), Open: true}})
	}
	r.until("the head leads", func() bool { return r.head.CheckHead(0) == nil })
	r.client.expect(r.client.call(inGuest("1", wire.Op{Code: wire.OpPut, Key: []byte("k"), Value: []byte("v")})), wire.Applied)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.parcels > 0 {
		t.Errorf("%d parcels were sent at level 3", r.parcels)
	}
}

func TestATailLeavesItsLettersToTheHeadWhileTheirWayIsInDoubt(t *testing.T) {
	r := newCourierRig(t)
	r.tail.Doubts = func(p cluster.Peer) bool { return p != r.tail.Self }
	r.open(1, r.members()...)
	r.lose.Store(new(func(_ cluster.NodeName, message []byte) bool { return message[0] <= outboundKind && message[0] != 0 }))
	// Nothing ticks, so no letter is repeated. The head's own need no link.
	r.client.expect(r.client.call(inGuest("1", wire.Op{Code: wire.OpPut, Key: []byte("k"), Value: []byte("v")})), wire.Applied)
}

func TestOnlyTheTailOpensParcelsInChainsOfAnyLength(t *testing.T) {
	for _, full := range []int{1, 2, 15} {
		t.Run(strconv.Itoa(full), func(t *testing.T) {
			r := newCourierRig(t)
			members := []cluster.Member{r.head.as(cluster.Full)}
			for i := 2; i < full; i++ {
				n := r.start(cluster.NodeName("middle" + strconv.Itoa(i)))
				n.Relay, members = r.middle.Relay, append(members, n.as(cluster.Full))
			}
			if full > 1 {
				members = append(members, r.tail.as(cluster.Full))
			}
			r.open(1, append(members, r.middle.as(cluster.Joiner))...)
			r.client.expectCount(r.client.call(increment("1")), 1, false)
			if r.relayedBy("tail") != min(full-1, 1) || r.relayedBy("middle")+r.relayedBy("head") > 0 {
				t.Errorf("the answers came from %v", r.relayed)
			}
		})
	}
}
