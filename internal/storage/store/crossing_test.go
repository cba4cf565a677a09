package store

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
)

// office is a head that has all partitions, and whose letters the test carries. No time passes unless the test says so.
type office struct {
	*replica
	mail    []cross.Message
	replies map[wire.Tag][]byte
	tags    wire.Tag
	// lose, if set, says which letters never arrive.
	lose func(*cross.Message) bool
	// holds counts those that each partition has taken.
	holds map[string]int
	// slow keeps the letters that wait for their entries in outboxes.
	slow     bool
	outboxes []cross.Outbox
	// leavesParked is for calls that stay parked until others have had their letters.
	leavesParked bool
}

func newOffice(t *testing.T) *office { return officeIn(t, 64<<20) }

func officeIn(t *testing.T, memory int64) *office {
	o := &office{replica: openReplica(t, newEnv(t, vfs.NewMem(), memory), "s"), replies: map[wire.Tag][]byte{}, holds: map[string]int{}}
	o.clock.WaitingRoom = 8 << 20
	return o
}

func in(partition string, op wire.Op) wire.Op {
	op.Partition = []byte(partition)
	return op
}

func credit(key string, n int64) wire.Op { return wire.Op{Code: wire.OpCredit, Key: []byte(key), N: n} }

func moveTo(key, partition string) wire.Op {
	return wire.Op{Code: wire.OpMove, Key: []byte(key), Value: []byte(key), ToPartition: []byte(partition)}
}

// begin runs a commit, or a read at the head, as far as it gets with no letter.
func (o *office) begin(home string, ops ...wire.Op) wire.Tag {
	return o.beginGuarded(home, nil, ops...)
}

func (o *office) beginGuarded(home string, guards []wire.Op, ops ...wire.Op) wire.Tag {
	o.tags++
	o.clock.Wall = o.clock.Wall.Add(time.Millisecond)
	r := commitAt(o.clock.Wall, uint64(o.tags), ops...)
	r.Partition, r.Spans = []byte(home), slices.ContainsFunc(slices.Concat(guards, ops), func(op wire.Op) bool { return op.Spans() })
	for i := range guards {
		r.Guards = guards[i].Append(r.Guards)
	}
	if ops[0].Code.IsQuery() {
		r.Kind, r.Queued, r.Deliberate = wire.KindRead, true, false
	}
	o.work([]Call{{Tag: o.tags, Arrived: o.clock.Mono, Deadline: o.clock.Mono + time.Hour, Request: r.Append(nil)}}, nil)
	return o.tags
}

// work commits entries until the head has nothing left to do.
func (o *office) work(calls []Call, heard [][]byte) {
	for {
		now := o.now()
		now.Heard, heard = heard, nil
		entry, used := o.Execute(calls, now, func(call *Call, reply []byte) { o.replies[call.Tag] = bytes.Clone(reply) })
		if entry.Made() {
			o.commitPayload(entry.Payload)
		}
		for _, rec := range must(record.Describe(entry.Payload)).Records {
			if rec.Kind == "hold of a write" {
				o.holds[string(rec.Partition)]++
			}
		}
		if o.post(entry.Mail.Now); !entry.Mail.Committed.Empty() {
			o.outboxes = append(o.outboxes, entry.Mail.Committed)
		}
		if !o.slow {
			o.release(len(o.outboxes))
		}
		if calls = calls[used:]; len(calls) == 0 && !o.Crossing() {
			if parked, _ := o.Parked(); parked == 0 || o.leavesParked {
				return
			}
			o.until(func() bool { calls = o.Warmed(); return len(calls) > 0 || o.Crossing() })
		}
	}
}

func (o *office) post(letters []cross.Letter) {
	for _, letter := range letters {
		o.mail = append(o.mail, cross.Message{})
		check(o.t, o.mail[len(o.mail)-1].Decode(letter.Body))
	}
}

// release sends the letters of the oldest outboxes.
func (o *office) release(outboxes int) {
	for _, outbox := range o.outboxes[:outboxes] {
		o.post(outbox.Open())
	}
	o.outboxes = o.outboxes[outboxes:]
}

// hurry ends the slowness, and carries all letters.
func (o *office) hurry() {
	o.slow = false
	o.release(len(o.outboxes))
	o.carryAll()
}

// carry delivers the letters that have been sent so far.
func (o *office) carry() {
	var heard [][]byte
	for _, m := range o.mail {
		if o.lose == nil || !o.lose(&m) {
			heard = append(heard, m.Append(nil))
		}
	}
	o.mail = nil
	o.work(nil, heard)
}

func (o *office) carryAll() {
	for rounds := 0; len(o.mail) > 0; rounds++ {
		if o.carry(); rounds > 100 {
			o.t.Fatal("the letters never end")
		}
	}
}

func (o *office) pass(d time.Duration) {
	for ; d > 0; d -= cluster.Tick {
		o.clock.Mono += cluster.Tick
		o.work(nil, nil)
		o.carryAll()
	}
}

// want takes a zero status for a call that must still wait.
func (o *office) want(tag wire.Tag, status wire.Status, reason wire.Reason) (outcome wire.Outcome) {
	o.t.Helper()
	if outcome.Decode(new(wire.NewDecoder(o.replies[tag]))); outcome.Status != status || outcome.Reason != reason {
		o.t.Fatalf("call %d has the outcome %+v, not status %d with reason %d", tag, outcome, status, reason)
	}
	return outcome
}

func (o *office) wantNothingPending() {
	o.t.Helper()
	o.pass(cluster.Tick)
	if calls, size := o.Waiting(); o.Pending() != (Pending{}) || calls != 0 || size != 0 {
		o.t.Errorf("%+v is left, and %d calls wait with %d bytes", o.Pending(), calls, size)
	}
}

func to(partition string) func(*cross.Message) bool {
	return func(m *cross.Message) bool { return string(m.To) == partition }
}

func TestCallsThatHoldEachOthersKeysEndWithNoTimeOut(t *testing.T) {
	o := newOffice(t)
	const realms = 5
	var tags []wire.Tag
	for i := range realms {
		tags = append(tags, o.begin(fmt.Sprint(i), add("gold", 1), in(fmt.Sprint((i+1)%realms), add("gold", 1))))
	}
	o.carryAll()
	for _, tag := range tags {
		o.want(tag, wire.Applied, 0)
	}
	o.wantNothingPending()
}

func TestAStreamOfHeldCreditsStarvesNoOneAndWaitsForNoOther(t *testing.T) {
	o := newOffice(t)
	pay := func() wire.Tag {
		defer o.carry()
		return o.begin("realm", put("k", nil), in("fees", credit("gold", 1)))
	}
	for range 5 {
		if tag := pay(); tag > 1 {
			o.want(tag-1, wire.Applied, 0)
		}
	}
	own, sum := o.begin("fees", credit("gold", 100)), o.begin("fees", add("gold", 0))
	for range 4 {
		pay()
	}
	o.want(own, wire.Applied, 0)
	if got := o.want(sum, wire.Applied, 0).Counters[0]; got != 105 {
		t.Errorf("the counter is %d", got)
	}
	o.carryAll()
	o.wantNothingPending()
}

func TestCreditsThatCouldOverflowGoOneByOne(t *testing.T) {
	o := newOffice(t)
	o.begin("fees", wire.Op{Code: wire.OpSetCounter, Key: []byte("gold"), N: math.MaxInt64 - 1})
	first, second := o.begin("a", in("fees", credit("gold", 1))), o.begin("b", in("fees", credit("gold", 1)))
	o.carry()
	local := o.begin("fees", credit("gold", 1))
	o.carryAll()
	o.want(first, wire.Applied, 0)
	o.want(second, wire.Refused, wire.ReasonOverflow)
	o.want(local, wire.Refused, wire.ReasonOverflow)
	o.wantNothingPending()
}

func TestAHomeThatIsDownHoldsUpOnlyWhatClashesWithItsHolds(t *testing.T) {
	o := newOffice(t)
	o.lose = to("down")
	o.begin("down", in("fees", credit("gold", 1)))
	o.carryAll()
	sum := o.begin("fees", add("gold", 0))
	o.pass(300 * time.Millisecond)
	other := o.begin("up", in("fees", credit("gold", 10)))
	o.carryAll()
	o.want(other, wire.Applied, 0)
	o.want(sum, 0, 0)
	o.pass(5 * time.Second)
	if o.want(sum, wire.Retryable, wire.ReasonHeld); o.Pending().OldestHome != "down" {
		t.Errorf("the guest has %+v", o.Pending())
	}
	o.lose = nil
	o.pass(time.Second)
	o.wantNothingPending()
}

func TestAGuestThatIsDownKeepsNoOtherHeld(t *testing.T) {
	o := newOffice(t)
	o.lose = to("down")
	tag := o.begin("home", in("up", add("gold", 1)), in("down", add("gold", 1)))
	o.pass(2 * time.Second)
	if o.want(tag, 0, 0); o.Pending().Holds != 0 || o.holds["up"] != 1 {
		t.Errorf("the other guest has taken %d holds, and has %+v", o.holds["up"], o.Pending())
	}
	o.lose = nil
	o.pass(time.Second)
	o.want(tag, wire.Applied, 0)
	o.wantNothingPending()
}

func TestAShardThatTakesNoWritesStillAppliesDecidedParts(t *testing.T) {
	for reason, stop := range map[wire.Reason]func(*office){
		wire.ReasonFrozen:   func(o *office) { o.commitRecords(&record.Switch{Kind: record.Freeze}) },
		wire.ReasonDiskFull: func(o *office) { o.clock.Shortage.State = cluster.DiskFull },
	} {
		o := newOffice(t)
		decided := o.begin("home", in("p", add("gold", 5)))
		o.carry()
		o.carry()
		o.want(decided, wire.Applied, 0)
		late := o.begin("home", in("p", add("silver", 1)))
		stop(o)
		read := o.begin("home", in("p", wire.Op{Code: wire.OpGet, Key: []byte("gold")}))
		o.carryAll()
		o.want(late, wire.Retryable, reason)
		o.want(read, wire.Applied, 0)
		if o.wantNothingPending(); o.get("gold").Counter != 5 || o.get("silver").Kind != wire.Missing {
			t.Errorf("with reason %d the guest has %+v and %+v", reason, o.get("gold"), o.get("silver"))
		}
	}
}

func TestOnlyTheOwnerAnswersAVote(t *testing.T) {
	o := newOffice(t)
	o.begin("home", in("p", add("gold", 5)))
	o.carry()
	o.DropUncommitted()
	o.commitRecords(&record.Assign{HashRange: cluster.HashOf("home").Alone(), Shard: 1})
	if o.pass(time.Second); o.Pending().Holds != 1 {
		t.Error("a shard has denied a decision that the new owner may have")
	}
}

func TestNoVoucherCountsOnceItsHomeHasBeenAway(t *testing.T) {
	o := newOffice(t)
	o.lose = to("slow")
	tag := o.begin("home", in("p", add("gold", 5)), in("slow", add("gold", 5)))
	unsent := o.mail[1]
	o.carry()
	vote := o.mail[0]
	o.carry()
	away := cluster.HashOf("home").Alone()
	o.commitRecords(&record.Assign{HashRange: away, Shard: 1}, &record.Assign{HashRange: away, Shard: 0})
	// The other owner has answered a vote meanwhile.
	o.lose, o.mail = nil, []cross.Message{{Verb: cross.Abort, To: vote.From, From: vote.To, Name: vote.Name, Voucher: vote.Voucher}, unsent}
	o.carryAll()
	if o.want(tag, wire.Applied, 0); o.get("gold").Counter != 5 {
		t.Error("the commit is half applied")
	}
}

func TestAPartThatIsTooLargeChangesNothing(t *testing.T) {
	o := newOffice(t)
	half := make([]byte, wire.MaxPart/2+1)
	o.begin("p", put("a", half), put("b", half))
	o.begin("q", put("c", half))
	inside := func(from, to string) wire.Op { return wire.Op{Code: wire.OpMove, Key: []byte(from), Value: []byte(to)} }
	for _, ops := range [][]wire.Op{
		{in("p", inside("a", "x")), in("p", inside("b", "y"))},
		{in("p", moveTo("a", "home")), in("p", moveTo("b", "home"))},
		{in("p", moveTo("a", "home")), in("q", moveTo("c", "home"))},
	} {
		tag := o.begin("home", ops...)
		o.carryAll()
		if message := o.want(tag, wire.Invalid, wire.ReasonBadRequest).Message; !strings.Contains(message, "1 MiB") {
			t.Errorf("the message is %q", message)
		}
		if o.wantNothingPending(); len(o.get("a").Bytes) != len(half) {
			t.Fatal("a value has moved")
		}
	}
}

func TestHoldsAndDecisionsOutlastARestartAndACopy(t *testing.T) {
	o := newOffice(t)
	sword := bytes.Repeat([]byte("steel"), 100_000)
	o.begin("q", put("sword", sword))
	o.begin("p", add("gold", 7))
	decided := o.begin("home", in("q", moveTo("sword", "p")), in("p", credit("gold", 1)))
	// The sword needs a second round, for its room.
	for range 3 {
		o.carry()
	}
	o.begin("home", in("p", credit("gold", 100)))
	o.carry()
	o.want(decided, wire.Applied, 0)
	if status, reason := wire.Peek(o.call(readOf(wire.Op{Code: wire.OpScan}))); status != wire.Retryable || reason != wire.ReasonHeld {
		t.Errorf("a member's scan gets status %d and reason %d", status, reason)
	}

	other := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "other")
	other.install(bytes.NewReader(o.snapshot()))
	o.mail = nil
	o.chill()
	if got := o.Pending(); got.Holds != 3 || got.Decisions != 1 || other.Pending() != got || other.checksum() != o.checksum() {
		t.Errorf("the restarted shard has %+v, and its copy %+v", got, other.Pending())
	}
	o.pass(time.Second)
	if o.wantNothingPending(); !bytes.Equal(o.get("sword").Bytes, sword) || o.get("gold").Counter != 8 {
		t.Errorf("the guest has %d bytes of the sword, and %d gold", len(o.get("sword").Bytes), o.get("gold").Counter)
	}
}

func TestCallsOfOneHomeShareAGuestsKeyWithNoWait(t *testing.T) {
	o := newOffice(t)
	o.begin("p", add("gold", 3))
	buy := func(lot wire.Op) wire.Tag {
		return o.begin("house", lot, in("p", add("gold", -1)), in("p", put("receipt", lot.Key)))
	}
	first, second := buy(put("a", nil)), buy(put("b", nil))
	o.carry()
	o.carry()
	if o.want(first, wire.Applied, 0); o.want(second, wire.Applied, 0).Counters[0] != 1 {
		t.Error("the second has not seen the first")
	}
	// The Commits arrive in the wrong order.
	slices.Reverse(o.mail)
	o.pass(time.Second)
	if o.wantNothingPending(); o.get("gold").Counter != 1 || string(o.get("receipt").Bytes) != "b" {
		t.Errorf("the guest has %+v and %+v", o.get("gold"), o.get("receipt"))
	}

	gone, last, tooMany := buy(wire.Op{Code: wire.OpExists, Key: []byte("c")}), buy(put("d", nil)), buy(put("e", nil))
	o.carryAll()
	o.want(gone, wire.Refused, wire.ReasonMissing)
	o.want(last, wire.Applied, 0)
	o.want(tooMany, wire.Refused, wire.ReasonBelowFloor)
	o.wantNothingPending()
}

func TestAFollowerBringsBackNothingOfACommitThatALossHasSplit(t *testing.T) {
	o := newOffice(t)
	o.begin("house", in("p", add("gold", 1)))
	o.begin("house", in("p", add("gold", 10)))
	o.carry()
	o.carry()
	// The guest has gone back to before both Commits, and the home has forgotten the first.
	o.mail[0].Verb = cross.Abort
	if o.carry(); o.Pending().Holds != 0 || o.get("gold").Kind != wire.Missing {
		t.Errorf("the guest has %+v and %+v", o.Pending(), o.get("gold"))
	}
}

func get(key string) wire.Op { return wire.Op{Code: wire.OpGet, Key: []byte(key)} }

func TestAReadLogsNoRecordOnAnExhaustedDisk(t *testing.T) {
	o := newOffice(t)
	o.begin("p", put("save", bytes.Repeat([]byte("p"), 3<<20)))
	o.begin("q", put("save", bytes.Repeat([]byte("q"), 3<<20)))
	read := func() []byte {
		tag := o.begin("home", get("gold"), in("p", get("save")), in("q", get("save")))
		o.carryAll()
		o.want(tag, wire.Applied, 0)
		d := wire.NewDecoder(o.replies[tag])
		new(wire.Outcome).Decode(&d)
		return d.Rest()
	}
	want := read()
	o.clock.Shortage.State = cluster.DiskExhausted
	if version := o.applied.Version; !bytes.Equal(read(), want) || o.applied.Version != version {
		t.Errorf("the answer differs, or the version has gone from %d to %d", version, o.applied.Version)
	}
	o.wantNothingPending()
}

func TestAReadWithNoHoldsSeesNoHalfOfACommit(t *testing.T) {
	o := newOffice(t)
	o.clock.Shortage.State = cluster.DiskExhausted
	read := o.begin("home", get("gold"), in("p", get("gold")))
	o.carry()
	vote := o.mail[0]
	o.mail, o.clock.Shortage.State = nil, cluster.DiskOK
	paid := o.begin("home", add("gold", 1), in("p", add("gold", 1)))
	o.carryAll()
	o.want(paid, wire.Applied, 0)

	o.clock.Shortage.State = cluster.DiskExhausted
	now := o.now()
	now.Heard = [][]byte{vote.Append(nil)}
	entry, _ := o.Execute(nil, now, func(*Call, []byte) { t.Error("the read is answered by the old vote") })
	if len(entry.Mail.Now) > 0 {
		t.Fatal("the guest is asked again before the home's part is sure")
	}
	o.commitPayload(entry.Payload)
	o.pass(time.Second)
	o.want(read, wire.Retryable, wire.ReasonHeld)
	o.wantNothingPending()
}

// promisedFor returns the space that is set aside while a commit has its holds, and then applies it on an exhausted disk.
func (o *office) promisedFor(op wire.Op, rounds int) (promised int64) {
	tag := o.begin("home", op)
	for range rounds {
		o.carry()
		promised = o.env.Promised()
		o.carry()
	}
	o.want(tag, wire.Applied, 0)
	if o.chill(); o.env.Promised() < promised {
		o.t.Errorf("a restart leaves %d of %d bytes", o.env.Promised(), promised)
	}
	o.clock.Shortage.State = cluster.DiskExhausted
	o.pass(time.Second)
	if o.wantNothingPending(); o.env.Promised() != 0 || o.get("save").Kind != wire.Bytes {
		o.t.Errorf("%d bytes stay promised, or the guest lacks its part", o.env.Promised())
	}
	return promised
}

func TestAHoldSetsSpaceAside(t *testing.T) {
	const size = 500_000
	if got := newOffice(t).promisedFor(in("p", put("save", make([]byte, size))), 1); got < 2*size {
		t.Errorf("%d bytes are set aside", got)
	}
}

func TestAHoldSetsSpaceAsideForAValueThatMovesToIt(t *testing.T) {
	const size = 500_000
	o := newOffice(t)
	o.begin("home", put("save", make([]byte, size)))
	if got := o.promisedFor(moveTo("save", "p"), 2); got < 2*size {
		t.Errorf("%d bytes are set aside", got)
	}
}
