package dispatch

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// offer adds a write of about that size, and reports whether the lane then sends it.
func offer(t *testing.T, l *lane, partition string, size int, now instant) (sent bool) {
	request := wire.Request{Kind: wire.KindCommit, Partition: []byte(partition), Ops: make([]byte, size)}
	k := &Call{Request: request.Append(nil), Blocking: true, ctx: t.Context(), deadline: time.Hour}
	l.add(k, now)
	for len(l.pull(nil, l.link, now)) > 0 {
	}
	return k.sentAt != 0
}

func TestAPartitionsLargeWritesKeepNoOthersBack(t *testing.T) {
	l := newHeldLane(t)
	for offer(t, l, "held", 200_000, time.Second) {
	}
	if other, again := offer(t, l, "other", 200_000, time.Second), offer(t, l, "other", 200_000, time.Second); !other || again {
		t.Fatalf("want room for one call of another partition; the first was sent: %v, the second: %v", other, again)
	}
}

func TestHeldPartitionsSmallWritesKeepNoOthersBack(t *testing.T) {
	l := newHeldLane(t)
	for _, held := range []string{"held", "held too"} {
		for offer(t, l, held, 50, time.Second) {
		}
	}
	for i := range 1000 {
		if !offer(t, l, fmt.Sprint("realm-", i%100), 50, time.Second) {
			t.Fatalf("call %d of the other partitions waits", i)
		}
	}
	if offer(t, l, "held", 50, time.Second) {
		t.Fatal("the held partition has no bound")
	}
}

func TestWhatIsInFlightIsBoundedHoweverManyPartitionsSend(t *testing.T) {
	for _, each := range []int{1, 10, 100, 10_000} {
		l := newHeldLane(t)
		for i := range 50_000 {
			offer(t, l, fmt.Sprint("realm-", i/each), 50, time.Second)
		}
		if room := l.flow.room / 2; l.flow.inFlight > 2*room+fewPartitions*quietCalls {
			t.Errorf("with %d calls for each partition, %d bytes are in flight, in a room of %d", each, l.flow.inFlight, room)
		}
	}
}

func TestALaneThatKeepsUpCountsNoPartitions(t *testing.T) {
	r := newTraffic(t)
	r.maxQueued = 1 << 20
	if r.run(time.Second, 5, 10); r.shares != nil {
		t.Fatal("it counts them from the start")
	}
	if r.run(time.Second, 20, 10); r.shares == nil {
		t.Fatal("the flow was never full")
	}
	if r.run(3*time.Second, 5, 10); r.shares != nil {
		t.Fatal("it still counts them after the backlog")
	}
}

// A refused call is sent again first. It may then take long, or be refused again and again.
func TestARefusedCallKeepsNoOtherPartitionBack(t *testing.T) {
	for _, refusal := range []wire.Outcome{
		{Status: wire.Retryable, Reason: wire.ReasonWrongNode}, {Status: wire.Retryable, Reason: wire.ReasonDeadline},
		{Status: wire.Retryable, Reason: wire.ReasonOverloaded}, {Status: wire.Unknown},
	} {
		l := newHeldLane(t)
		offer(t, l, "long", 50, time.Second)
		l.receive([]answer{{0, refusal.Append(nil)}}, nil, time.Second)
		if !offer(t, l, "other", 50, 2*time.Second) || l.sent.Len() != 2 {
			t.Errorf("after %v (%v) the lane has sent %d of 2 calls", refusal.Status, refusal.Reason, l.sent.Len())
		}
	}
}

func TestACallThatCameTooLateKeepsNoneBack(t *testing.T) {
	l := newHeldLane(t)
	offer(t, l, "p", 50, time.Second)
	offer(t, l, "p", 50, time.Second)
	l.receive([]answer{{1, (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonDeadline}).Append(nil)}}, nil, time.Second)
	if !offer(t, l, "p", 50, 2*time.Second) {
		t.Fatal("the next call waits for the answer to a long one")
	}
}

func TestALaneFullOfAHeldPartitionsCallsTakesThoseOfManyOthers(t *testing.T) {
	l := newHeldLane(t)
	add := func(partition string) (taken bool) {
		request := wire.Request{Kind: wire.KindCommit, Partition: []byte(partition)}
		return l.add(&Call{Request: request.Append(nil), ctx: t.Context(), deadline: time.Hour}, time.Second) == nil
	}
	for add("held") {
		l.pull(nil, l.link, time.Second)
	}
	others := 0
	for l.flow.held < 3*l.flow.room && add(fmt.Sprint("realm-", others)) {
		others++
	}
	if others < 1000 || l.flow.held >= 3*l.flow.room || add("held") {
		t.Fatalf("the lane took %d other calls, and holds %d bytes in a room of %d", others, l.flow.held, l.flow.room)
	}
}
