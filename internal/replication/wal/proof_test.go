package wal

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestTheEntriesBehindAHoleShowWhatWasCommitted(t *testing.T) {
	for _, commit := range []cluster.Seq{0, 1, 4, 5, 9} {
		fs := vfs.NewMem()
		open := func() *Log { return mustOpen(t, testOptions(fs, func(err error) { t.Error(err) })) }
		l := open()
		s := l.Shard(0)
		s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
		for seq := cluster.Seq(1); seq <= 5; seq++ {
			s.Committed(commit)
			l.Await(s.Append(cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: seq}, Payload: fmt.Append(nil, "entry ", seq)}))
		}
		must(t, l.Close())
		names, err := fs.List(testDir)
		must(t, err)
		for _, name := range names {
			rewrite(t, fs, fs.PathJoin(testDir, name), func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("entry 2"), []byte("harm  2")) })
		}
		// The second start finds no damage, and reads no entry for the index.
		for start := range 2 {
			l = open()
			s = l.Shard(0)
			if _, held := s.Held(); len(held) != 2 || s.Proven() != min(commit, 5) {
				t.Errorf("with the commit point %d, start %d finds the entries %v and proves %d", commit, start, held, s.Proven())
			}
			if start == 0 {
				must(t, l.ForgetDamage())
			} else if s.Erase(); s.Proven() != 0 {
				t.Errorf("an erased copy proves %d", s.Proven())
			}
			must(t, l.Close())
		}
	}
}

func TestASpilledEntryStillShowsWhatWasCommitted(t *testing.T) {
	o := testOptions(vfs.NewMem(), nil)
	l := mustOpen(t, o)
	s := l.Shard(0)
	s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	for seq := cluster.Seq(3); seq <= 5; seq++ {
		s.Committed(seq - 1)
		l.Await(s.Append(sized(seq, 100)))
	}
	// A start reads the spill only once a checkpoint names it.
	evict(t, l)
	evict(t, l)
	if runs, err := l.findRuns(0, from(5)); err != nil || !runs[0].file.spill {
		t.Fatalf("the last entry is in no spill (%v)", err)
	}
	must(t, l.Close())
	l = mustOpen(t, o)
	if got := l.Shard(0).Proven(); got != 4 {
		t.Errorf("the spill proves the commit point %d, want 4", got)
	}
	must(t, l.Close())
}
