package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// encodeCapture returns a capture's records, and discards it.
func encodeCapture(t testing.TB, c *engine.Capture) (records []byte) {
	check(t, c.Scan(engine.Selection{}, engine.Cursor{}, engine.Visitor{Record: func(r *record.Row, _ engine.Cursor) error { records = r.Append(records); return nil }, Interrupt: func() {}}))
	check(t, c.Discard())
	return records
}

func TestCaptureHasNoLaterWrite(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.write(put("k", []byte("earlier")))
	capture := r.Capture()
	r.write(put("k", []byte("later")))
	r.flush()
	if records := encodeCapture(t, capture); !bytes.Contains(records, []byte("earlier")) || bytes.Contains(records, []byte("later")) {
		t.Errorf("the capture has %q", records)
	}
}

func TestRestoreIgnoresStepsOutOfOrder(t *testing.T) {
	env := newEnv(t, vfs.NewMem(), 64<<20)
	old, r := openReplica(t, env, "old"), openReplica(t, env, "new")
	old.write(add("gold", 5))
	records := encodeCapture(t, old.Capture())
	begin := &record.BeginRestore{Backup: "b", Version: 100}
	load := &record.LoadRows{Backup: "b", Rows: records}
	finish := &record.FinishRestore{Backup: "b"}
	take := func(r *replica, want record.Stage, steps ...record.Record) {
		t.Helper()
		r.commitRecords(steps...)
		if r.chill(); r.Origin().Stage != want {
			t.Fatalf("the origin is %+v; want stage %d", r.Origin(), want)
		}
	}
	take(old, record.Used, begin, load, finish)
	take(r, record.Empty, load, finish)
	take(r, record.Restoring, begin, load, &record.FinishRestore{Backup: "other"})
	take(r, record.Restoring, load, &record.BeginRestore{Backup: "b", Version: 7})
	if o := r.write(add("gold", 1)); o.Status != wire.Retryable {
		t.Errorf("a write during the restore: %+v", o)
	}
	take(r, record.Restored, finish)
	if got := encodeCapture(t, r.Capture()); !bytes.Equal(got, records) {
		t.Errorf("the records are %q; want %q", got, records)
	}
	if o := r.write(add("gold", 1)); o.Version != 101 || !slices.Equal(o.Counters, []int64{6}) {
		t.Errorf("the first write: %+v", o)
	}
	take(r, record.Restored, begin, load)
	if v := r.get("gold"); v.Counter != 6 {
		t.Errorf("a late step made gold %d", v.Counter)
	}
}

// FuzzRestore checks that a step which a head accepts can be applied, flushed and read back.
func FuzzRestore(f *testing.F) {
	verdict := wire.Value{Kind: wire.Bytes, Bytes: record.AppendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.Applied, Version: 1})}
	var records []byte
	for _, r := range []record.Row{
		{Kind: record.KeyRow, Partition: []byte("p"), Name: []byte("k"), Value: wire.Value{Kind: wire.Counter, Version: 1}},
		{Kind: record.NamedIDRow, Partition: []byte("p"), Name: []byte("id"), Value: verdict},
		{Kind: record.ExpiringIDRow, Partition: []byte("p"), Name: make([]byte, 16), Value: verdict},
	} {
		records = r.Append(records)
	}
	tagged := record.Header{Level: release.Level1}
	for _, step := range []record.Record{&record.BeginRestore{Time: 1}, &record.LoadRows{Backup: "b", Rows: records}, &record.FinishRestore{Backup: "b"}, &record.Switch{Kind: record.Freeze}} {
		f.Add(record.EncodeStep(step, startClock.Wall), true)
		f.Add(tagged.AppendRecord(tagged.Append(nil), step, 0), false)
	}
	f.Fuzz(func(t *testing.T, payload []byte, lowest bool) {
		step, err := record.DecodeStep(payload)
		if err != nil {
			return
		}
		r := openReplica(t, newEnv(t, vfs.NewMem(), 16<<20), "shard")
		if lowest {
			r.clock.Level = release.Lowest
		}
		r.commitRecords(&record.BeginRestore{Backup: "b"}, step)
		if encodeCapture(t, r.Capture()); r.Damaged() {
			t.Fatal("the shard is damaged")
		}
	})
}
