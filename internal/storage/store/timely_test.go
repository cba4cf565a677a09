package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

func TestTheSmallFlushesOfANodeLeaveNoFilesOfIDsThatNoMergeJoins(t *testing.T) {
	const ids = 3000
	e := must(NewEnv(engine.Options{FS: vfs.NewMem(), Memory: 64 << 20, Fatal: func(err error) { t.Errorf("fatal: %v", err) }}))
	t.Cleanup(func() { check(t, e.Close()) })
	e.SetShards(1)
	r, calls := openReplica(t, e, "shard"), make([]Call, ids)
	for i := range calls {
		calls[i] = callOf(commitAt(r.clock.Wall, uint64(i), add("n", 1)))
	}
	r.executeAll(calls, func(*Call, []byte) {})
	r.chill()
	for _, table := range must(r.Database().Disk.Tables([]byte{byte(record.SpaceTimely)}, []byte{byte(record.SpaceTimely) + 1})) {
		if table.First[0] == byte(record.SpaceTimely) {
			t.Errorf("the IDs have a file of %d bytes", table.Size)
		}
	}
	if o := r.outcome(commitAt(r.clock.Wall, 5, add("n", 1))); !o.Replay || r.get("n").Counter != ids {
		t.Errorf("the counter is %d, and an old ID gives %+v", r.get("n").Counter, o)
	}
}
