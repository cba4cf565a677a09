package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Release 0.2.0 wrote the log, with no witness and no reach. Shard 0 has 20 entries, of which the oldest are spilled.
func TestALogOfTheLastReleaseOpensWhole(t *testing.T) {
	o := testOptions(vfs.Default, nil)
	o.Dir = filepath.Join(t.TempDir(), "log")
	must(t, os.CopyFS(o.Dir, os.DirFS("testdata/log-0.2.0")))
	for range 2 {
		l := mustOpen(t, o)
		entries, err := l.Read(0, from(1), 1<<20)
		must(t, err)
		must(t, checkRead(0, 1, entries))
		if len(entries) != 20 || l.Damaged() || l.Shard(1).Floor() != 0 {
			t.Errorf("it has %d entries, damaged is %v, and shard 1 has the floor %d", len(entries), l.Damaged(), l.Shard(1).Floor())
		}
		must(t, l.Close())
	}
}
