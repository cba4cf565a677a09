package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/knownbug"
	"example.com/catena/internal/storage/cross"
)

// savesIn stores a value of this size in so many partitions, and returns their gets.
func (o *office) savesIn(partitions, size int) (gets []wire.Op) {
	for i := range partitions {
		o.begin(fmt.Sprint(i), put("save", make([]byte, size)))
		gets = append(gets, in(fmt.Sprint(i), get("save")))
	}
	return gets
}

// carryReserved carries all letters, and wants memory to be reserved for the large ones.
func (o *office) carryReserved() {
	o.t.Helper()
	for ; len(o.mail) > 0; o.carry() {
		size := 0
		for _, m := range o.mail {
			size += len(m.Body)
		}
		if reserved := o.env.Ledger.Votes.Reserved(); size > reserved+wire.Large {
			o.t.Fatalf("%d bytes are on their way, and %d are reserved", size, reserved)
		}
	}
}

func TestAHomeReservesMemoryBeforeItsGuestsSendLargeReplies(t *testing.T) {
	o := newOffice(t)
	tag := o.begin("home", o.savesIn(15, 400<<10)...)
	if o.carryReserved(); o.results(tag).Len() < 15*400<<10 || o.env.Ledger.Votes.Reserved() != 0 {
		t.Errorf("the reply has %d bytes, and %d stay reserved", len(o.replies[tag]), o.env.Ledger.Votes.Reserved())
	}
	tag = o.begin("home", o.savesIn(3, 3<<20)...)
	o.carryReserved()
	o.want(tag, wire.Invalid, wire.ReasonBadRequest)
	o.wantNothingPending()
}

func TestLargeReadsTakeTurnsAtTheMemoryForVotes(t *testing.T) {
	o := newOffice(t)
	gets := o.savesIn(2, 3<<20)
	var tags []wire.Tag
	for range 6 {
		tags = append(tags, o.begin("home", gets...))
	}
	for o.leavesParked = true; ; {
		if o.carryReserved(); len(o.replies) == int(o.tags) {
			break
		}
		var calls []Call
		o.until(func() bool { calls = o.Warmed(); return len(calls) > 0 || o.Crossing() })
		o.work(calls, nil)
	}
	for _, tag := range tags {
		o.want(tag, wire.Applied, 0)
	}
	if votes := &o.env.Ledger.Votes; votes.Shortages() == 0 || votes.Reserved() != 0 {
		t.Errorf("%d reads have waited, and %d bytes stay reserved", votes.Shortages(), votes.Reserved())
	}
}

func TestAShardThatClosesFreesTheMemoryForVotes(t *testing.T) {
	o := newOffice(t)
	o.begin("home", o.savesIn(1, 100<<10)...)
	o.carry()
	o.carry()
	before := o.env.Ledger.Votes.Reserved()
	if o.reopen(); before == 0 || o.env.Ledger.Votes.Reserved() != 0 {
		t.Errorf("%d of %d bytes stay reserved", o.env.Ledger.Votes.Reserved(), before)
	}
}

func TestAReplyThatGrowsBetweenTwoRoundsComesWhole(t *testing.T) {
	o := newOffice(t)
	tag := o.begin("home", o.savesIn(1, 100<<10)...)
	o.carry()
	o.carry()
	prepare := o.mail[0]
	o.mail = o.mail[1:]
	o.carry()
	o.savesIn(1, 900<<10)
	o.mail = append(o.mail, prepare)
	if o.carryReserved(); o.results(tag).Len() < 900<<10 {
		t.Errorf("the reply has %d bytes", len(o.replies[tag]))
	}
}

func TestASlowGuestHasAsLongForItsSecondRound(t *testing.T) {
	o := newOffice(t)
	tag := o.begin("home", o.savesIn(1, 100<<10)...)
	for range 2 {
		o.clock.Mono += 3 * time.Second
		o.work(nil, nil)
		o.carry()
		o.carry()
	}
	o.carryAll()
	o.want(tag, wire.Applied, 0)
}

func TestALongReplyIsSentOnceForEachAttempt(t *testing.T) {
	o := newOffice(t)
	tag := o.begin("home", o.savesIn(1, 3<<20)...)
	copies := map[cross.Name]int{}
	o.lose = func(m *cross.Message) bool {
		if len(m.Body) < wire.Large {
			return false
		}
		if copies[m.Name]++; copies[m.Name] > 1 {
			t.Fatal("a reply is sent again")
		}
		return len(copies) == 1
	}
	o.pass(2 * time.Second)
	if o.results(tag).Len() < 3<<20 || len(copies) != 2 {
		t.Errorf("after one loss, %d replies have given %d bytes", len(copies), len(o.replies[tag]))
	}
	o.wantNothingPending()
}

func TestALargePartKeepsItsAgeWhileOlderOnesHaveTheRoom(t *testing.T) {
	o := newOffice(t)
	var tags []wire.Tag
	for i := range 12 {
		tags = append(tags, o.begin("home", in("p", put(fmt.Sprint(i), make([]byte, wire.MaxPart-100)))))
	}
	o.pass(time.Second)
	for _, tag := range tags {
		o.want(tag, wire.Applied, 0)
	}
	o.wantNothingPending()
}

func TestTheHoldsOfRenewedSavesStayWithinTheMemory(t *testing.T) {
	const memory, saves = 8 << 20, 20
	o := officeIn(t, memory)
	o.savesIn(saves, 390_000)
	var tags []wire.Tag
	for i := range saves {
		tags = append(tags, o.begin("home", in(fmt.Sprint(i), wire.Op{Code: wire.OpRenew, Key: []byte("save"), N: time.Hour.Milliseconds()})))
	}
	o.carry()
	var broken error
	if held := o.head.Size() + o.pending.Table().Size(); held > memory {
		broken = fmt.Errorf("one shard's holds take %d bytes, and the whole store has %d", held, memory)
	}
	o.pass(3 * time.Second)
	for _, tag := range tags {
		o.want(tag, wire.Applied, 0)
	}
	knownbug.Shows(t, "holds with large values are not bounded by the node's memory", broken)
}

func TestLongCommitsAreRepeatedNoFasterThanASlowLinkCarriesThem(t *testing.T) {
	o := newOffice(t)
	const moves, size = 6, 900 << 10
	sent := 0
	o.lose = func(m *cross.Message) bool {
		if m.Verb == cross.Commit {
			sent += len(m.Body)
		}
		return m.Verb == cross.Commit
	}
	for i := range moves {
		o.begin("home", put(fmt.Sprint(i), make([]byte, size)))
		o.begin("home", moveTo(fmt.Sprint(i), "p"))
	}
	if o.pass(2 * time.Second); sent <= moves*size || sent > moves*size+8<<20 {
		t.Errorf("%d bytes of Commits have taken %d in 2 s", moves*size, sent)
	}
	o.lose = nil
	o.pass(2 * time.Second)
	o.wantNothingPending()
}

func TestLongCommitsThatAreLostOnceAreSoonRepeated(t *testing.T) {
	o := newOffice(t)
	const moves, size = 6, 900 << 10
	lost := map[cross.Name]bool{}
	o.lose = func(m *cross.Message) bool {
		first := m.Verb == cross.Commit && !lost[m.Name]
		if first {
			lost[m.Name] = true
		}
		return first
	}
	for i := range moves {
		o.begin("home", put(fmt.Sprint(i), make([]byte, size)))
		o.begin("home", moveTo(fmt.Sprint(i), "p"))
	}
	if o.pass(2 * time.Second); len(lost) != moves {
		t.Errorf("%d Commits were lost", len(lost))
	}
	o.wantNothingPending()
}

func TestTheFirstCallsOfACrowdHaveTheUsualTime(t *testing.T) {
	o := newOffice(t)
	o.clock.WaitingRoom = 16 << 10
	var tags []wire.Tag
	for i := range 16 {
		tags = append(tags, o.begin("home", in("slow", put(fmt.Sprint(i), nil))))
	}
	o.lose = to("slow")
	o.pass(time.Second)
	o.want(tags[15], wire.Retryable, wire.ReasonHeld)
	o.lose = nil
	o.pass(time.Second)
	o.want(tags[0], wire.Applied, 0)
}
