package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

var someCut = strings.Repeat("A", 26)

func envWithCuts(t *testing.T, fs vfs.FS) *Env {
	e := must(NewEnv(engine.Options{FS: fs, Memory: 8 << 20, Fatal: func(err error) { t.Errorf("fatal: %v", err) }}))
	e.SetShards(1)
	check(t, e.KeepCuts("/"))
	t.Cleanup(func() { check(t, e.Close()) })
	return e
}

func encodeKept(t *testing.T, k *engine.KeptCut) (records []byte, _ error) {
	_, err := k.Scan(t.Context(), 1, engine.Cursor{}, func(r *record.Row, _ engine.Cursor) bool { records = r.Append(records); return true })
	return records, err
}

func TestAKeptCutOutlastsLaterWritesItsReplicaAndAPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := openReplica(t, envWithCuts(t, fs), "/0")
	r.write(put("k", []byte("earlier")))
	r.commitRecords(&record.KeepCut{Name: someCut})
	at := r.Applied()
	r.write(put("k", []byte("later")))
	r.flush()
	check(t, r.Erase())

	found := envWithCuts(t, fs.CrashClone(vfs.CrashCloneCfg{})).Cuts().All()
	if len(found) != 1 || found[0].Position != at || found[0].Name != someCut {
		t.Fatalf("a start finds %+v", found)
	}
	if records := must(encodeKept(t, found[0])); !bytes.Contains(records, []byte("earlier")) || bytes.Contains(records, []byte("later")) {
		t.Errorf("the cut has %q", records)
	}
}

func TestAShardKeepsOneCutOfANameAndFewInAll(t *testing.T) {
	fs := vfs.NewMem()
	r := openReplica(t, envWithCuts(t, fs), "/0")
	expect := func(cuts int) {
		t.Helper()
		r.flush()
		r.env.Cuts().Work.Wait()
		all := r.env.Cuts().All()
		if folders := must(engine.CutFolders.List(fs, "/")); len(all) != cuts || len(folders) != cuts || all[cuts-1].Position != r.Applied() {
			t.Fatalf("there are %d cuts and the folders %v; want %d", len(all), folders, cuts)
		}
		check(t, all[cuts-1].Await(t.Context()))
	}
	keep := func(name string) {
		r.commitRecords(&record.KeepCut{Name: name})
		all := r.env.Cuts().All()
		check(t, all[len(all)-1].Await(t.Context()))
	}
	keep(someCut)
	keep(someCut)
	expect(1)
	for i := range 2 * engine.MaxCuts {
		keep(fmt.Sprintf("%s%c", someCut, 'A'+i))
	}
	expect(engine.MaxCuts)
}

func TestAKeptCutThatLacksAFileIsDropped(t *testing.T) {
	fs := vfs.NewMem()
	r := openReplica(t, envWithCuts(t, fs), "/0")
	r.write(put("k", []byte("v")))
	r.commitRecords(&record.KeepCut{Name: someCut})
	k := r.env.Cuts().All()[0]
	check(t, k.Await(t.Context()))
	for _, name := range must(fs.List(k.Dir())) {
		if engine.IsTable(name) {
			check(t, fs.Remove(fs.PathJoin(k.Dir(), name)))
		}
	}
	if _, err := encodeKept(t, k); err == nil || len(r.env.Cuts().All()) > 0 || r.Damaged() {
		t.Errorf("the scan gave %v, and the shard is damaged: %v", err, r.Damaged())
	}
}
