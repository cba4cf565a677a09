package wal

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
