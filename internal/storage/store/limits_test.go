package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// scanAll pages through the partition, revalidating each page with the next read.
func (r *replica) scanAll() (keys []string, pages int) {
	r.t.Helper()
	var start, guard []byte
	for {
		request := readOf(wire.Op{Code: wire.OpScan, Key: start})
		request.Guards = guard
		reply := r.call(request)
		d := wire.NewDecoder(reply)
		var (
			o   wire.Outcome
			v   wire.Value
			end wire.PageEnd
		)
		if o.Decode(&d); o.Status != wire.Applied || len(reply) > wire.MaxMessage {
			r.t.Fatalf("a page of %d bytes: %+v", len(reply), o)
		}
		for key := d.Bytes(); len(key) > 0; key = d.Bytes() {
			keys = append(keys, string(key))
			v.Decode(&d)
		}
		end.Decode(&d)
		check(r.t, d.Err())
		if pages++; len(end.Next) == 0 {
			return keys, pages
		}
		guard = encodeOps([]wire.Op{{Code: wire.OpRangeIs, Key: start, Value: end.Next, Digest: end.Digest}})
		start = end.Next
	}
}

func wantInvalid(t *testing.T, o wire.Outcome, message string) {
	t.Helper()
	if o.Status != wire.Invalid || !strings.Contains(o.Message, message) {
		t.Fatalf("got %+v, want invalid with %q", o, message)
	}
}

func TestLargestValuesInLeastMemory(t *testing.T) {
	t.Parallel()
	r := openReplica(t, newEnv(t, vfs.NewMem(), engine.MinMemory), "s")
	value := bytes.Repeat([]byte("0123456"), wire.MaxValue/7+1)[:wire.MaxValue]
	var gets, moves, checks []wire.Op
	for i := range 15 {
		key := fmt.Appendf(nil, "k%02d", i)
		r.write(put(string(key), value))
		gets = append(gets, wire.Op{Code: wire.OpGet, Key: key})
		checks = append(checks, wire.Op{Code: wire.OpExists, Key: key})
		moves = append(moves, wire.Op{Code: wire.OpMove, Key: key, Value: fmt.Appendf(nil, "m%02d", i)})
	}
	r.chill()
	if keys, pages := r.scanAll(); len(keys) != 15 || pages != 15 {
		t.Fatalf("%d keys in %d pages", len(keys), pages)
	}
	wantInvalid(t, r.outcome(readOf(gets[:2]...)), "8 MiB")
	wantInvalid(t, r.write(moves[:4]...), "16 MiB")
	wantInvalid(t, r.write(moves...), "MiB")
	for _, ops := range [][]wire.Op{checks, moves[:3]} {
		if o := r.write(ops...); o.Status != wire.Applied {
			t.Fatalf("%+v", o)
		}
	}
	if r.chill(); !bytes.Equal(r.get("m02").Bytes, value) || r.get("k02").Kind != wire.Missing {
		t.Fatal("the move was lost")
	}
	// A scan leaves room for the get behind it.
	if reply := r.call(readOf(wire.Op{Code: wire.OpScan}, gets[9])); !bytes.HasSuffix(reply, value) {
		t.Fatalf("got %.50q", reply)
	}
}

func TestScanSkipsDeletedPrefixOnDisk(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	for i := range 30 {
		var ops []wire.Op
		for j := range wire.MaxOps {
			ops = append(ops, put(fmt.Sprintf("%c/%d/%d", 'a'+i/10, i, j), make([]byte, 100)))
		}
		r.write(ops...)
	}
	r.chill()
	r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("b/")}, put("b/new", nil))
	if size := len(r.log[len(r.log)-1].Payload); size > 100 {
		t.Fatalf("deleting a prefix took an entry of %d bytes", size)
	}
	for range 2 {
		if keys, _ := r.scanAll(); len(keys) != 20001 || keys[10000] != "b/new" {
			t.Fatalf("%d keys", len(keys))
		}
		r.chill()
	}
}

func TestBadRequests(t *testing.T) {
	e := newEnv(t, vfs.NewMem(), 8<<20)
	r := openReplica(t, e, "s")
	wantInvalid(t, r.write(put("", nil)), "the key is empty")
	e.SetShards(cluster.MaxShards)
	if o := r.write(put("a", nil)); o.Status != wire.Retryable || o.Reason != wire.ReasonMoved {
		t.Fatalf("%+v", o)
	}
	e.SetShards(0)
	if o := r.write(put("a", nil)); o.Status != wire.Retryable {
		t.Fatalf("%+v", o)
	}
}

func TestLargeBatchIsSplit(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	r.write()
	var calls []Call
	for i := range 10 {
		calls = append(calls, callOf(commitAt(r.clock.Wall, 100+uint64(i), put("a", make([]byte, 400<<10)))))
	}
	if payload, used := r.execute(calls, func(*Call, []byte) {}); used != 3 || len(payload) < record.FullEntry {
		t.Fatalf("%d calls made %d bytes", used, len(payload))
	}
}

func (r *replica) pass(d time.Duration) {
	r.clock.Wall, r.clock.Mono = r.clock.Wall.Add(d), r.clock.Mono+d
}

func TestIDsExpireAndLeaveTheDisk(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	first, named := commitAt(r.clock.Wall, 1000, add("n", 1)), commitAt(r.clock.Wall, 0, add("n", 1))
	named.Name = []byte("order-1")
	r.outcome(first)
	r.outcome(named)
	for minute := 1; minute <= 90; minute++ {
		r.pass(time.Minute)
		r.write()
		if minute%30 == 0 {
			r.chill()
		}
		if o := r.outcome(first); minute <= 60 && !o.Replay {
			t.Fatalf("after %d minutes: %+v", minute, o)
		}
	}
	// Not even a clock that is set back brings it into the window again.
	r.clock.Wall = startClock.Wall
	if o := r.outcome(first); o.Status != wire.TooOld {
		t.Fatalf("%+v", o)
	}
	if o := r.outcome(named); !o.Replay || r.get("n").Counter != 2 {
		t.Fatalf("%+v", o)
	}
	f := &fetch{partition: first.Partition, expiring: &engine.ExpiringID{ID: first.Expiring}}
	check(t, fetchAll(r.Database(), []Call{{fetch: f}}))
	if f.expiring.Verdict != nil {
		t.Fatal("the expired ID is still on disk")
	}
}

func TestWrongClockLeavesNoTrace(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, fault := range map[string]struct {
		head, client, lasts time.Duration
	}{
		"head ahead":   {year, 0, 5 * time.Hour},
		"head behind":  {-year, 0, 5 * time.Hour},
		"client ahead": {0, year, 5 * time.Hour},
		"both ahead":   {year, year, 50 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
			r.write()
			for elapsed := time.Duration(0); elapsed < fault.lasts; elapsed += 5 * time.Minute {
				r.pass(5 * time.Minute)
				right := r.clock.Wall
				r.clock.Wall = right.Add(fault.head)
				r.outcome(commitAt(right.Add(fault.client), 1))
				r.clock.Wall = right
			}
			r.chill()
			for range 30 {
				r.pass(5 * time.Minute)
				if o := r.outcome(commitAt(r.clock.Wall.Add(-time.Minute), 2)); o.Status != wire.Applied || o.Replay {
					t.Fatalf("%+v", o)
				}
			}
			r.pass(time.Second)
			if !r.warm(commitAt(r.clock.Wall, 3)) {
				t.Fatal("new IDs still need the disk")
			}
		})
	}
}

// warm runs a write, and reports whether it did without the disk.
func (r *replica) warm(request *wire.Request) (answered bool) {
	payload, _ := r.execute([]Call{callOf(request)}, func(*Call, []byte) { answered = true })
	r.commitPayload(payload)
	if !answered {
		r.executeAll(r.awaitWarmed(), func(*Call, []byte) {})
	}
	return answered
}

func TestSkewedClientsSendOnlyThemselvesToDisk(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	r.outcome(commitAt(r.clock.Wall.Add(-time.Second), 0))
	for i := range uint64(100) {
		r.pass(time.Second)
		r.warm(commitAt(r.clock.Wall.Add(-30*time.Second), 4*i))
		r.warm(commitAt(r.clock.Wall.Add(30*time.Second), 4*i+1))
		timely := r.warm(commitAt(r.clock.Wall, 4*i+2))
		r.flush()
		if late := r.warm(commitAt(r.clock.Wall.Add(-500*time.Millisecond), 4*i+3)); !timely || !late {
			t.Fatalf("in second %d, timely is %v and late is %v", i, timely, late)
		}
	}
}

func TestChecksumCoversEveryPartOfTheState(t *testing.T) {
	now, named := startClock.Wall, commitAt(startClock.Wall, 1, put("a", nil))
	named.Name = []byte("order-1")
	// Updates share a fingerprint, so that each state differs from the first in one thing.
	seen := map[[16]byte]int{}
	for i, request := range []*wire.Request{
		commitAt(now, 1, put("a", nil)), commitAt(now, 1, put("b", nil)), commitAt(now, 1, put("a", []byte("x"))),
		commitAt(now, 2, put("a", nil)), named,
	} {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
		request.Kind = wire.KindUpdate
		r.outcome(request)
		sum := r.checksum()
		if first, ok := seen[sum]; ok {
			t.Fatalf("states %d and %d have one checksum", first, i)
		}
		seen[sum] = i
	}
}
