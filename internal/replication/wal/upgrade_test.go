package wal

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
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

// scatteredLog copies one that release 0.6.0 left in a loss of power. Shard 0 has two entries that are only a value which was written ahead, and a plain one.
func scatteredLog(t *testing.T) (o Options, first, second []byte) {
	o = testOptions(vfs.Default, nil)
	o.Dir = filepath.Join(t.TempDir(), "log")
	must(t, os.CopyFS(o.Dir, os.DirFS("testdata/log-0.6.0")))
	return o, bytes.Repeat([]byte{200}, heldSize), bytes.Repeat([]byte{201}, heldSize)
}

func TestALogWithValuesThatWereWrittenAheadOpensWhole(t *testing.T) {
	o, first, second := scatteredLog(t)
	for range 2 {
		l := mustOpen(t, o)
		requireEntries(t, l, 0, []cluster.Entry{{Position: firstEpoch(1), Payload: first}, {Position: firstEpoch(2), Payload: second}, entryAt(0, firstEpoch(3))})
		must(t, l.Close())
	}
}

func TestDamageToAValueThatWasWrittenAheadIsNoTear(t *testing.T) {
	o, first, _ := scatteredLog(t)
	drafts, err := filepath.Glob(o.Dir + "/*.draft")
	must(t, err)
	for _, path := range drafts {
		rewrite(t, o.FS, path, func(b []byte) []byte { return bytes.Replace(b, first[:2], []byte{201, 200}, 1) })
	}
	l := mustOpen(t, o)
	if _, held := l.Shard(0).Held(); !slices.Equal(held, []cluster.Span{{First: 2, Last: 3}}) || l.Shard(0).Floor() != 1 {
		t.Errorf("it holds %v above the floor %d", held, l.Shard(0).Floor())
	}
	must(t, l.Close())
}
