package catena

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

func TestWritesGoToTheHeadAndReadsToTheTail(t *testing.T) {
	f := newFakeCluster(t, 3, 4)
	c := f.client(nil)
	p := beginCommit(t, c, NewTxn("p").Add("a", 1))
	a := f.nodes[0].next()
	a.answer(wire.Outcome{Status: wire.Applied, Version: 9, Counters: []int64{5}})
	if r := p.expect(Applied).result; r.Version != 9 || r.Counters[0] != 5 || r.ID != ExpiringID(a.Expiring) {
		t.Fatalf("got %+v", r)
	}
	f.nodes[2].respondWith(func(b []byte, _ *wire.Request) []byte {
		return (&wire.Value{Kind: wire.Counter, Version: 9, Counter: 5}).Append(applied.Append(b))
	})
	if v, err := c.Get(t.Context(), "p", "a"); err != nil || v.Counter != 5 || v.Version != 9 {
		t.Fatalf("got %+v, %v", v, err)
	}
}

func TestSpreadReadsReachEveryFullMember(t *testing.T) {
	f := newFakeCluster(t, 3, 1)
	for i, n := range f.nodes {
		n.always(wire.Outcome{Status: wire.Applied, Version: wire.Version(i)})
	}
	c, seen := f.client(&Options{SpreadReads: true}), map[Version]bool{}
	for range 200 {
		s, err := c.Read(t.Context(), NewQuery("p"))
		if seen[s.Version] = true; err != nil {
			t.Fatal(err)
		}
	}
	if len(seen) != 3 {
		t.Fatalf("only %v answered", seen)
	}
}

// The first attempt may have committed unseen, and the second meets something else.
func TestNoFailureAfterAnAttemptMayHaveArrived(t *testing.T) {
	firsts := map[string]func(*fakeCluster, *arrival) *fakeNode{
		"reset":   func(f *fakeCluster, a *arrival) *fakeNode { _ = a.conn.Close(); return f.nodes[0] },
		"unknown": func(f *fakeCluster, a *arrival) *fakeNode { a.answer(unknown); return f.nodes[0] },
		"silent": func(f *fakeCluster, _ *arrival) *fakeNode {
			f.nodes[0].silent.Store(true)
			f.publish(1, 2)
			return f.nodes[1]
		},
	}
	seconds := map[string]struct {
		answer wire.Outcome
		want   Outcome
	}{
		"replay":      {replayed, Applied},
		"refused":     {wire.Outcome{Status: wire.Refused, Reason: wire.ReasonMissing}, Refused},
		"too old":     {wire.Outcome{Status: wire.TooOld}, TooOld},
		"ID reused":   {wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonIDReused}, Invalid},
		"clock ahead": {wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead}, Unknown},
		"conflict":    {conflict, Unknown},
		"wrong node":  {wrongNode, Unknown},
		"overloaded":  {overloaded, Unknown},
	}
	for firstName, lose := range firsts {
		for secondName, second := range seconds {
			t.Run(firstName+" then "+secondName, func(t *testing.T) {
				t.Parallel()
				f := newFakeCluster(t, 3, 1)
				p := beginCommit(t, f.client(nil), put("p").Guard(Exists("k")))
				a := f.nodes[0].next()
				node := lose(f, a)
				b := node.next()
				if !bytes.Equal(a.Append(nil), b.Append(nil)) {
					t.Fatal("the second attempt differs from the first")
				}
				if b.answer(second.answer); second.answer.Status == wire.Retryable {
					node.next().answer(second.answer)
					p.cancel()
				}
				p.expect(second.want)
			})
		}
	}
}

func TestATxnRemembersItsUnknownOutcome(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, txn := f.client(nil), put("p")
	p := beginCommit(t, c, txn)
	f.nodes[0].next()
	p.cancel()
	p.expect(Unknown)
	c.Close()
	beginCommit(t, c, txn).expect(Unknown)
	if err := beginCommit(t, c, txn.Reset("p")).expect(Retryable).err; !errors.Is(err, ErrClosed) {
		t.Fatal(err)
	}
}

func TestAnAnswerToAnAbandonedAttemptIsIgnored(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c := f.client(nil)
	first := beginCommit(t, c, put("p"))
	late := f.nodes[0].next()
	first.cancel()
	first.expect(Unknown)
	second := beginCommit(t, c, put("p"))
	a := f.nodes[0].next()
	late.answer(cancelled)
	a.answer(applied)
	second.expect(Applied)
}

func TestACallBehindAPatientOneStillEnds(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c := f.client(nil)
	patient := beginCommit(t, c, put("p"))
	a := f.nodes[0].next()
	hasty := beginCommit(t, c, put("p"))
	f.nodes[0].next()
	hasty.cancel()
	hasty.expect(Unknown)
	a.answer(applied)
	patient.expect(Applied)
}

func TestASilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1, 1)
	f.nodes[0].deaf.Store(true)
	p := beginCommit(t, f.client(nil), put("p"))
	a, b := f.nodes[0].next(), f.nodes[0].next()
	if a.conn == b.conn {
		t.Fatal("the call was sent twice on one connection")
	}
	b.answer(replayed)
	p.expect(Applied)
}

func TestAMalformedReplyIsUnknown(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	p := beginCommit(t, f.client(nil), put("p"))
	f.nodes[0].next().send([]byte{byte(wire.Refused)})
	p.expect(Unknown)
}

func TestTheTimeoutNamesWhatWasMissing(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1, 1)
	f.publish()
	c := f.client(&Options{Timeout: 20 * time.Millisecond})
	for {
		_, err := c.Commit(context.Background(), put("p"))
		if !errors.Is(err, ErrRetryable) || !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		if strings.Contains(err.Error(), "shard 0 has no serving member") {
			break
		} else if !strings.Contains(err.Error(), "no node gave the cluster's map") {
			t.Fatal(err)
		}
	}
	if _, err := c.Resolve(context.Background(), "p", NamedID("x")); !errors.Is(err, ErrUnknown) {
		t.Fatalf("a resolve that got no answer returned %v", err)
	}
}

func TestAStalledShardIsBoundedAndBlocksNoOther(t *testing.T) {
	f := newFakeCluster(t, 1, 2)
	stalled, healthy := partitionOn(0, 2), partitionOn(1, 2)
	f.nodes[0].respondWith(func(b []byte, r *wire.Request) []byte {
		if string(r.Partition) == stalled {
			return b
		}
		return applied.Append(b)
	})
	c := f.client(&Options{Timeout: time.Minute})
	beginCommit(t, c, put(healthy)).expect(Applied)
	var y tally
	var err error
	accepted := -1
	for value := make([]byte, 1000); err == nil; accepted++ {
		err = y.commit(t.Context(), c, NewTxn(stalled).Put("k", value))
	}
	if e, _ := errors.AsType[*Error](err); e.Outcome != Retryable || e.Reason != ReasonOverloaded || accepted > (2<<20)/1000 {
		t.Fatalf("after %d calls: %v", accepted, err)
	}
	beginCommit(t, c, put(healthy)).expect(Applied)
	c.Close()
	if ended := y.outcomes[Unknown].Load() + y.outcomes[Retryable].Load(); ended != int64(accepted) {
		t.Fatalf("%d of %d calls had ended when Close returned", ended, accepted)
	}
}

func TestALargeValueHasItsOwnConnection(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c := f.client(nil)
	beginCommit(t, c, NewTxn("p").Put("k", make([]byte, MaxValueSize)))
	large := f.nodes[0].next()
	beginCommit(t, c, put("p"))
	if f.nodes[0].next().conn == large.conn {
		t.Fatal("a small write shares the connection")
	}
}

// Every call ends once, and with the truth, while the head moves and sheds load.
func TestManyCallsThroughFailovers(t *testing.T) {
	const calls = 20_000
	f := newFakeCluster(t, 3, 4)
	var head, attempts atomic.Int64
	for i, n := range f.nodes {
		n.respondWith(func(b []byte, _ *wire.Request) []byte {
			switch count := attempts.Add(1); {
			case head.Load() != int64(i):
				return wrongNode.Append(b)
			case count%97 == 0:
				return overloaded.Append(b)
			case count%101 == 0:
				return unknown.Append(b)
			}
			return applied.Append(b)
		})
	}
	c := f.client(&Options{Timeout: 10 * time.Minute})
	var y tally
	for i := range calls {
		if i%2000 == 0 {
			head.Store(int64(i / 2000 % 3))
			f.publish(int(head.Load()))
		}
		txn := put(string(rune('a' + i%26)))
		if i%500 == 0 {
			beginCommit(t, c, txn).expect(Applied)
			y.outcomes[Applied].Add(1)
		} else if err := y.commit(t.Context(), c, txn); err != nil {
			t.Fatal(err)
		}
	}
	if y.Wait(); y.outcomes[Applied].Load() != calls {
		t.Fatalf("%d of %d calls were applied", y.outcomes[Applied].Load(), calls)
	}
}

func TestEveryCloseReturnsAfterTheCallbacks(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c := f.client(&Options{Timeout: time.Minute})
	entered, closed := make(chan struct{}), make(chan bool, 2)
	var returned atomic.Bool
	if err := c.CommitAsync(t.Context(), put("p"), func(Result, error) {
		close(entered)
		time.Sleep(200 * time.Millisecond)
		returned.Store(true)
	}); err != nil {
		t.Fatal(err)
	}
	closeIt := func() {
		c.Close()
		closed <- returned.Load()
	}
	f.nodes[0].next()
	go closeIt()
	receive(t, entered)
	go closeIt()
	if first, second := receive(t, closed), receive(t, closed); !first || !second {
		t.Fatal("a Close returned while the callback ran")
	}
}

func TestAFastClockSaysNothingOfASharedID(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	f.nodes[0].always(wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonClockAhead})
	c := f.client(nil)
	begin(t, func(ctx context.Context) (Result, error) {
		return c.UpdateWithID(ctx, "p", NamedID("order"), func(*Run) error { return nil })
	}).expect(Unknown)
}
