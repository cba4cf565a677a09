package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
)

// leastRoom is what a replica gives the calls that wait, on a node with little memory for each shard.
const leastRoom = 512 << 10

// slowly carries the letters once in each tick, until none is left.
func (o *office) slowly() {
	for len(o.mail) > 0 {
		o.clock.Mono += cluster.Tick
		o.carry()
	}
}

func TestALargeCallLeavesRoomForItsOwnParts(t *testing.T) {
	o := newOffice(t)
	o.clock.WaitingRoom = leastRoom
	save := put("save", make([]byte, 200<<10))
	tag := o.begin("home", in("p", save), in("q", save))
	o.carryAll()
	o.want(tag, wire.Applied, 0)
}

func TestALargeCallThatIsAloneHasTheUsualTime(t *testing.T) {
	o := newOffice(t)
	o.clock.WaitingRoom = leastRoom
	tag := o.begin("home", put("save", make([]byte, 300<<10)), in("p", add("gold", 1)))
	o.clock.Mono += 300 * time.Millisecond
	o.slowly()
	o.want(tag, wire.Applied, 0)
}

func TestAStreamOfReadsKeepsNoKeyFromExpiring(t *testing.T) {
	for _, look := range []wire.Op{{Code: wire.OpExists, Key: []byte("sale")}, {Code: wire.OpScan}} {
		t.Run(fmt.Sprint(look.Code), func(t *testing.T) {
			o := newOffice(t)
			o.begin("p", putFor("sale", time.Second))
			for range 2 * time.Second / (10 * time.Millisecond) {
				o.wait(10 * time.Millisecond)
				o.begin("home", in("p", look))
				o.carry()
			}
			if o.env.Expired() != 1 {
				t.Error("the key is a second late")
			}
		})
	}
}

func TestTheLargestCallsEndOnOneShard(t *testing.T) {
	o := newOffice(t)
	o.clock.WaitingRoom = leastRoom
	var moves, gets []wire.Op
	for i := range wire.MaxPartitions - 1 {
		o.begin(fmt.Sprint(i), put("a", make([]byte, wire.MaxPart-2)))
		moves = append(moves, in(fmt.Sprint(i), wire.Op{Code: wire.OpMove, Key: []byte("a"), Value: []byte("b")}))
		gets = append(gets, in(fmt.Sprint(i), wire.Op{Code: wire.OpGet, Key: []byte("b")}))
	}
	moved := o.begin("home", moves...)
	o.carryAll()
	o.want(moved, wire.Applied, 0)
	read := o.begin("home", gets...)
	o.carryAll()
	o.want(read, wire.Invalid, wire.ReasonBadRequest)
	o.wantNothingPending()
}

func TestAConditionOnADueKeyFollowsNoHold(t *testing.T) {
	o := newOffice(t)
	o.begin("p", putFor("lease", time.Second))
	renewal := o.begin("home", in("p", wire.Op{Code: wire.OpRenew, Key: []byte("lease"), N: time.Hour.Milliseconds()}))
	o.carry()
	rival := o.begin("home", in("p", wire.Op{Code: wire.OpVersionIs, Key: []byte("lease")}), in("p", putFor("lease", time.Hour)))
	o.clock.Wall = o.clock.Wall.Add(2 * time.Second)
	o.carryAll()
	o.want(renewal, wire.Applied, 0)
	o.want(rival, wire.Refused, wire.ReasonVersionDiffers)
	o.wantNothingPending()
}

// No time passes, so no Commit is repeated.
func TestCommitsThatOvertakeTheirLeadersWaitForThem(t *testing.T) {
	o := newOffice(t)
	const calls = 20
	// Prepares that waited for the disk would lose their order.
	o.begin("p", add("gold", 1))
	for range calls {
		o.begin("house", in("p", add("gold", 1)))
	}
	o.carry()
	o.carry()
	commits := o.mail
	if len(commits) != calls {
		t.Fatalf("the home has sent %d Commits", len(commits))
	}
	for i := range commits {
		o.mail = []cross.Message{commits[calls-1-i]}
		o.carryAll()
	}
	if o.Pending().Holds != 0 || o.get("gold").Counter != 1+calls {
		t.Errorf("the guest has %+v and %+v", o.Pending(), o.get("gold"))
	}
}
