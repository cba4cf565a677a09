package catena

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/wire"
)

func TestFlowBacksOffOncePerBurst(t *testing.T) {
	f := newFlow(maxBudget)
	for range 100 {
		f.turnedAway(time.Second, true)
	}
	if f.window != maxWindow/2 || f.maySend(time.Second) || !f.maySend(time.Second+minBackOff) {
		t.Fatalf("after one burst: %+v", f)
	}
	for range 100 {
		f.turnedAway(f.resumeAt, true)
	}
	if f.window != minWindow || f.backOff != maxBackOff {
		t.Fatalf("after many: %+v", f)
	}
}

func TestBudgetFollowsTheRateAndOutlastsAStall(t *testing.T) {
	f := newFlow(1 << 20)
	f.served(10 << 20)
	if f.measure(time.Second); f.budget != 10<<20 || f.limit() != 10<<20/8 {
		t.Fatalf("the budget is %d", f.budget)
	}
	f.measure(time.Second + measurePeriod)
	if f.measure(time.Second + 2*measurePeriod); f.budget < 8<<20 {
		t.Fatalf("after a stall the budget is %d", f.budget)
	}
}

func TestASlowLinkLeavesRoomForAFailover(t *testing.T) {
	const perPeriod = 1 << 20
	for _, overloaded := range []int{0, 2 * overloadPeriods} {
		f := newFlow(maxWindow)
		for period := range 10 * overloadPeriods {
			f.served(perPeriod)
			if f.held = perPeriod * 7 / 8; period < overloaded {
				f.held = 3 * perPeriod
			}
			f.mayHold()
			f.measure(f.measuredAt + measurePeriod)
		}
		if f.held = 3 * perPeriod; !f.mayHold() {
			t.Fatalf("after %d periods of overload, calls in flight counted as more: %+v", overloaded, f)
		}
	}
}

func TestBurstsThatDrainAreNoOverload(t *testing.T) {
	const burst = 1 << 20
	for _, gap := range []time.Duration{measurePeriod, time.Second} {
		for _, behind := range []int{0, 2 * overloadPeriods} {
			f := newFlow(maxWindow)
			f.behind = behind
			for i := range 4 * overloadPeriods {
				for f.held < burst && f.mayHold() {
					f.held += 1 << 10
				}
				if f.held < burst && (behind == 0 || i >= overloadPeriods) {
					t.Fatalf("burst %d of one in %v was cut short, from %d periods behind: %+v", i, gap, behind, f)
				}
				// An empty lane gets one tick, and then none until its next call.
				began := time.Duration(i+1) * gap
				f.measure(began)
				f.served(f.held)
				f.measure(began + tickPeriod)
			}
		}
	}
}

func TestOnlyAStandingQueueIsCutShort(t *testing.T) {
	const perPeriod = 1 << 20
	f := newFlow(maxWindow)
	period := func(answered int) {
		f.served(answered)
		f.held = 3 * perPeriod
		f.measure(f.measuredAt + measurePeriod)
	}
	for range 2 * overloadPeriods {
		if period(0); f.behind > 0 {
			t.Fatal("a stall counts as overload")
		}
	}
	f.held = 0
	for i := range overloadPeriods {
		if !f.mayHold() {
			t.Fatalf("a backlog was refused after %d periods", i)
		}
		period(perPeriod)
	}
	if f.mayHold() {
		t.Fatal("a standing queue may still grow")
	}
	for _, answered := range []int{0, 4 * perPeriod, 0} {
		if period(answered); f.mayHold() {
			t.Fatalf("the queue may grow again after a period with %d answered", answered)
		}
	}
	f.held = 0
	for range 2 {
		f.measure(f.measuredAt + measurePeriod)
	}
	if period(0); !f.mayHold() {
		t.Fatal("once the queue has drained, a stall does not get the whole budget")
	}
}

func TestExpiringIDs(t *testing.T) {
	now := time.UnixMilli(1_700_000_000_123)
	id := expiringIDAt(now)
	if id.uuid.Millis() != now.UnixMilli() || id.uuid[8]>>6 != 2 || id == expiringIDAt(now) {
		t.Fatalf("got %v", id)
	}
	if parsed, err := ParseExpiringID(strings.ToUpper(id.String())); err != nil || parsed != id {
		t.Fatalf("%v came back as %v, %v", id, parsed, err)
	}
	for _, bad := range []string{"", "order-1", "f47ac10b-58cc-4372-a567-0e02b2c3d479"} {
		if _, err := ParseExpiringID(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestPrefix(t *testing.T) {
	for prefix, end := range map[string]string{"": "", "a/": "a0", "a\xff": "b", "\xff\xff": "", "\x7f": "\x80"} {
		if got := Prefix(prefix); got != (Range{prefix, end}) {
			t.Errorf("Prefix(%q) = %q", prefix, got)
		}
	}
}

func TestBadInputIsRefusedWithoutTheNetwork(t *testing.T) {
	for _, addresses := range []string{"", "localhost", "http://a:1", "a:1,", "a:"} {
		if _, err := NewClient(addresses, nil); err == nil {
			t.Errorf("the address %q was accepted", addresses)
		}
	}
	for _, file := range []string{"", "no-such-file"} {
		if _, err := TLS(file, file, file); err == nil {
			t.Errorf("the TLS file %q was accepted", file)
		}
	}
	f := newFakeCluster(t, 1, 1)
	c := f.client(nil)
	for want, txn := range map[string]*Txn{
		"partition is empty": put(""),
		"ID is empty":        put("p").WithID(NamedID("")),
		"version 7":          put("p").WithID(ExpiringID([16]byte{})),
		"negative":           NewTxn("p").Spend("gold", -5),
		"operation 1":        put("p").Delete(""),
	} {
		if _, err := c.Commit(t.Context(), txn); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if f.polls.Load() > 0 {
		t.Error("the client used the network")
	}
}

func FuzzReply(f *testing.F) {
	value := wire.Value{Kind: wire.Bytes, Version: 1, Bytes: []byte("v")}
	f.Add((&wire.PageEnd{}).Append(value.Append(wire.AppendBytes(value.Append(applied.Append(nil)), "k"))))
	f.Add(conflict.Append(nil))
	q := NewQuery("p").Guard(Exists("k")).Get("k").Scan(Range{}, 0)
	request := (&wire.Request{Kind: wire.KindRead, Partition: []byte("p"), Guards: q.guards, Ops: q.ops}).Append(nil)
	f.Fuzz(func(t *testing.T, reply []byte) {
		var s Snapshot
		err := (&call{kind: wire.KindRead, request: request, reply: reply}).snapshot(&s)
		if err == nil && (len(s.Values) != 1 || len(s.Pages) != 1) || err != nil && err.Error() == "" {
			t.Fatalf("got %+v, %v", s, err)
		}
		_, err = (&call{kind: wire.KindCommit, request: request, reply: reply, inDoubt: true}).result()
		if errors.Is(err, ErrConflict) {
			t.Fatalf("a call in doubt reported %v", err)
		}
	})
}
