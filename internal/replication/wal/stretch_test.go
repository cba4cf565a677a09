package wal

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAStretchedLogKeepsAbsorbedEntriesWithinItsBound(t *testing.T) {
	const sizeCap, entrySize = 2 << 20, 16 << 10
	const inCap = sizeCap / entrySize
	fs := vfs.NewMem()
	options := Options{FS: fs, Dir: testDir, SizeCap: sizeCap, FlushAfter: sizeCap / 2}
	l := mustOpen(t, options)
	s, last := l.Shard(0), cluster.Seq(0)
	s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	logMore := func(entries int) (first cluster.Seq) {
		for range entries {
			last++
			l.Await(s.Append(sized(last, entrySize)))
			s.Absorbed(last)
		}
		_, spans := s.Held()
		return spans[0].First
	}
	l.Stretch(1 << 40)
	if first := logMore(8 * inCap); first != 1 {
		t.Fatalf("at eight times its cap the log starts at entry %d", first)
	}
	if got, err := l.Read(0, cluster.Span{First: 1, Last: 1}, entrySize); err != nil || len(got) != 1 {
		t.Fatalf("the first entry reads as %d entries and %v", len(got), err)
	}
	if logMore(2 * stretchedCaps * inCap); sizeOfLog(t, fs) > (stretchedCaps+2)*sizeCap {
		t.Errorf("the stretched log takes %d bytes", sizeOfLog(t, fs))
	}
	for deadline := time.Now().Add(time.Minute); sizeOfLog(t, fs) > 2*sizeCap; time.Sleep(time.Millisecond) {
		if l.Fit(1 << 40); time.Now().After(deadline) {
			t.Fatalf("the log still takes %d bytes", sizeOfLog(t, fs))
		}
	}
	must(t, l.Close())
}
