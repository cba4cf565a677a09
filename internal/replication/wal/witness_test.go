package wal

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/badinode"
)

func TestAnOlderCopyOfTheLogIsDamaged(t *testing.T) {
	for _, copied := range []string{"in this run", "in an earlier run", "before there was one"} {
		mem := vfs.NewCrashableMem()
		old := mem.CrashClone(vfs.CrashCloneCfg{})
		l := mustOpen(t, testOptions(mem, nil))
		l.Shard(0).Append(sized(1, 10))
		must(t, l.awaitAll())
		if copied != "before there was one" {
			old = mem.CrashClone(vfs.CrashCloneCfg{})
		}
		if copied == "in an earlier run" {
			must(t, l.Close())
			l = mustOpen(t, testOptions(mem, nil))
		}
		l.Shard(0).Append(sized(2, 10))
		must(t, l.awaitAll())
		l.mu.Lock()
		synced := l.syncedTo
		l.mu.Unlock()
		// The witness is taken from a log that still runs, as after a kill.
		for witnessed := (place{}); witnessed.before(synced); time.Sleep(time.Millisecond) {
			witnessed, _ = l.readWitness()
		}
		must(t, errors.Join(old.MkdirAll("node", 0o700), vfs.CopyAcrossFS(mem, l.witness.path, old, l.witness.path), l.Close()))

		for _, want := range []bool{true, false} {
			l = mustOpen(t, testOptions(old, nil))
			if l.Damaged() != want {
				t.Errorf("with a copy made %s, damaged is %v", copied, l.Damaged())
			}
			must(t, l.ForgetDamage())
			old = old.CrashClone(vfs.CrashCloneCfg{})
			must(t, l.Close())
		}
	}
}

func TestAWitnessWithABadInodeStillExposesAnOlderLog(t *testing.T) {
	o, older := testOptions(vfs.Default, nil), t.TempDir()
	o.Dir = t.TempDir() + "/log"
	l := mustOpen(t, o)
	must(t, errors.Join(l.Close(), os.CopyFS(older, os.DirFS(o.Dir))))
	o.FS = badinode.Of(t, l.witness.path)
	for seq := range cluster.Seq(2) {
		if l = mustOpen(t, o); l.Damaged() {
			t.Fatal("the log is damaged")
		}
		l.Shard(0).Append(sized(seq+1, 10))
		must(t, errors.Join(l.awaitAll(), l.Close()))
	}
	must(t, errors.Join(os.RemoveAll(o.Dir), os.CopyFS(o.Dir, os.DirFS(older))))
	if l = mustOpen(t, o); !l.Damaged() {
		t.Error("an older copy of the log passes for sound")
	}
	must(t, l.Close())
}
