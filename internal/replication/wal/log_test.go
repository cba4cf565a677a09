package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

// awaitAll waits until every ticket so far is synced.
func (l *Log) awaitAll() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.awaitLocked(l.ticket)
}

func sized(seq cluster.Seq, size int) cluster.Entry {
	return cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: seq}, Payload: bytes.Repeat([]byte{byte(seq)}, size)}
}

func sameEntry(a, b cluster.Entry) bool {
	return a.Position == b.Position && bytes.Equal(a.Payload, b.Payload)
}

func requireEntries(t *testing.T, l *Log, id cluster.ShardID, want []cluster.Entry) {
	t.Helper()
	got, err := l.Read(id, from(1), 1<<30)
	if err != nil || !slices.EqualFunc(got, want, sameEntry) {
		t.Fatalf("read %d entries, want %d others; error %v", len(got), len(want), err)
	}
}

func diskUse(t *testing.T, l *Log) (segments, spills int64) {
	files, err := l.listFiles()
	must(t, err)
	for _, f := range files {
		if f.spill {
			spills += int64(f.size)
		} else {
			segments += int64(f.size)
		}
	}
	return segments, spills
}

func TestRealDiskFromEmptyToHugePayloads(t *testing.T) {
	o := Options{FS: vfs.Default, Dir: t.TempDir() + "/a/log", SizeCap: 256 << 20, FlushAfter: 64 << 20}
	l := mustOpen(t, o)
	if size, _ := diskUse(t, l); size > 2*firstSegmentSize {
		t.Errorf("a fresh log takes %d bytes", size)
	}
	var want []cluster.Entry
	for i, size := range []int{0, 1, 4095, 20 << 20, 0, 300 << 10, 7} {
		want = append(want, sized(cluster.Seq(i+1), size))
		l.Shard(9).Append(want[i])
		requireEntries(t, l, 9, want)
		must(t, l.awaitAll())
	}
	must(t, l.Close())
	l = mustOpen(t, o)
	requireEntries(t, l, 9, want)
	if l.Damaged() || !slices.Equal(l.Shards(), []cluster.ShardID{9}) {
		t.Errorf("damaged %v, shards %v", l.Damaged(), l.Shards())
	}
	l.Shard(9).Erase()
	if ids := l.Shards(); len(ids) > 0 {
		t.Errorf("shards %v after Erase", ids)
	}
	must(t, l.Close())
}

func TestRealDiskSpillsAndSalvages(t *testing.T) {
	o := Options{FS: vfs.Default, Dir: t.TempDir(), SizeCap: testCap, FlushAfter: testCap}
	l := mustOpen(t, o)
	s := l.Shard(0)
	s.SaveHistory(cluster.History{Promised: 1, Table: cluster.EpochTable{{Epoch: 1, Seq: 1}}})
	var want []cluster.Entry
	for seq := range cluster.Seq(60) {
		want = append(want, sized(seq+1, 3001))
		s.Append(want[seq])
		must(t, l.awaitAll())
	}
	must(t, l.Close())
	if _, spills := diskUse(t, l); spills == 0 {
		t.Fatal("nothing was spilled")
	}
	// The cut costs no entry, and leaves a length that is no whole number of blocks.
	rewrite(t, o.FS, l.path(l.spare), func(b []byte) []byte { return b[:blockSize-1] })
	l = mustOpen(t, o)
	if requireEntries(t, l, 0, want); !l.Damaged() {
		t.Error("a segment was cut short, but the log reports no damage")
	}
	must(t, l.Close())
}

func TestStalledDiskBlocksNeitherAppendsNorTheirReads(t *testing.T) {
	var disk sync.Mutex
	l := mustOpen(t, testOptions(hooked(vfs.NewMem(), func(errorfs.Op) error {
		disk.Lock()
		defer disk.Unlock()
		return nil
	}), nil))
	s, woken := l.Shard(0), make(chan struct{}, 100)
	s.Notify(func() { woken <- struct{}{} })
	disk.Lock()
	var want []cluster.Entry
	for seq := range cluster.Seq(20) {
		want = append(want, sized(seq+1, 1000))
		if ticket := s.Append(want[seq]); ticket <= l.Synced() {
			t.Fatal("a ticket is synced although the disk is stalled")
		}
		requireEntries(t, l, 0, want)
	}
	if got, _ := l.Read(0, cluster.Span{First: 3, Last: 9}, 2500); !slices.EqualFunc(got, want[2:4], sameEntry) {
		t.Errorf("a read of 2500 bytes returned %d entries", len(got))
	}
	disk.Unlock()
	for _, e := range want[:2] {
		for again := s.Append(e); l.Synced() < again; {
			<-woken
		}
	}
	must(t, l.Close())
}

func TestLargePayloadsAreReadAndWrittenWithoutACopyInTheRound(t *testing.T) {
	var disk sync.Mutex
	o := testOptions(hooked(vfs.NewMem(), func(errorfs.Op) error {
		disk.Lock()
		defer disk.Unlock()
		return nil
	}), nil)
	l, random := mustOpen(t, o), rand.NewChaCha8([32]byte{})
	var want []cluster.Entry
	// The rounds pass the size cap, so later ones are written while earlier ones are spilled.
	for range 4 {
		disk.Lock()
		for _, size := range []int{3, leastLent, leastLent + 1, 5000, pieceSize + 13, 0, 2*leastLent - 1} {
			e := sized(cluster.Seq(len(want)+1), size)
			_, _ = random.Read(e.Payload)
			l.Shard(0).Append(e)
			want = append(want, e)
		}
		l.mu.Lock()
		copied := len(l.filling.buf)
		l.mu.Unlock()
		if disk.Unlock(); copied >= leastLent {
			t.Errorf("the round's buffer has %d bytes", copied)
		}
		requireEntries(t, l, 0, want)
		must(t, l.awaitAll())
	}
	must(t, l.Close())
	l = mustOpen(t, o)
	if requireEntries(t, l, 0, want); l.Damaged() {
		t.Error("the log reports damage")
	}
	must(t, l.Close())
}

func TestSizeCapSpillsAndFlushRequests(t *testing.T) {
	removed := make(chan struct{}, 1000)
	l := mustOpen(t, testOptions(hooked(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".spill") {
			removed <- struct{}{}
		}
		return nil
	}), nil))
	idle, busy, woken := l.Shard(0), l.Shard(1), make(chan bool, 10)
	idle.Notify(func() { woken <- idle.WantsFlush() })
	idle.Append(sized(1, 100))
	if <-woken {
		t.Fatal("a fresh entry wants a flush")
	}
	const count = 2000
	for seq := cluster.Seq(1); seq <= count; seq++ {
		busy.Append(sized(seq, 200))
		busy.Absorbed(seq)
		must(t, l.awaitAll())
		if busy.WantsFlush() || seq == 80 && idle.WantsFlush() || seq == 150 && !idle.WantsFlush() {
			t.Fatalf("after %d entries, busy wants %v and idle wants %v", seq, busy.WantsFlush(), idle.WantsFlush())
		}
	}
	if !<-woken || len(woken) > 0 {
		t.Error("the idle shard should be woken once, to flush")
	}
	requireEntries(t, l, 0, []cluster.Entry{sized(1, 100)})
	if _, spans := busy.Held(); len(spans) != 1 || spans[0].First == 1 || spans[0].First > count-50 {
		t.Errorf("the busy shard holds %v", spans)
	}
	if idle.Absorbed(1); idle.WantsFlush() {
		t.Error("an absorbed shard wants a flush")
	}
	<-removed
	must(t, l.Close())
	if segments, spills := diskUse(t, l); segments > testCap*3/2 || spills > 1000 {
		t.Errorf("segments take %d bytes and spills %d", segments, spills)
	}
}

func TestIndexDoesNotGrowWithEntries(t *testing.T) {
	l := mustOpen(t, Options{FS: vfs.NewMem(), Dir: testDir, SizeCap: 16 << 20, FlushAfter: 16 << 20})
	s := l.Shard(0)
	const half = 100_000
	for seq := cluster.Seq(1); seq <= half; seq++ {
		s.Append(sized(half+seq, 0))
		s.Append(sized(seq, 0))
		if seq%1000 == 0 {
			must(t, l.awaitAll())
		}
	}
	must(t, l.Close())
	inMemory := 0
	for _, r := range s.index {
		inMemory += len(r.slots) / slotSize
	}
	if len(s.index) > 2*len(l.segments) || inMemory*headerSize > int(l.filling.end()) {
		t.Errorf("%d runs and %d slots for %d segments", len(s.index), inMemory, len(l.segments))
	}
}

func TestOpenRefusesAnotherVersion(t *testing.T) {
	fs := vfs.NewMem()
	must(t, errors.Join(durable.MakeDir(fs, testDir), durable.ReplaceFile(fs, testDir+"/v2-any.log", nil)))
	if _, _, err := inspect(fs); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("got %v", err)
	}
}

func TestASpillTakesASegmentThatOverran(t *testing.T) {
	l := mustOpen(t, Options{FS: vfs.Default, Dir: t.TempDir(), SizeCap: 1 << 20, FlushAfter: testCap})
	s, size := l.Shard(0), int(l.segmentSize)
	want := []cluster.Entry{sized(1, 100), sized(2, 8*size)}
	for _, e := range want {
		s.Append(e)
		must(t, l.awaitAll())
	}
	// These end the segment that has the large entry.
	for seq := cluster.Seq(3); seq < 10; seq++ {
		want = append(want, sized(seq, size))
		s.Append(want[seq-1])
		must(t, l.awaitAll())
	}
	p := &spiller{log: l}
	l.mu.Lock()
	segment := s.index.within(cluster.Span{First: 2, Last: 2})[0].file
	_, runs := l.findUnabsorbedLocked(segment)
	err := p.spillLocked(s, runs, segment)
	l.mu.Unlock()
	must(t, err)
	requireEntries(t, l, 0, want)
	must(t, l.Close())
}

func TestASpillKeepsNoSegmentOnTheHeap(t *testing.T) {
	const size = 8 << 20
	l := mustOpen(t, Options{FS: vfs.Default, Dir: t.TempDir(), SizeCap: 32 * size, FlushAfter: 32 * size})
	s := l.Shard(0)
	var want []cluster.Entry
	for seq := cluster.Seq(1); seq <= 2*size>>16; seq++ {
		want = append(want, sized(seq, 1<<16))
		s.Append(want[seq-1])
		must(t, l.awaitAll())
	}
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	p, before := &spiller{log: l}, live()
	l.mu.Lock()
	segment := s.index[0].file
	_, runs := l.findUnabsorbedLocked(segment)
	err := p.spillLocked(s, runs, segment)
	l.mu.Unlock()
	must(t, err)
	if kept := live() - before; kept > size/2 {
		t.Errorf("the spiller keeps %d bytes, for segments of %d", kept, size)
	}
	runtime.KeepAlive(p)
	requireEntries(t, l, 0, want)
	must(t, l.Close())
}
