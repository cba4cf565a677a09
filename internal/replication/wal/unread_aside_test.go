package wal

import (
	"bytes"
	"errors"
	"iter"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

// The shard goes on after entry 3 while its log cannot be read. The spell of the next start begins at each of its reads in turn.
func TestEntriesThatANewerTableLacksAreSetAsideBeforeTheyGo(t *testing.T) {
	var want []cluster.Entry
	mem := vfs.NewCrashableMem()
	l, _ := openDrafting(t, mem)
	l.Shard(0).SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	for seq := cluster.Seq(1); seq <= 9; seq++ {
		want = append(want, entryAt(0, cluster.Position{Epoch: 1, Seq: seq}))
		l.Shard(0).AppendDrafting(want[seq-1], valuesAt(0, want[seq-1].Position))
	}
	must(t, l.Close())
	o := testOptions(failing(mem, 0, math.MaxInt64), nil)
	o.LastRun = 7
	l = mustOpen(t, o)
	l.Shard(0).SaveHistory(cluster.History{Promised: 6, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}, {Epoch: 6, Seq: 4}}})
	must(t, l.Close())

	same := func(a, b cluster.Entry) bool { return a.Position == b.Position && bytes.Equal(a.Payload, b.Payload) }
	for first, met := int64(0), true; met; first++ {
		files := map[cluster.AsideFile][]cluster.Entry{}
		fs := failing(mem.CrashClone(vfs.CrashCloneCfg{}), first, math.MaxInt64)
		o := testOptions(fs, nil)
		o.SetAside = func(file cluster.AsideFile, entries iter.Seq2[cluster.Entry, error]) error {
			var all []cluster.Entry
			for e, err := range entries {
				if all = append(all, e); err != nil {
					return err
				}
			}
			files[file] = all
			return nil
		}
		must(t, mustOpen(t, o).Close())
		met = fs.reads.Load() > first
		fs.end.Store(0)
		l := mustOpen(t, o)
		held, err := l.Read(0, from(1), 1<<20)
		must(t, errors.Join(err, l.Close()))
		aside := files[cluster.AsideFile{Epoch: 7, Run: 7, Write: want[8].Position}]
		if !slices.EqualFunc(held, want[:3], same) || !slices.EqualFunc(aside, want[3:], same) {
			t.Fatalf("after errors from read %d on, %d entries are held and %d set aside", first, len(held), len(aside))
		}
	}
}
