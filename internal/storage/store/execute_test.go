package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/move"
	"example.com/catena/internal/storage/store/feed"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

func wantPanic(t *testing.T, want string, f func()) {
	t.Helper()
	defer func() {
		t.Helper()
		if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
			t.Errorf("the panic is %q, want %q", got, want)
		}
	}()
	f()
}

// propose executes a commit whose keys are in memory, and applies nothing.
func (r *replica) propose(ops ...wire.Op) (e cluster.Entry, o wire.Outcome) {
	now := r.now()
	entry, _ := r.Execute([]Call{callOf(commitAt(now.Wall, 1<<40+uint64(now.At.Seq), ops...))}, now, func(_ *Call, reply []byte) {
		o.Decode(new(wire.NewDecoder(bytes.Clone(reply))))
	})
	return entry.Entry, o
}

func (r *replica) proposeRecord(rec record.Record) cluster.Entry {
	return must(r.ExecuteRecord(rec, r.now())).Entry
}

func setGold(amount int64) *record.Effects {
	return &record.Effects{Partition: []byte("p"), Writes: []txn.Write{{Key: []byte("gold"), Value: wire.Value{Kind: wire.Counter, Counter: amount}}}}
}

// sampleRecords has one of each kind.
func sampleRecords() []record.Record {
	row := record.Row{Kind: record.KeyRow, Partition: []byte("p"), Name: []byte("k"), Value: wire.Value{Kind: wire.Counter, Version: 1}}
	return []record.Record{
		&record.BeginRestore{Backup: "b", Version: 9, Edge: 8, Time: 7}, &record.LoadRows{Backup: "b", Source: 3, Rows: row.Append(nil)}, &record.FinishRestore{Backup: "b", Rows: 1},
		&record.Effects{Partition: []byte("p"), Prefixes: [][]byte{[]byte("x")}, Writes: setGold(100).Writes},
		&record.SetHorizon{Horizon: ids.Horizon{Edge: 5}}, &record.SetIssuer{Version: 50}, &record.RaiseEarliest{At: 5}, new(record.ComputeChecksum), &record.Switch{Kind: record.Thaw}, assignTo(0, 70),
		&record.NamedID{Partition: []byte("p"), Name: []byte("id")}, &record.Expiry{Partition: []byte("p"), Keys: [][]byte{[]byte("k")}}, &record.Swept{Before: 5}, &record.SetFeed{Settings: hourOfFeed}, &record.SetFloors{Floors: feed.Floors{Time: 3}, Pressed: true}, &record.ArchivedUpTo{Time: 3, Ahead: 4}, &record.Loss{Before: 3, Era: 1, Since: 2}, &record.Gaps{Unsure: 1, Came: 2, Lacks: 3}, &record.Level2Loss{Loss: record.Loss{Before: 3, Era: 1}}, &record.KeepCut{Name: someCut}, &record.Rewrite{Receipt: []byte("r"), Effects: record.Effects{Partition: []byte("p")}}, &record.LockStep{Act: record.TakeLock, Seen: 1 << 62, Receipt: []byte{}, Effects: record.Effects{Partition: []byte("other")}}, &record.Replay{Backup: "b"}, &record.StopReplay{Backup: "b", Phase: 1}, &record.FinishReplay{Backup: "b"},
		&record.Inherit{Lost: 1, Checked: 2, Edge: 3, Earliest: 4}, &record.SetSlot{Slot: changes.Slot{Archive: "a", Time: 3}},
		&record.Redecide{Decision: (&cross.Decision{Label: cross.Label("\x01i\x01h"), Guests: []cross.Guest{{Voucher: 1, Partition: []byte("g")}}}).Append(nil)},
		&record.Move{Message: move.Message{Verb: move.Surveyed, Version: 60, Body: []byte{}, Pending: []byte{}}},
		&record.PendingRow{Space: record.SpaceHolds, Partition: []byte("p"), Name: make([]byte, 16), Content: []byte{}}, &record.SettleHold{Name: make([]byte, 16), Label: []byte("\x01i\x01h"), Waited: 4, Effects: record.Effects{Partition: []byte("p")}},
	}
}

func TestNoRecordLetsABalanceBeSpentTwice(t *testing.T) {
	if len(sampleRecords()) != len(record.Kinds) {
		t.Fatal("a kind of record has no sample")
	}
	for _, record := range append(sampleRecords(), nil) {
		r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
		r.write(add("gold", 100))
		ahead := r.proposeRecord(record)
		_, first := r.propose(add("gold", -100))
		r.apply(ahead)
		if _, second := r.propose(add("gold", -100)); first.Status != wire.Applied || second.Status != wire.Refused {
			t.Errorf("behind %T, two spends gave %+v and %+v", record, first, second)
		}
	}
}

func TestAHeadStopsAtAnEntryThatItDidNotExecute(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	r.write(add("gold", 100))
	skipping := r.now()
	skipping.At.Seq++
	wantPanic(t, "is executed after", func() { r.Execute(nil, skipping, nil) })
	wantPanic(t, "is applied after", func() { r.Apply(cluster.Entry{Position: skipping.At}) })
	wantPanic(t, "is applied after", func() { r.Apply(r.log[0]) })

	own, _ := r.propose(add("gold", -100))
	ofNextHead := own
	ofNextHead.Epoch++
	for _, foreign := range []cluster.Entry{{Position: own.Position}, {Position: own.Position, Payload: checksumPayload}, ofNextHead} {
		wantPanic(t, "was executed", func() { r.Apply(foreign) })
	}
	r.DropUncommitted()
	if !r.Apply(ofNextHead) {
		t.Error("a former head refuses its successor's entry")
	}
	wantPanic(t, "reads back", func() { r.proposeRecord(&record.Switch{Kind: record.NoteCessions + 1}) })
}

func TestCallsSeeRecordsThatHaveNotCommitted(t *testing.T) {
	replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 8<<20), "head", "follower")
	r, follower := replicas[0], replicas[1]
	before := r.write(add("gold", 1))
	r.clock.Issuer.Epoch = 2
	grant := r.proposeRecord(setGold(70))
	spend, spent := r.propose(add("gold", -60))
	freeze := r.proposeRecord(&record.Switch{Kind: record.Freeze})
	late, refused := r.propose(add("gold", 1))
	if spent.Status != wire.Applied || refused.Reason != wire.ReasonFrozen || r.get("gold").Counter != 1 {
		t.Fatalf("the calls gave %+v and %+v, and a read %+v", spent, refused, r.get("gold"))
	}
	follower.catchUp(append(r.log, grant))
	if got := follower.get("gold"); got.Counter != 70 || got.Version != spent.Version-1 || got.Version <= before.Version+1 {
		t.Errorf("a new head's record with no ID left %+v, between versions %d and %d", got, before.Version, spent.Version)
	}
	for _, each := range replicas {
		each.catchUp(append(r.log, grant, spend, freeze, late))
	}
	if r.checksum() != follower.checksum() {
		t.Error("the replicas differ")
	}
}

func TestARefusedRecordMakesNoEntry(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	old, full := r.now(), r.now()
	old.Level, full.Shortage.State = release.Level2, cluster.DiskFull
	if _, err := r.ExecuteRecord(new(record.SetSlot), old); !errors.Is(err, release.ErrLevel) {
		t.Errorf("at level 2: %v", err)
	}
	if _, err := r.ExecuteRecord(setGold(1), full); !errors.Is(err, full.Shortage) {
		t.Errorf("on a full disk: %v", err)
	}
	if _, err := r.ExecuteRecord(&record.Switch{Kind: record.Freeze}, full); err != nil {
		t.Errorf("a freeze on a full disk: %v", err)
	}
}

func TestCallsWaitForLoadedRows(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "s")
	var restore []cluster.Entry
	for _, record := range sampleRecords()[:3] {
		restore = append(restore, r.proposeRecord(record))
	}
	if r.catchUp(restore[:1]); r.MayExecute() {
		t.Error("a call could miss the rows")
	}
	wantPanic(t, "loaded rows", func() { r.propose() })
	if r.catchUp(restore[:2]); !r.MayExecute() {
		t.Error("calls still wait")
	}
}

func TestARecordMakesALongCommitLookAgain(t *testing.T) {
	s := newSlowly(t)
	commit := commitAt(s.clock.Wall, 1<<40, put("total", nil))
	commit.Guards = encodeOps([]wire.Op{s.guardOf(nil, nil)})
	s.start(commit)
	s.commitRecords(&record.Effects{Partition: commit.Partition, Writes: []txn.Write{{Key: keyNumber(0)}}})
	if s.finish(commit); wire.Status(s.replies[commit][0]) != wire.Conflict {
		t.Errorf("the commit got %q, although a key that it had passed is gone", s.replies[commit])
	}
}

func TestShardTimeNeverFalls(t *testing.T) {
	replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 16<<20), "first", "successor", "copy", "restored")
	first, successor, copied, restored := replicas[0], replicas[1], replicas[2], replicas[3]
	wantTime := func(r *replica, want time.Time) {
		t.Helper()
		r.write(add("gold", 1))
		if got := must(record.Describe(r.log[len(r.log)-1].Payload)).Time; got != record.ClockAt(want) {
			t.Errorf("%s logs the time %d, want %d", r.dir, got, record.ClockAt(want))
		}
	}
	latest := startClock.Wall.Add(20 * time.Minute)
	first.clock.Wall, first.clock.Doubt = latest.Add(time.Minute), time.Minute
	wantTime(first, latest)
	successor.catchUp(first.log)
	copied.install(bytes.NewReader(first.snapshot()))
	capture := first.Capture()
	check(t, capture.Discard())
	begin := must(record.DecodeStep(record.EncodeStep(&record.BeginRestore{Time: capture.Time}, startClock.Wall)))
	restored.commitRecords(begin, new(record.FinishRestore))
	first.chill()
	for _, r := range replicas {
		// Its clock is behind, and its node has not heard of the level.
		r.clock = Now{Wall: startClock.Wall, Window: time.Hour}
		wantTime(r, latest)
		r.clock.Wall, r.clock.Doubt = latest.Add(time.Second), math.MaxInt64
		wantTime(r, latest)
		r.clock.Doubt = 0
		wantTime(r, r.clock.Wall)
	}
}
