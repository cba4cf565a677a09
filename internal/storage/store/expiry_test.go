package store

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/packs"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn/plain"
)

func putFor(key string, ttl time.Duration) wire.Op {
	return wire.Op{Code: wire.OpPutFor, Key: []byte(key), Value: []byte("v"), N: ttl.Milliseconds()}
}

func (r *replica) wait(d time.Duration) {
	r.clock.Wall, r.clock.Mono = r.clock.Wall.Add(d), r.clock.Mono+max(d, 0)
}

func (r *replica) wallDeadline() wire.Deadline { return wire.Deadline(r.clock.Wall.UnixMilli()) }

// sweepOnce reports whether the sweep has more to do.
func (r *replica) sweepOnce() (more bool) {
	if payload, _ := r.execute(nil, nil); payload != nil {
		r.commitPayload(payload)
	}
	w := r.expiries.sweep
	if w == nil || r.timing.due == nothingDue || w.running == 0 && w.page == nil && !r.Sweeping() {
		return false
	}
	r.until(func() bool { r.Warmed(); return r.Sweeping() })
	return true
}

func (r *replica) sweepAll() {
	for r.sweepOnce() {
	}
}

// beside is call for a shard whose sweep may have parked calls too.
func (r *replica) beside(request *wire.Request) []byte { return r.besideAs(Call{}, request) }

func (r *replica) besideAs(call Call, request *wire.Request) (reply []byte) {
	call.Request = request.Append(nil)
	keep := func(_ *Call, b []byte) { reply = bytes.Clone(b) }
	for calls := []Call{call}; ; calls = r.awaitWarmed() {
		if request.Kind == wire.KindRead && !request.Queued {
			r.Read(calls, keep)
		} else if payload, _ := r.execute(calls, keep); payload != nil {
			r.commitPayload(payload)
		}
		if reply != nil {
			return reply
		}
	}
}

// keys shows all that are stored, however long they have been due.
func (r *replica) keys() plain.Partition {
	r.t.Helper()
	var o wire.Outcome
	d := wire.NewDecoder(r.besideAs(Call{overdue: nothingDue}, readOf(wire.Op{Code: wire.OpScan})))
	o.Decode(&d)
	all := plain.Partition{}
	for key := d.Bytes(); len(key) > 0; key = d.Bytes() {
		var v wire.Value
		v.Decode(&d)
		all[string(key)] = v
	}
	check(r.t, d.Err())
	return all
}

func (r *replica) indexedDeadlines() (items []engine.IndexItem) {
	check(r.t, r.Database().Read(func(from engine.Reader) (err error) {
		items, _, err = engine.ReadDeadlines(from, engine.IndexItem{}, 0, math.MaxInt)
		return err
	}))
	return items
}

func expiringReplica(t *testing.T) *replica {
	return openReplica(t, newEnv(t, vfs.NewMem(), 16<<20), "s")
}

// Two replicas flush, restart and lead at different moments, and the clock goes both ways.
func TestKeysExpireWhenTheyAreDueAndNoSooner(t *testing.T) {
	t.Parallel()
	for seed := range testsize.Of(uint64(12)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			both := openReplicas(t, newEnv(t, vfs.NewMem(), 16<<20), "a", "b")
			head, other := both[0], both[1]
			// may has all keys that can still exist, and must those that no clock has passed.
			var may plain.Partition
			var highest wire.Deadline
			for step := range 400 {
				switch random.IntN(12) {
				case 0:
					head.flush()
				case 1:
					other.catchUp(head.log)
					other.flush()
				case 2:
					head.execute(nil, nil) // an entry that is lost
					head.DropUncommitted()
					other.catchUp(head.log)
					if other.clock, other.log = head.clock, head.log; random.IntN(2) == 0 {
						other.reopen()
						other.catchUp(head.log)
					}
					head, other = other, head
				case 3, 4:
					head.wait(time.Duration(random.IntN(4000)-1000) * time.Millisecond)
				case 5:
					head.sweepOnce()
				case 6:
					head.sweepAll()
					head.wait(retryKeptAfter)
					head.sweepAll()
					for key, v := range head.keys() {
						if v.Deadline.Before(head.wallDeadline()) && head.wallDeadline() >= highest {
							t.Fatalf("step %d: %s is still there %d ms after its deadline", step, key, head.wallDeadline()-v.Deadline)
						}
					}
				default:
					op := drawExpiring(random)
					var o wire.Outcome
					request := commitAt(head.clock.Wall, uint64(step), op)
					o.Decode(new(wire.NewDecoder(head.beside(request))))
					// The key that the commit has named may have expired just before it.
					after := head.keys()
					for _, key := range []string{string(op.Key), string(op.Value)} {
						if may[key].Deadline.Before(head.wallDeadline()) {
							if v, stays := after[key]; !stays || v.Version != may[key].Version {
								delete(may, key)
							}
						}
					}
					next, want := may.Commit(plain.CountedFrom(request, head.wallDeadline()), o.Version)
					if may = next; want.Status != o.Status {
						t.Fatalf("step %d: %+v got %+v, want %+v", step, op, o, want)
					}
				}
				highest = max(highest, head.wallDeadline())
				found := head.keys()
				maps.DeleteFunc(may, func(key string, v wire.Value) bool {
					_, stays := found[key]
					return !stays && v.Deadline.Before(head.wallDeadline())
				})
				if !maps.EqualFunc(may, found, func(a, b wire.Value) bool { return bytes.Equal(a.Append(nil), b.Append(nil)) }) {
					t.Fatalf("step %d: the shard has %d keys, and the model %d, or they differ", step, len(found), len(may))
				}
			}
			head.DropUncommitted()
			if other.catchUp(head.log); head.checksum() != other.checksum() {
				t.Error("the replicas differ")
			}
		})
	}
}

func drawExpiring(random *rand.Rand) wire.Op {
	key := func() []byte { return fmt.Appendf(nil, "k%02d", random.IntN(25)) }
	value := make([]byte, []int{1, 100, 5000, 40_000}[random.IntN(4)])
	ttl := 1 + random.Int64N(8000)
	return []wire.Op{
		{Code: wire.OpPutFor, Key: key(), Value: value, N: ttl}, {Code: wire.OpPutFor, Key: key(), Value: value, N: ttl},
		{Code: wire.OpRenew, Key: key(), N: ttl}, {Code: wire.OpRenew, Key: key(), N: ttl},
		{Code: wire.OpExpireAt, Key: key()}, {Code: wire.OpExpireAt, Key: key(), N: startClock.Wall.UnixMilli()},
		put(string(key()), value), add(string(key()), 1), {Code: wire.OpMove, Key: key(), Value: key()}, {Code: wire.OpDelete, Key: key()},
	}[random.IntN(10)]
}

func TestManyKeysExpireInBoundedEntriesAndLeaveNoIndex(t *testing.T) {
	r := expiringReplica(t)
	for batch := range 8 {
		var ops []wire.Op
		for i := range wire.MaxOps {
			ops = append(ops, putFor(fmt.Sprint(batch, "/", i), time.Second))
		}
		if r.write(ops...); batch == 4 {
			r.chill()
		}
	}
	r.write(putFor("later", time.Hour))
	r.wait(2 * time.Second)
	first := len(r.log)
	r.sweepOnce()
	r.flush()
	r.sweepAll()
	for _, e := range r.log[first:] {
		if len(e.Payload) > 2*sweepPage*len("7/999 ")+200 {
			t.Fatalf("an entry has %d bytes", len(e.Payload))
		}
	}
	r.wait(sweptEvery)
	r.sweepAll()
	r.flush()
	if keys, items := r.keys(), r.indexedDeadlines(); len(keys) != 1 || len(items) != 1 {
		t.Errorf("%d keys and %d items of the index are left, want one of each", len(keys), len(items))
	}
	idle := len(r.log)
	r.wait(sweptEvery)
	if r.sweepAll(); len(r.log) != idle {
		t.Error("a shard with nothing due logs entries")
	}
}

func TestTheSweepsOfAllShardsShareTheLedgersMemory(t *testing.T) {
	const keys, nameSize = sweepPage, 1000
	e := newEnv(t, vfs.NewMem(), 16<<20)
	// Collectors of large values would use the same account.
	e.Large.Collectors = packs.NewShared(background.NewScheduler(), ledger.New(1<<20))
	heads, room := openReplicas(t, e, "a", "b", "c", "d", "e", "f", "g", "h"), e.Ledger.Collection.Free()
	for _, r := range heads {
		for _, list := range []string{"index", "timers"} {
			var ops []wire.Op
			for i := range keys {
				ops = append(ops, putFor(fmt.Sprintf("%0*d%s", nameSize, i, list), time.Second))
			}
			if r.write(ops...); list == "index" {
				r.chill()
			}
		}
		r.wait(2 * time.Second)
	}
	for more := true; more; {
		// No head's entry commits before all have made theirs.
		more = false
		var payloads [][]byte
		held := 0
		for _, r := range heads {
			payload, _ := r.execute(nil, nil)
			_, parked := r.Parked()
			payloads, held = append(payloads, payload), held+parked+len(payload)
		}
		if reserved := e.Ledger.Collection.Reserved(); held > reserved+wire.Large || reserved > room+room/4 {
			t.Fatalf("the sweeps hold %d bytes of names, and have reserved %d of %d", held, reserved, room)
		}
		// Parked calls pin memtables, whose memory another head's entry may need.
		for _, r := range heads {
			r.until(func() bool { r.Warmed(); parked, _ := r.Parked(); return parked == 0 })
		}
		for i, r := range heads {
			if payloads[i] != nil {
				r.commitPayload(payloads[i])
			}
			if w := r.expiries.sweep; w.running > 0 || w.page != nil || r.Sweeping() {
				more = true
				r.until(r.Sweeping)
			}
		}
	}
	for _, r := range heads {
		if r.sweepAll(); len(r.keys()) > 0 {
			t.Errorf("%d keys are left", len(r.keys()))
		}
	}
	if reserved := e.Ledger.Collection.Reserved(); reserved != 0 {
		t.Errorf("idle sweeps keep %d bytes", reserved)
	}
}

func TestTheSweepKeepsUpWithWritesThatFillEveryEntry(t *testing.T) {
	r := expiringReplica(t)
	const inEntry = 3 * wire.MaxOps
	for entry := range 12 {
		var calls []Call
		for first := entry * inEntry; first < (entry+1)*inEntry; first += wire.MaxOps {
			var ops []wire.Op
			for i := range wire.MaxOps {
				ops = append(ops, putFor(fmt.Sprint(first+i), time.Second))
			}
			calls = append(calls, Call{Request: commitAt(r.clock.Wall, uint64(first), ops...).Append(nil)})
		}
		r.executeAll(calls, func(*Call, []byte) {})
		r.wait(2 * time.Second)
	}
	if left := len(r.keys()); left > 2*inEntry {
		t.Errorf("%d keys are left", left)
	}
}

func TestACommitMeetsNoKeyThatIsDue(t *testing.T) {
	r := expiringReplica(t)
	r.write(putFor("lock", time.Second), add("tries", 5), wire.Op{Code: wire.OpRenew, Key: []byte("tries"), N: 1000})
	r.chill()
	r.wait(time.Second)
	take := []wire.Op{{Code: wire.OpAbsent, Key: []byte("lock")}, add("tries", 1)}
	if o := r.write(take...); o.Status != wire.Refused {
		t.Errorf("at its deadline the lock is taken: %+v", o)
	}
	r.wait(time.Millisecond)
	var o wire.Outcome
	if o.Decode(new(wire.NewDecoder(r.beside(commitAt(r.clock.Wall, 99, take...))))); o.Status != wire.Applied || o.Counters[0] != 1 {
		t.Errorf("after its deadline: %+v", o)
	}
}

func TestAGetOfAKeyThatIsDueGoesToTheHead(t *testing.T) {
	r := expiringReplica(t)
	r.write(putFor("k", time.Second))
	r.wait(time.Minute)
	r.commitRecords(&record.Swept{Before: nothingDue}) // it has the time, but no sweep comes with it
	read := readOf(wire.Op{Code: wire.OpGet, Key: []byte("k")})
	if o := r.outcome(read); o.Reason != wire.ReasonHeld {
		t.Errorf("a member answers %+v", o)
	}
	read.Queued = true
	var got []byte
	r.execute([]Call{{Request: read.Append(nil)}}, func(_ *Call, reply []byte) { got = bytes.Clone(reply) })
	if want := (plain.Partition{}).Read(read, r.overlay.Meta.Version); !bytes.Equal(got, want) {
		t.Errorf("the head answers %q, want %q", got, want)
	}
}

func TestOneWrongClockMakesNoKeyDieEarly(t *testing.T) {
	r := expiringReplica(t)
	start := r.wallDeadline()
	r.clock.Doubt = math.MaxInt64
	if o := r.write(putFor("k", time.Second)); o.Status != wire.Retryable {
		t.Errorf("before the members' clocks are heard: %+v", o)
	}
	r.clock.Doubt, r.clock.Lag = 0, time.Minute
	r.write(putFor("k", time.Second))
	if got := r.get("k").Deadline - start; got != 61_000 {
		t.Errorf("a head that is a minute behind gives a deadline %d ms after its clock", got)
	}
	r.wait(time.Hour)
	r.clock.Doubt, r.clock.Lag = time.Hour, 0
	if r.sweepAll(); len(r.keys()) != 1 {
		t.Error("a head that is an hour ahead has expired the key")
	}
}

func TestNothingExpiresWhileAShardTakesNoDeletes(t *testing.T) {
	r := expiringReplica(t)
	r.write(putFor("k", time.Second))
	r.commitRecords(&record.Switch{Kind: record.Freeze})
	r.wait(time.Minute)
	if r.sweepAll(); r.get("k").Kind == wire.Missing {
		t.Error("a frozen shard has expired a key")
	}
	r.commitRecords(&record.Switch{Kind: record.Thaw, After: 1})
	r.clock.Shortage.State = cluster.DiskOverfull
	if r.sweepAll(); len(r.keys()) != 1 {
		t.Error("a shard on an overfull disk has expired a key")
	}
	r.clock.Shortage.State = cluster.DiskFull
	if r.sweepAll(); len(r.keys()) != 0 {
		t.Error("the key has stayed")
	}
}

func TestAKeyExpiresOnceItsShardOwnsIt(t *testing.T) {
	r := expiringReplica(t)
	r.write(putFor("k", time.Second))
	r.flush()
	r.commitRecords(assignTo(1, 0))
	for range 3 {
		r.wait(sweptEvery * 2)
		r.sweepAll()
	}
	r.flush()
	r.commitRecords(assignTo(0, 0))
	if len(r.keys()) != 1 {
		t.Fatal("the key has expired in a shard that did not own it")
	}
	if r.sweepAll(); len(r.keys()) != 0 {
		t.Error("the key has stayed")
	}
}

func TestAHeadWhoseExpiriesAreLostMakesThemAgain(t *testing.T) {
	r := expiringReplica(t)
	r.write(putFor("k", time.Second))
	r.wait(time.Minute)
	r.execute(nil, nil)
	r.DropUncommitted()
	if r.sweepAll(); len(r.keys()) != 0 {
		t.Error("the key has stayed")
	}
}

// A follower flushes the key's item before the Swept, and then leads.
func TestTheIndexKeepsAPastDeadlineThatWasNotAppliedAtASweep(t *testing.T) {
	both := openReplicas(t, newEnv(t, vfs.NewMem(), 16<<20), "a", "b")
	head, follower := both[0], both[1]
	head.write(putFor("first", time.Second), put("k", nil))
	head.wait(time.Minute)
	head.sweepAll()
	past := wire.Op{Code: wire.OpExpireAt, Key: []byte("k"), N: int64(head.wallDeadline()) - 30_000}
	dated, _ := head.execute([]Call{{Request: commitAt(head.clock.Wall, 99, past).Append(nil)}}, func(*Call, []byte) {})
	head.wait(sweptEvery)
	swept, _ := head.execute(nil, nil)
	if entry := must(record.Describe(swept)); !slices.ContainsFunc(entry.Records, func(r record.RecordDescription) bool { return r.Kind == "swept" }) {
		t.Fatalf("the head has logged %+v", entry)
	}
	for _, payload := range [][]byte{dated, swept} {
		head.commitPayload(payload)
		follower.catchUp(head.log)
		follower.flush()
	}
	follower.clock = head.clock
	if follower.sweepAll(); len(follower.keys()) != 0 {
		t.Error("the key has stayed")
	}
}
