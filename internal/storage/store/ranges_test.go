package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

// assignTo gives the partition "p" to a shard. The tests' own is 0.
func assignTo(shard cluster.ShardID, after wire.Version) *record.Assign {
	return &record.Assign{HashRange: cluster.HashOf("p").Alone(), Shard: shard, After: after}
}

func TestAFormerOwnerAnswersNothingButMoved(t *testing.T) {
	replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 16<<20), "restarted", "follower", "copy")
	r := replicas[0]
	retry, neighbour := commitAt(r.clock.Wall, 1, add("gold", 100)), commitAt(r.clock.Wall, 2, add("gold", 1))
	neighbour.Partition = []byte("neighbour")
	resolve := &wire.Request{Kind: wire.KindResolve, Partition: retry.Partition, Name: []byte("unseen")}
	read := &wire.Request{Kind: wire.KindRead, Partition: retry.Partition, Ops: encodeOps([]wire.Op{{Code: wire.OpGet, Key: []byte("gold")}})}
	want := cluster.Ownership{HashRange: cluster.HashOf("p").Alone(), Shard: 7, Since: uint64(r.outcome(retry).Version) + 1}
	r.commitRecords(assignTo(7, 0))
	replicas[1].catchUp(r.log)
	r.chill()
	replicas[2].install(bytes.NewReader(r.snapshot()))
	for _, r := range replicas {
		for _, request := range []*wire.Request{retry, resolve, read, commitAt(r.clock.Wall, 3, add("gold", 1))} {
			if reply := r.call(request); !bytes.Equal(reply, wire.AppendMoved(nil, want)) {
				t.Errorf("%s answers a call of kind %d with %q", r.dir, request.Kind, reply)
			}
		}
		if o := r.outcome(neighbour); o.Status != wire.Applied {
			t.Errorf("%s answers for another partition with %+v", r.dir, o)
		}
		r.commitRecords(assignTo(0, 1000))
		resolve.Kind, resolve.Ops = wire.KindCommit, retry.Ops
		if replay, fresh := r.outcome(retry), r.outcome(resolve); !replay.Replay || fresh.Replay || fresh.Version != 1002 {
			t.Errorf("once the range is back, %s answers %+v and %+v", r.dir, replay, fresh)
		}
		resolve.Kind, resolve.Ops = wire.KindResolve, nil
	}
}

func TestOwnershipIsJudgedOnTheStateThatACallRunsOn(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	r.write(add("gold", 100))
	r.proposeRecord(assignTo(1, 0))
	if _, o := r.propose(add("gold", 1)); o.Reason != wire.ReasonMoved || r.get("gold").Counter != 100 {
		t.Errorf("behind an uncommitted release, a write got %+v and a read %+v", o, r.get("gold"))
	}
	if r.DropUncommitted(); r.write(add("gold", 1)).Status != wire.Applied {
		t.Error("a release that was dropped still counts")
	}
}

func TestALongCallIsJudgedAgainWhenItGoesOn(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindCommit, wire.KindRead} {
		s := newSlowly(t)
		call := commitAt(s.clock.Wall, 1<<40)
		call.Kind, call.Deliberate, call.Guards = kind, false, encodeOps([]wire.Op{s.guardOf(nil, nil)})
		s.start(call)
		s.commitRecords(assignTo(1, 0))
		s.finish(call)
		if _, reason := wire.Peek(s.replies[call]); reason != wire.ReasonMoved {
			t.Errorf("a call of kind %d got %q", kind, s.replies[call])
		}
		// A flush waits for latches.
		s.flush()
	}
}

func TestRangesStayDuringARestore(t *testing.T) {
	e := newEnv(t, vfs.NewMem(), 8<<20)
	r := openReplica(t, e, "s")
	refused := func(now Now, want error) {
		t.Helper()
		if _, err := r.ExecuteRecord(assignTo(1, 0), now); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	e.AwaitRestore(true)
	refused(r.now(), restriction(cluster.AwaitsRestore))
	r.commitRecords(new(record.BeginRestore))
	refused(r.now(), restriction(cluster.Restoring))
}

func TestAnAddedShardOwnsNothingAndAwaitsNoRestore(t *testing.T) {
	e := newEnv(t, vfs.NewMem(), 8<<20)
	e.AwaitRestore(true)
	s := must(e.Open("added", 1, func() {}))
	defer s.Close()
	now, reply := startClock, []byte(nil)
	now.At = cluster.Position{Epoch: 1, Seq: 1}
	s.Execute([]Call{callOf(commitAt(now.Wall, 1, add("gold", 1)))}, now, func(_ *Call, b []byte) { reply = bytes.Clone(b) })
	if !bytes.Equal(reply, wire.AppendMoved(nil, cluster.Ownership{HashRange: cluster.AllHashes})) {
		t.Errorf("the reply is %q", reply)
	}
}

func TestALoadedRowOutlivesEarlierErasuresAndNoLaterOne(t *testing.T) {
	for name, between := range map[string]func(*replica){"in memory": func(*replica) {}, "flushing": (*replica).Flush, "flushed": (*replica).flush} {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
		expect := func(when string, want wire.Value, names ...string) {
			t.Helper()
			if got := r.get("k"); got.Counter != want.Counter || got.Version != want.Version || !slices.Equal(r.scan(wire.Op{Code: wire.OpScan}), names) {
				t.Errorf("%s, %s: the key is %+v, and a scan finds %q", name, when, got, r.scan(wire.Op{Code: wire.OpScan}))
			}
		}
		partition, erase := rows.NewPartition([]byte("p")), &record.Effects{Partition: []byte("p"), Prefixes: [][]byte{nil}}
		r.commitRecords(assignTo(0, 50))
		for version := range wire.Version(3) {
			r.commitRecords(erase)
			between(r)
			expect("erased", wire.Value{})
			value := wire.Value{Kind: wire.Counter, Version: 5 + version, Counter: 100}
			r.commitRecords(assignTo(0, 0))
			r.rows.Load(new(partition.Key(rows.Data, []byte("k"))), &value, r.applied.Version)
			expect("loaded", value, "k")
			between(r)
			expect("later", value, "k")
		}
		r.chill()
		expect("restarted", wire.Value{Version: 7, Counter: 100}, "k")
	}
}

func TestAFormerOwnerPassesEveryLetterOnOnce(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 16<<20), "former")
	r.shardCount = 1
	r.commitRecords(assignTo(7, 0))
	hear := func(letter []byte) Proposal {
		now := r.now()
		now.Heard = [][]byte{letter}
		entry, _ := r.Execute(nil, now, nil)
		if entry.Made() {
			r.commitPayload(entry.Payload)
		}
		return entry
	}
	for _, repeated := range []bool{false, true} {
		vote := cross.Message{Verb: cross.Vote, Repeated: repeated, To: []byte("p"), From: []byte("guest"), Voucher: 1}
		passed := hear(vote.Append(nil)).Letters
		if len(passed) != 1 || passed[0].To != 7 {
			t.Fatalf("%+v is passed on as %+v", vote, passed)
		}
		if again := hear(passed[0].Body).Letters; len(again) > 0 {
			t.Errorf("%+v goes to and fro", vote)
		}
	}
}
