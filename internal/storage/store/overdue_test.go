package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn/plain"
)

// withDeadlines returns a replica whose sweep never comes to its keys. Those that are not lasting have a second.
func withDeadlines(t *testing.T, keys int, lasting func(i int) bool) *replica {
	r := expiringReplica(t)
	r.expiries.sweep = &sweep{running: 1}
	for first := 0; first < keys; first += wire.MaxOps {
		var ops []wire.Op
		for i := first; i < min(first+wire.MaxOps, keys); i++ {
			if ops = append(ops, putFor(string(keyNumber(i)), time.Second)); lasting(i) {
				ops[i-first].N = time.Hour.Milliseconds()
			}
		}
		r.write(ops...)
	}
	return r
}

// leftAfter lets the shard's time go on, and returns the keys that are left then.
func (r *replica) leftAfter(d time.Duration) plain.Partition {
	r.wait(d)
	r.commitRecords(&record.Swept{Before: nothingDue})
	r.expiries.sweep = &sweep{running: 1}
	left := r.keys()
	maps.DeleteFunc(left, func(_ string, v wire.Value) bool { return v.Deadline.Before(r.wallDeadline()) })
	return left
}

func queued(read *wire.Request) *wire.Request {
	read.Queued = true
	return read
}

func TestNoRangeShowsAnOverdueKey(t *testing.T) {
	for seed := range testsize.Of(uint64(16)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const keys = 4000
			random := rand.New(rand.NewPCG(seed, 0))
			lasting := []float64{0, 0.002, 0.5, 0.998}[seed%4]
			r := withDeadlines(t, keys, func(int) bool { return random.Float64() < lasting })
			if seed/4%2 == 0 {
				r.chill()
			}
			left := r.leftAfter(2 * time.Second)
			for range 6 {
				var ops []wire.Op
				for range 1 + random.IntN(3) {
					start := random.IntN(keys)
					ops = append(ops, wire.Op{
						Code: []wire.OpCode{wire.OpScan, wire.OpScanReverse, wire.OpCount}[random.IntN(3)],
						Key:  keyNumber(start), Value: keyNumber(start + 1 + random.IntN(keys)), N: []int64{0, 1, 20}[random.IntN(3)],
					})
				}
				read := readOf(ops...)
				got := r.beside(read)
				if _, reason := wire.Peek(got); reason == wire.ReasonHeld {
					got = r.beside(queued(read))
				}
				if want := left.Read(read, r.applied.Version); !bytes.Equal(got, want) {
					t.Fatalf("%+v got %d bytes, and the model %d, or they differ", ops, len(got), len(want))
				}
			}
		})
	}
}

func TestAScanDeletesOnlyTheKeysInItsWay(t *testing.T) {
	r := withDeadlines(t, 3000, func(i int) bool { return i%10 == 0 })
	read := readOf(wire.Op{Code: wire.OpScan, N: 2})
	r.leftAfter(time.Second + overdueAfter*time.Millisecond)
	if o := r.outcome(read); o.Status != wire.Applied {
		t.Errorf("before the keys are overdue, a member answers %+v", o)
	}
	r.leftAfter(time.Millisecond)
	if r.beside(queued(read)); r.env.Expired() != 18 {
		t.Errorf("%d keys have expired, want the 18 before the third that lasts", r.env.Expired())
	}
}

func TestARememberedGuardFailsOnceAKeyIsOverdue(t *testing.T) {
	r := withDeadlines(t, 2*leastWatchedKeys, func(i int) bool { return i != 150 })
	guard := r.guardOf(nil, nil)
	if o := r.outcome(guardedRead(guard)); o.Status != wire.Applied || r.digests.Count != 1 {
		t.Fatalf("the guard gets %+v, and %d are remembered", o, r.digests.Count)
	}
	left := r.leftAfter(2 * time.Second)
	if o := r.outcome(guardedRead(guard)); o.Reason != wire.ReasonHeld {
		t.Errorf("a member answers %+v", o)
	}
	if o := r.write(guard, put("x", nil)); o.Reason != wire.ReasonRangeChanged {
		t.Errorf("a commit gets %+v", o)
	}
	guard.Digest = left.Digest(nil, nil)
	if o := r.write(guard, put("x", nil)); o.Status != wire.Applied {
		t.Errorf("with the digest of the keys that are left, it gets %+v", o)
	}
}

func TestNoWriteWaitsForAScanThatClearsItsRange(t *testing.T) {
	r := withDeadlines(t, 10*sweepPage, func(int) bool { return false })
	r.leftAfter(2 * time.Second)
	read := queued(readOf(wire.Op{Code: wire.OpCount}))
	write := commitAt(r.clock.Wall, 1, put(string(keyNumber(0)), nil))
	var replies [][]byte
	keep := func(_ *Call, reply []byte) { replies = append(replies, bytes.Clone(reply)) }
	step := func(calls ...Call) {
		payload, _ := r.execute(calls, keep)
		if r.commitPayload(payload); len(payload) > 2*sweepPage*len(keyNumber(0)) {
			t.Fatalf("an entry has %d bytes", len(payload))
		}
	}
	step(Call{Request: read.Append(nil)})
	if step(Call{Request: write.Append(nil)}); len(replies) != 1 {
		t.Fatalf("%d calls are answered, want the write alone", len(replies))
	}
	for len(replies) < 2 {
		step(r.awaitWarmed()...)
	}
	if left := r.keys(); len(left) != 1 || !bytes.Equal(replies[1], left.Read(read, r.applied.Version)) {
		t.Errorf("%d keys are left, and the count's reply is %q", len(left), replies[1])
	}
}

func TestAGetWaitsForALatchOnItsOverdueKey(t *testing.T) {
	const last = 5000
	r := withDeadlines(t, last+1, func(i int) bool { return i < last })
	var reply []byte
	keep := func(call *Call, b []byte) {
		if call.Tag == 1 {
			reply = bytes.Clone(b)
		}
	}
	r.execute([]Call{{Request: queued(readOf(wire.Op{Code: wire.OpCount})).Append(nil)}}, keep)
	for r.latches.on([]byte("p")) == nil {
		r.execute(r.awaitWarmed(), keep)
	}
	r.wait(2 * time.Second)
	get := queued(readOf(wire.Op{Code: wire.OpGet, Key: keyNumber(last)}))
	for calls := []Call{{Tag: 1, Request: get.Append(nil)}}; reply == nil; {
		if len(calls) == 0 {
			calls = r.awaitWarmed()
		}
		payload, used := r.execute(calls, keep)
		if calls = calls[used:]; payload != nil {
			r.commitPayload(payload)
		}
	}
	if want := (plain.Partition{}).Read(get, r.applied.Version); !bytes.Equal(reply, want) {
		t.Errorf("the reply is %q, want %q", reply, want)
	}
}

func TestAKeyThatIsWrittenPastItsDeadlineIsNeverSeen(t *testing.T) {
	r := withDeadlines(t, 1, func(int) bool { return true })
	expireAt := func(key string, at wire.Deadline) wire.Op {
		return wire.Op{Code: wire.OpExpireAt, Key: []byte(key), N: int64(at)}
	}
	now := r.wallDeadline()
	if o := r.write(put("past", nil), expireAt("past", now-1), put("now", nil), expireAt("now", now), put("lasting", nil)); o.Status != wire.Applied {
		t.Fatalf("the commit gets %+v", o)
	}
	if o := r.write(expireAt("lasting", now-1), expireAt("missing", now)); o.Status != wire.Refused {
		t.Fatalf("a commit on a missing key gets %+v", o)
	}
	if left := r.keys(); len(left) != 3 || left["past"].Kind != wire.Missing {
		t.Errorf("the keys are %v", left)
	}
}
