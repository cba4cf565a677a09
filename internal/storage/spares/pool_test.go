package spares

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/diskuse"
	"example.com/catena/internal/storage/background"
)

const mib = 1 << 20

type fixture struct {
	*testing.T
	*Pool
	files vfs.FS
	root  string
}

func newFixture(t *testing.T, root string, l Limits) fixture {
	kinds := map[string]Kind{".table": Table, ".segment": Segment}
	p := New(Options{FS: vfs.Default, Dir: root, Scheduler: background.NewScheduler(), KindOf: func(path string) Kind { return kinds[filepath.Ext(path)] }})
	p.Find()
	p.Limit(l)
	return fixture{t, p, p.Files(), root}
}

func roomy(t *testing.T) fixture { return newFixture(t, t.TempDir(), Limits{Most: 100 * mib}) }

func (f fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) path(name string) string { return filepath.Join(f.root, name) }

func (f fixture) write(name string, size int) string {
	path := f.path(name)
	f.must(os.MkdirAll(filepath.Dir(path), 0o700))
	f.must(os.WriteFile(path, bytes.Repeat([]byte{7}, size), 0o600))
	return path
}

func (f fixture) wantTaken(name string, size, want int64) {
	f.Helper()
	if got := f.Take(f.path(name), size); got != want {
		f.Errorf("%s of about %d bytes got a spare of %d, want %d", name, size, got, want)
	}
}

// freeSurplus does what Run would have done by that time.
func (f fixture) freeSurplus(later time.Duration) {
	job := f.freeing.NewJob(context.Background())
	for s := f.takeSurplus(time.Now().Add(later)); s != nil; s = f.takeSurplus(time.Now().Add(later)) {
		f.free(s, job)
	}
}

func (f fixture) wantBytes(want int64) {
	f.Helper()
	var onDisk int64
	entries, _ := os.ReadDir(f.dir)
	for _, e := range entries {
		info, err := e.Info()
		f.must(err)
		onDisk += info.Size()
	}
	if f.Bytes() != want || onDisk != want {
		f.Errorf("the pool counts %d bytes and has %d, want %d", f.Bytes(), onDisk, want)
	}
}

func TestTakeGivesTheNearestOfItsKind(t *testing.T) {
	f := roomy(t)
	for name, size := range map[string]int{"a.table": mib, "b.table": 3 * mib, "c.table": 9 * mib, "d.segment": 4 * mib, "e.other": 4 * mib, "tiny.table": 100} {
		f.must(f.files.Remove(f.write(name, size)))
	}
	f.wantBytes(17 * mib)
	f.wantTaken("1.table", 4*mib, 3*mib)
	f.wantTaken("2.table", 4*mib, mib)
	f.wantTaken("3.table", 4*mib, 0)
	f.wantTaken("4.segment", 4*mib, 4*mib)
	f.wantBytes(9 * mib)
}

func TestAFileWithAnotherNameIsLeftAlone(t *testing.T) {
	f := roomy(t)
	first, second := f.write("log/a.table", mib), f.path("b.table")
	f.must(f.files.Link(first, second))
	f.must(os.Symlink(second, f.path("symbolic.table")))
	f.must(f.files.Remove(f.path("symbolic.table")))
	f.must(f.files.Remove(first))
	f.wantBytes(0)
	f.must(f.files.Remove(second))
	f.wantTaken("c.table", mib, mib)
}

func TestAFileThatIsBeingReadIsNeitherTakenNorFreed(t *testing.T) {
	f := roomy(t)
	path := f.write("a.table", 2*mib)
	r, err := f.files.Open(path)
	f.must(err)
	f.must(f.files.Remove(path))
	f.wantTaken("b.table", 2*mib, 0)
	f.freeSurplus(time.Hour)
	_, err = r.ReadAt(make([]byte, 1), 2*mib-1)
	f.must(err)
	f.must(r.Close())
	f.wantTaken("b.table", 2*mib, 2*mib)
}

func TestAnIdlePoolKeepsOnlySomeSegments(t *testing.T) {
	f := newFixture(t, t.TempDir(), Limits{Most: 100 * mib, Lasting: 5 * mib})
	for _, name := range []string{"a.table", "b.segment", "c.segment", "d.segment"} {
		f.must(f.files.Remove(f.write(name, 2*mib)))
	}
	f.freeSurplus(0)
	f.wantBytes(8 * mib)
	f.freeSurplus(linger)
	f.wantBytes(4 * mib)
	f.Limit(Limits{Lasting: 5 * mib})
	f.must(f.files.Remove(f.write("e.table", mib)))
	f.wantBytes(4 * mib)
	f.freeSurplus(0)
	f.wantBytes(0)
}

func TestABusyPoolKeepsTablesUntilItIsIdle(t *testing.T) {
	f := newFixture(t, t.TempDir(), Limits{Most: 100 * mib, Busy: 5 * mib})
	for _, name := range []string{"a.table", "b.table", "c.table"} {
		f.must(f.files.Remove(f.write(name, 2*mib)))
	}
	f.freeSurplus(100 * linger)
	f.wantBytes(4 * mib)
	f.Limit(Limits{Most: 100 * mib})
	f.freeSurplus(linger)
	f.wantBytes(0)
}

func TestAFolderIsFreedButNotReused(t *testing.T) {
	f := roomy(t)
	f.write("shard/db/a.table", 3*mib)
	f.must(f.files.RemoveAll(f.path("shard")))
	f.wantBytes(3 * mib)
	f.wantTaken("b.table", 3*mib, 0)
	f.freeSurplus(0)
	f.wantBytes(0)
}

// A crash in the middle of a rename can leave a table with its name as a spare too.
func TestAStartFreesOnlyWhatHasNoOtherName(t *testing.T) {
	f := roomy(t)
	f.write("spare/0000000000000001", 2*mib)
	live := f.write("a.table", 2*mib)
	f.must(os.Link(live, f.path("spare/0000000000000002")))
	f = newFixture(t, f.root, Limits{})
	f.freeSurplus(0)
	f.wantBytes(0)
	if info, err := os.Stat(live); err != nil || info.Size() != 2*mib {
		t.Errorf("the live table is now %v, %v", info, err)
	}
}

func TestSparesYieldToAWrite(t *testing.T) {
	f := roomy(t)
	f.must(f.files.Remove(f.write("a.table", mib)))
	if !f.Yield() || f.Yield() {
		t.Error("one spare did not yield exactly once")
	}
	f.wantBytes(0)
}

func TestACutFreesTheBlocksPastTheEnd(t *testing.T) {
	f := roomy(t)
	path := f.write("1.table", mib)
	file, err := f.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	f.must(err)
	f.must(errors.Join(file.Preallocate(0, 8*mib), file.Close(), f.Cut(path, mib, f.freeing.NewJob(t.Context()))))
	if held := diskuse.Allocated(path); held >= 2*mib {
		t.Fatalf("the file has %d bytes of blocks", held)
	}
}

func TestAWritingNodeCutsASpareOnlyOnceItHasMany(t *testing.T) {
	f := newFixture(t, t.TempDir(), Limits{Most: 100 * mib, Busy: 10 * mib})
	f.must(f.files.Remove(f.write("a.table", 3*mib)))
	f.wantTaken("1.table", 2*mib, 0)
	f.must(f.files.Remove(f.write("b.table", 3*mib)))
	f.wantTaken("2.table", 2*mib, 3*mib)
	f.wantTaken("3.table", 3*mib-mib/4, 3*mib)
}
