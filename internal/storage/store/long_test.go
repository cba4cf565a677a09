package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
)

const longKeys = 10 * sliceWork / rowWork / wire.MaxOps * wire.MaxOps

// slowly runs calls one run at a time, and keeps their replies by their requests.
type slowly struct {
	*replica
	replies map[*wire.Request][]byte
}

func newSlowly(t *testing.T) slowly {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 256<<20), "shard")
	r.fillNumbered(longKeys)
	return slowly{r, map[*wire.Request][]byte{}}
}

func (s slowly) run(call Call) {
	reply := func(c *Call, b []byte) { s.replies[c.Origin.(*wire.Request)] = bytes.Clone(b) }
	if wire.Kind(call.Request[0]) == wire.KindRead {
		if _, work := s.Read([]Call{call}, reply); work > sliceWork+rowWork*2 {
			s.t.Fatalf("one run did %d units of work", work)
		}
	} else if payload, _ := s.execute([]Call{call}, reply); payload != nil {
		s.commitPayload(payload)
	}
}

// runUntil runs the parked calls, and counts their runs.
func (s slowly) runUntil(done func() bool) (runs int) {
	for !done() {
		for _, call := range s.awaitWarmed() {
			s.run(call)
			runs++
		}
	}
	return runs
}

func (s slowly) start(request *wire.Request) {
	s.run(callOf(request))
	s.runUntil(func() bool { return s.latches.on(request.Partition) != nil || s.replies[request] != nil })
}

func (s slowly) finish(request *wire.Request) (o wire.Outcome, runs int) {
	runs = s.runUntil(func() bool { return s.replies[request] != nil })
	d := wire.NewDecoder(s.replies[request])
	o.Decode(&d)
	return o, runs
}

// atOnce runs a call that needs no disk, and reports whether it was answered.
func (s slowly) atOnce(partition string, request *wire.Request) bool {
	request.Partition = []byte(partition)
	s.run(callOf(request))
	return s.replies[request] != nil
}

func (s slowly) commit(ops ...wire.Op) *wire.Request {
	return commitAt(s.clock.Wall, 1<<40+uint64(len(s.replies))<<20+uint64(s.parking.calls), ops...)
}

func getOf(key []byte) *wire.Request { return readOf(wire.Op{Code: wire.OpGet, Key: key}) }

func TestALongReadSeesOneStateAndHoldsUpNoOtherPartition(t *testing.T) {
	for name, prepare := range map[string]func(*replica){"in memory": func(*replica) {}, "on disk": (*replica).flush} {
		t.Run(name, func(t *testing.T) {
			s, scan, last := newSlowly(t), readOf(wire.Op{Code: wire.OpScan}), keyNumber(longKeys-1)
			prepare(s.replica)
			want := s.call(scan)
			s.start(scan)
			if !s.atOnce("p", s.commit(put("000000", []byte("new")), wire.Op{Code: wire.OpDelete, Key: last})) {
				t.Fatal("a commit waited for a read")
			}
			if !s.atOnce("other", s.commit(put("key", nil))) || !s.atOnce("other", getOf([]byte("key"))) {
				t.Fatal("another partition waited")
			}
			later := getOf([]byte("000000"))
			if s.atOnce("p", later) {
				t.Fatal("a read passed a change that is deferred")
			}
			s.Flush()
			if _, runs := s.finish(scan); !bytes.Equal(s.replies[scan], want) || runs < 8 {
				t.Fatalf("after %d runs the scan saw another state", runs)
			}
			if s.finish(later); !bytes.HasSuffix(s.replies[later], []byte("new")) {
				t.Fatalf("the later read got %q", s.replies[later])
			}
			if s.chill(); s.get(string(last)).Kind != wire.Missing {
				t.Fatal("the flush left out what was deferred")
			}
		})
	}
}

func TestALongCommitHoldsUpOnlyChangesToItsRanges(t *testing.T) {
	s := newSlowly(t)
	var guards []wire.Op
	for i := range 100 {
		guards = append(guards, s.guardOf(keyNumber(i*longKeys/100), keyNumber((i+1)*longKeys/100)))
	}
	long := s.commit(put("total", nil))
	long.Guards = encodeOps(guards)
	s.start(long)
	if !s.atOnce("other", s.commit(put("000000", nil))) || !s.atOnce("p", s.commit(put("outside", nil))) || !s.atOnce("p", getOf(keyNumber(0))) {
		t.Fatal("a call waited that changes nothing in the ranges")
	}
	inside := s.commit(put("000000", nil))
	if s.atOnce("p", inside) {
		t.Fatal("a write changed a range that was checked")
	}
	first, runs := s.finish(long)
	if second, _ := s.finish(inside); first.Status != wire.Applied || second.Version <= first.Version || runs < 8 {
		t.Fatalf("after %d runs the commit got %+v, and the write %+v", runs, first, second)
	}
}

func TestALatchEndsWithItsCall(t *testing.T) {
	s, scan, waiter := newSlowly(t), readOf(wire.Op{Code: wire.OpScan}), getOf(keyNumber(0))
	s.start(scan)
	s.atOnce("p", s.commit(put("000000", []byte("new"))))
	s.atOnce("p", waiter)
	s.Forget(&s.awaitWarmed()[0])
	if s.finish(waiter); !bytes.HasSuffix(s.replies[waiter], []byte("new")) || s.ParkedPartitions() != 0 {
		t.Fatalf("the read got %q", s.replies[waiter])
	}
}

func TestWhatALongReadDefersIsBounded(t *testing.T) {
	s, scan := newSlowly(t), readOf(wire.Op{Code: wire.OpScan})
	s.start(scan)
	var entries []cluster.Entry
	for n := range cluster.Seq(4) {
		request := commitAt(s.clock.Wall, 1<<40+uint64(n), put("000000", make([]byte, maxDeferred/2)))
		payload, _ := s.execute([]Call{callOf(request)}, func(*Call, []byte) {})
		entries = append(entries, cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: s.Applied().Seq + 1 + n}, Payload: payload})
	}
	if !s.Apply(entries[0]) || !s.Apply(entries[1]) || s.Apply(entries[2]) {
		t.Fatalf("%d bytes are deferred", s.latches.deferred)
	}
	if s.finish(scan); !s.Apply(entries[2]) || !s.Apply(entries[3]) {
		t.Fatal("entries still wait")
	}
}

// manyGuards returns a read of the key "save" under guards that each take several runs.
func (s slowly) manyGuards() *wire.Request {
	var guards []wire.Op
	for i := range 8 {
		guards = append(guards, s.guardOf(keyNumber(i), keyNumber(longKeys)))
	}
	read := getOf([]byte("save"))
	read.Guards = encodeOps(guards)
	return read
}

// entriesOf executes a commit of each operation, and applies none.
func (s slowly) entriesOf(ops ...wire.Op) (entries []cluster.Entry) {
	for n, op := range ops {
		seq := s.Applied().Seq + 1 + cluster.Seq(n)
		payload, _ := s.execute([]Call{callOf(commitAt(s.clock.Wall, 1<<41+uint64(seq), op))}, func(*Call, []byte) {})
		entries = append(entries, cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: seq}, Payload: payload})
	}
	return entries
}

func TestAReadOfManyGuardsGivesWayToEntries(t *testing.T) {
	for name, c := range map[string]struct {
		key  string
		want wire.Status
	}{"beside its ranges": {"save", wire.Applied}, "in a range that has held": {string(keyNumber(0)), wire.Conflict}} {
		t.Run(name, func(t *testing.T) {
			s := newSlowly(t)
			read, large := s.manyGuards(), put("save", make([]byte, maxDeferred))
			s.start(read)
			entries := s.entriesOf(put(c.key, nil), large, large, large, put("save", []byte("last")))
			s.runUntil(func() bool {
				for len(entries) > 0 && s.Apply(entries[0]) {
					entries = entries[1:]
				}
				return len(entries) == 0 || s.replies[read] != nil
			})
			if s.replies[read] != nil {
				t.Fatal("the entries waited for all of the guards")
			}
			if o, _ := s.finish(read); o.Status != c.want || c.want == wire.Applied && !bytes.HasSuffix(s.replies[read], []byte("last")) {
				t.Fatalf("the read got %+v in %d bytes", o, len(s.replies[read]))
			}
		})
	}
}

func TestAReadOfManyGuardsGivesWayToAFlush(t *testing.T) {
	s := newSlowly(t)
	read := s.manyGuards()
	s.start(read)
	s.atOnce("p", s.commit(put("save", nil)))
	s.flushNow()
	if s.runUntil(func() bool { s.Poll(); return s.frozenAt == s.Applied() || s.replies[read] != nil }); s.replies[read] != nil {
		t.Fatal("the flush waited for all of the guards")
	}
	s.finish(read)
}

// A key that comes and goes makes the digests of its ranges stale, although their guards still hold.
func TestAReadThatGivesWayInVainEnds(t *testing.T) {
	s := newSlowly(t)
	read := s.manyGuards()
	s.start(read)
	_, alone := s.finish(read)
	delete(s.replies, read)
	comeAndGo := func() {
		key := append(keyNumber(longKeys/2), 0)
		for _, e := range s.entriesOf(put(string(key), nil), wire.Op{Code: wire.OpDelete, Key: key}) {
			s.apply(e)
		}
	}
	comeAndGo()
	s.start(read)
	runs := s.runUntil(func() bool {
		if s.latches.deferred == 0 {
			comeAndGo()
		}
		// So a flush is always waiting.
		s.latches.mayFreeze()
		return s.replies[read] != nil
	})
	if runs > 3*alone {
		t.Fatalf("it took %d runs, and %d alone", runs, alone)
	}
}

// No digest is kept of a small range, so each new start sums all the earlier ones again.
func TestAReadOfSmallGuardsThatGivesWayEnds(t *testing.T) {
	s := newSlowly(t)
	var guards []wire.Op
	for i := range 60 {
		guards = append(guards, s.guardOf(keyNumber(i), keyNumber(i+leastWatchedKeys-1)))
	}
	read := getOf([]byte("save"))
	read.Guards = encodeOps(guards)
	s.start(read)
	runs := s.runUntil(func() bool {
		if s.latches.deferred == 0 {
			s.apply(s.entriesOf(put("save", nil))[0])
		}
		s.latches.mayFreeze()
		return s.replies[read] != nil
	})
	if runs > len(guards)/2 {
		t.Fatalf("it took %d runs for %d guards", runs, len(guards))
	}
}

func TestAScanThatWaitsLetsTheEntriesThatWereHeldUpGoFirst(t *testing.T) {
	s, first, second := newSlowly(t), readOf(wire.Op{Code: wire.OpScan}), readOf(wire.Op{Code: wire.OpScan, Value: keyNumber(longKeys)})
	s.start(first)
	s.run(callOf(second))
	large := put("save", make([]byte, maxDeferred))
	entries := s.entriesOf(large, large)
	if !s.Apply(entries[0]) || s.Apply(entries[1]) {
		t.Fatal("want the second entry held up")
	}
	var before time.Time
	s.runUntil(func() bool {
		if s.replies[first] == nil {
			before = time.Now()
		}
		return s.replies[first] != nil
	})
	if s.runUntil(func() bool { return s.latches.on(second.Partition) != nil }); time.Since(before) < restAfterHoldUp {
		t.Fatal("the next scan began at once")
	}
	s.finish(second)
}

func TestALongCallKeepsNoFlushedChangesInMemory(t *testing.T) {
	for name, prepare := range map[string]func(*replica){"in memory": func(*replica) {}, "on disk": (*replica).flush} {
		t.Run(name, func(t *testing.T) {
			s := newSlowly(t)
			prepare(s.replica)
			long := s.commit(put("total", nil))
			long.Guards = s.manyGuards().Guards
			s.start(long)
			s.atOnce("other", s.commit(put("key", nil)))
			s.flush()
			if s.runUntil(func() bool { s.Poll(); return s.env.Unflushed() == 0 || s.replies[long] != nil }); s.replies[long] != nil {
				t.Fatal("they stayed until the call had ended")
			}
			if o, _ := s.finish(long); o.Status != wire.Applied {
				t.Fatalf("the call got %+v", o)
			}
		})
	}
}

// Only a guess can give a digest the version of the commit itself. If the guess is right only at first, the condition fails.
func TestARangeWithACommitsOwnWriteIsJudgedByItsFinalVersion(t *testing.T) {
	s := newSlowly(t)
	var guess txn.Sum
	guess.AddKey([]byte("own"), s.applied.Version+1)
	own := wire.Op{Code: wire.OpRangeIs, Key: []byte("own"), Value: []byte("owo"), Digest: guess.Digest()}
	long := s.commit(put("own", nil), own, s.guardOf(nil, keyNumber(longKeys)))
	s.start(long)
	s.atOnce("other", s.commit(put("key", nil)))
	if o, _ := s.finish(long); o.Status != wire.Refused || o.Op != 1 {
		t.Fatalf("the commit got %+v", o)
	}
}
