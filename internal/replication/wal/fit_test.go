package wal

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

// sizeOfLog leaves out a file that goes during the count.
func sizeOfLog(t *testing.T, fs vfs.FS) (total int64) {
	names, err := fs.List(testDir)
	must(t, err)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(testDir, name)); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestAnIdleLogGivesBackItsNextSegmentToo(t *testing.T) {
	const entries, entrySize = 144, 64 << 10
	fs := vfs.NewMem()
	l := mustOpen(t, Options{FS: fs, Dir: testDir, SizeCap: 256 << 20, FlushAfter: 128 << 20})
	s := l.Shard(0)
	s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	for seq := range cluster.Seq(entries) {
		l.Await(s.Append(sized(seq+1, entrySize)))
		// The segments' sizes depend on when each is prepared.
		for hasSpare := false; !hasSpare; time.Sleep(time.Millisecond) {
			l.mu.Lock()
			hasSpare = l.spare != nil
			l.mu.Unlock()
		}
	}
	s.Absorbed(entries)
	for deadline := time.Now().Add(time.Minute); sizeOfLog(t, fs) > 2*leastTarget; time.Sleep(time.Millisecond) {
		if l.Fit(0); time.Now().After(deadline) {
			t.Fatalf("the log still takes %d bytes", sizeOfLog(t, fs))
		}
	}
	must(t, l.Close())
}

func TestAnIdleLogGivesBackOnlyWhatIsAbsorbed(t *testing.T) {
	const entries, entrySize = 640, 64 << 10
	fs := vfs.NewMem()
	options := Options{FS: fs, Dir: testDir, SizeCap: 128 << 20, FlushAfter: 64 << 20}
	l := mustOpen(t, options)
	s := l.Shard(0)
	s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	for seq := range cluster.Seq(entries) {
		l.Await(s.Append(cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: seq + 1}, Payload: make([]byte, entrySize)}))
	}

	if s.WantsFlush() {
		t.Fatal("a flush is wanted with plenty of room")
	}
	l.Fit(0)
	must(t, l.awaitAll())
	if _, spans := s.Held(); !s.WantsFlush() || spans[0].First != 1 {
		t.Fatalf("on a full disk the log holds %v, and WantsFlush is %v", spans, s.WantsFlush())
	}
	s.Absorbed(entries - 1)
	for deadline := time.Now().Add(time.Minute); sizeOfLog(t, fs) > 3*leastTarget; time.Sleep(time.Millisecond) {
		if l.Fit(0); time.Now().After(deadline) {
			t.Fatalf("the log still takes %d bytes", sizeOfLog(t, fs))
		}
	}
	must(t, l.Close())

	l = mustOpen(t, options)
	if last, err := l.Read(0, cluster.Span{First: entries, Last: entries}, entrySize); err != nil || len(last) != 1 || l.Damaged() {
		t.Errorf("the unabsorbed entry reads as %d entries and %v, and damaged is %v", len(last), err, l.Damaged())
	}
	must(t, l.Close())
}

func TestALogIsQuietOnlyAfterAPause(t *testing.T) {
	l := mustOpen(t, Options{FS: vfs.NewMem(), Dir: testDir, SizeCap: 128 << 20, FlushAfter: 64 << 20})
	now := time.Now()
	for seq, step := range []struct {
		size  int
		pause time.Duration
		quiet bool
	}{{10, 0, false}, {10, quietAfter, true}, {quietBytes, time.Second, false}, {10, quietAfter / 2, false}, {10, quietAfter / 2, true}} {
		l.Await(l.Shard(0).Append(sized(cluster.Seq(seq+1), step.size)))
		if now = now.Add(step.pause); l.Quiet(now) != step.quiet {
			t.Errorf("at step %d, quiet is not %v", seq, step.quiet)
		}
	}
	must(t, l.Close())
}
