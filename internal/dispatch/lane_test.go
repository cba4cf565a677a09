package dispatch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// newUnconnected returns a dispatcher that has no seed to ask.
func newUnconnected(t *testing.T, spreadReads bool) *Dispatcher {
	d := New(Options{Timeout: time.Minute, SpreadReads: spreadReads, Network: &transport.Network{}})
	t.Cleanup(d.Close)
	return d
}

// newHeldLane returns a lane whose link never runs, and which no watcher ticks.
func newHeldLane(t *testing.T) *lane {
	d := newUnconnected(t, false)
	l := &lane{owner: d, flow: newFlow(maxInFlight), link: newLink(d, endpoint{}), watched: true}
	l.link.started = true
	return l
}

func TestDoubtOutlastsTheAttempts(t *testing.T) {
	for _, first := range []wire.Outcome{
		{Status: wire.Retryable, Reason: wire.ReasonWrongNode}, {Status: wire.Retryable, Reason: wire.ReasonOverloaded}, {Status: wire.Unknown},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		l, k := newHeldLane(t), &Call{Request: []byte("r"), Owner: finisher(func() {}), ctx: ctx, deadline: time.Hour}
		l.add(k, time.Second)
		if len(l.pull(nil, l.link, time.Second)) == 0 || len(l.receive([]answer{{0, first.Append(nil)}}, nil, time.Second)) > 0 {
			t.Fatalf("the call was not sent, or %+v finished it", first)
		}
		cancel()
		l.owner.watcher.endOverdue(l.tick(time.Second, true).overdue, "", time.Second)
		if k.InDoubt != (first.Status == wire.Unknown) || k.Failure == nil || !errors.Is(k.Failure.Cause, context.Canceled) {
			t.Errorf("after %+v the call ended with %+v; in doubt: %v", first, k.Failure, k.InDoubt)
		}
	}
}

func TestAStandingQueueShedsOnlyWhatItMay(t *testing.T) {
	for name, c := range map[string]struct {
		call           Call
		limit, waiting int
		quiet          time.Duration
		want           bool
	}{
		"late":        {Call{}, 1, 100, 0, true},
		"fresh":       {Call{startedAt: time.Second}, 1, 100, 0, false},
		"no overload": {Call{}, 0, 100, 0, false},
		"few calls":   {Call{}, 1, fewWaiting, 0, false},
		"a stall":     {Call{}, 1, 100, time.Second / 2, false},
		"blocking":    {Call{Blocking: true}, 1, 100, 0, false},
		"in doubt":    {Call{InDoubt: true}, 1, 100, 0, false},
	} {
		l := lane{flow: newFlow(maxInFlight), quietSince: time.Second - c.quiet}
		for range c.waiting {
			l.waiting.PushBack(new(Call))
		}
		l.flow.limit, c.call.ctx, c.call.deadline = c.limit, t.Context(), time.Hour
		if l.hopeless(&c.call, time.Second) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestInAnOverloadACallThatTheNodeKeepsRefusingIsShed(t *testing.T) {
	l := lane{flow: newFlow(maxInFlight), quietSince: time.Second}
	l.flow.limit, l.flow.overloadedUntil = 1, 2*time.Second
	if l.hopeless(&Call{ctx: t.Context(), startedAt: time.Second - waitInOverload, deadline: time.Hour}, time.Second) {
		t.Fatal("it is shed before its time")
	}
	if !l.hopeless(&Call{ctx: t.Context(), startedAt: time.Second - waitInOverload - 1, deadline: time.Hour}, time.Second) {
		t.Fatal("it would be sent again until its deadline, since few calls wait with it")
	}
}

func TestABusyPartitionLeavesRoomInItsLane(t *testing.T) {
	l := newHeldLane(t)
	add := func(partition string) *Failure {
		request := wire.Request{Kind: wire.KindRead, Partition: []byte(partition)}
		return l.add(&Call{Request: request.Append(nil), Owner: finisher(func() {}), ctx: t.Context(), deadline: time.Hour}, time.Second)
	}
	for add("busy") == nil {
	}
	l.pull(nil, l.link, time.Second)
	if add("quiet") != nil || add("busy") == nil {
		t.Fatal("want room for the quiet partition, and none for the busy one")
	}
	l.receive([]answer{{0, applied}, {1, applied}}, nil, time.Second)
	if frame := l.pull(nil, l.link, time.Second); !bytes.Contains(frame, []byte("quiet")) {
		t.Fatalf("with room for two calls, the lane sent %q", frame)
	}
}

func TestAnotherClustersMapIsRefused(t *testing.T) {
	d, settings := newUnconnected(t, false), cluster.Settings{Shards: 1, Replicas: 1}
	if err := d.learn(&cluster.Delta{Cluster: "test", Version: 1, Settings: settings}); err != nil {
		t.Fatal(err)
	}
	if err := d.learn(&cluster.Delta{Cluster: "other", Version: 99, Settings: settings}); err == nil || d.routes.Load().chart.Cluster != "test" {
		t.Fatalf("error %v", err)
	}
}

// The watcher looks at every call the less often, the more there are.
func TestCallsThatOvertookASlowOneNoLongerCount(t *testing.T) {
	l := newHeldLane(t)
	send := func() *Call {
		k := &Call{Request: []byte("r"), ctx: t.Context(), deadline: time.Hour}
		l.add(k, time.Second)
		l.pull(nil, l.link, time.Second)
		return k
	}
	slow, lost := send(), send()
	for number := range uint64(10 * maxGaps) {
		if k := send(); !slices.Equal(l.receive([]answer{{number + 2, applied}}, nil, time.Second), []*Call{k}) {
			t.Fatalf("answer %d did not end its call", number)
		}
		if number == maxGaps/2 && l.tick(time.Second, true).calls != 2 {
			t.Fatal("the lane counts calls that have ended")
		}
	}
	if calls := l.tick(time.Second, true).calls; calls != 2 || l.sent.recent.Len() > 2*maxGaps {
		t.Fatalf("the lane counts %d calls, and keeps %d places", calls, l.sent.recent.Len())
	}
	if done := l.receive([]answer{{0, applied}, {0, applied}, {2, applied}}, nil, time.Second); !slices.Equal(done, []*Call{slow}) {
		t.Fatalf("the slow call's answer ended %v", done)
	}
	if overdue := l.tick(time.Hour, true).overdue; !slices.Equal(overdue, []*Call{lost}) || !lost.InDoubt {
		t.Fatalf("the deadline ended %v", overdue)
	}
}

func TestALargeCallThatWasRefusedWaitsUntilThereIsRoom(t *testing.T) {
	l, now := newHeldLane(t), time.Second
	for range 8 {
		l.add(&Call{Request: make([]byte, wire.Large), Blocking: true, Owner: finisher(func() {}), ctx: t.Context(), deadline: time.Hour}, now)
	}
	sends := func() int {
		before := l.sent.Len()
		for len(l.pull(nil, l.link, now)) > 0 {
		}
		return l.sent.Len() - before
	}
	sends()
	now += 100 * time.Millisecond
	var refusals []answer
	for number := range uint64(4) {
		refusals = append(refusals, answer{4 + number, (&wire.Outcome{Status: wire.Retryable, Reason: wire.ReasonOverloaded}).Append(nil)})
	}
	l.receive(refusals, nil, now)
	if now += 200 * time.Millisecond; sends() > 0 {
		t.Fatal("a call that took 100 ms to be refused was sent again after 200")
	}
	if l.receive([]answer{{0, applied}, {1, applied}}, nil, now); sends() != 3 {
		t.Fatalf("after two answers, %d calls are in flight, want one more than the node had kept", l.sent.Len())
	}
}
