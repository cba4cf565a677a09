package store

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func order(ops ...wire.Op) *wire.Request {
	return &wire.Request{Kind: wire.KindCommit, Partition: []byte("p"), Name: []byte("order"), Ops: encodeOps(ops)}
}

// XXH3 multiplies pairs of words. The value ends with the word that makes one product zero.
func TestChosenBytesHideNoPartOfABody(t *testing.T) {
	avatar := put("a", binary.LittleEndian.AppendUint64([]byte("a player pic"), 0x78e5c0cc4ee679cb))
	note := put("note", make([]byte, 40))
	first, other := order(avatar, add("gold", 1), note), order(avatar, add("gems", 60), note)
	if record.LegacyHash(first) != record.LegacyHash(other) {
		t.Fatal("these bytes do not blind XXH3")
	}
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	r.outcome(first)
	for range 2 {
		if o := r.outcome(other); o.Reason != wire.ReasonIDReused {
			t.Errorf("another body got %+v", o)
		}
		if o := r.outcome(first); o.Status != wire.Applied || !o.Replay || o.Counters[0] != 1 {
			t.Errorf("the same body got %+v", o)
		}
		r.chill()
	}
}

// A backup has the verdicts as the database has them.
func TestTheIDsOfEarlierReleasesTellBodiesApart(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS("testdata/shard-0.1.0")))
	replicas := openReplicas(t, newEnv(t, vfs.Default, 8<<20), dir, t.TempDir())
	old, restored := replicas[0], replicas[1]
	records := encodeCapture(t, old.Capture())
	restored.commitRecords(&record.BeginRestore{Backup: "b", Version: 100}, &record.LoadRows{Backup: "b", Rows: records}, &record.FinishRestore{Backup: "b"})
	restored.chill()

	for _, r := range replicas {
		for _, same := range []*wire.Request{order(add("gold", 5)), commitAt(r.clock.Wall, 100, add("gold", 7))} {
			if o := r.outcome(same); o.Status != wire.Applied || !o.Replay {
				t.Errorf("the same body got %+v", o)
			}
			same.Ops = encodeOps([]wire.Op{add("gold", 6)})
			if o := r.outcome(same); o.Reason != wire.ReasonIDReused {
				t.Errorf("another body got %+v", o)
			}
		}
	}
}
