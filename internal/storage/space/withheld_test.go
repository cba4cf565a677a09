package space

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/fault/sized"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/check/knownbug"
)

func TestTheReserveServesWhereFreedBlocksGoToRoot(t *testing.T) {
	r, dir := &rig{t: t}, t.TempDir()
	disk := sized.NewWithRoot(vfs.Default, dir, 8*diskSize)
	start := func() {
		r.Account = New(t.Context(), Options{FS: disk, Dir: dir, IsTable: func(string) bool { return false }, LongestLog: 4 * mib, Logger: slog.New(slog.DiscardHandler)})
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	start()
	r.look()
	disk.Overdrawn.Store(true)

	// A write that waited for space would hang this test.
	start()
	for range leastSmallBlanks - 1 {
		must(r.write("identity", 100))
	}
	if held := r.reserve.count.Load(); held != pieces-1 {
		t.Fatalf("small files have left %d pieces", held)
	}
	fs, path := r.Files(), filepath.Join(dir, "log")
	log, err := fs.Create(path+durable.TempSuffix, vfs.WriteCategoryUnspecified)
	must(err)
	must(fs.Rename(path+durable.TempSuffix, path))
	var want []byte
	for n := byte(1); len(want) < 3*mib; n++ {
		record := bytes.Repeat([]byte{n}, 1000*int(n))
		want = append(want, record...)
		_, err := log.Write(record)
		must(err)
		must(log.SyncData())
	}
	must(log.Close())

	segment, err := fs.OpenReadWrite(filepath.Join(dir, "segment"), vfs.WriteCategoryUnspecified)
	must(err)
	for at := 0; at < mib; at += mib / 4 {
		_, err := segment.WriteAt(want[at:at+mib/4], int64(at))
		must(err)
	}
	must(segment.Close())
	for name, want := range map[string][]byte{"log": want, "segment": want[:mib], "identity": make([]byte, 100)} {
		if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes, and should have %d others (%v)", name, len(got), len(want), err)
		}
	}
}

func TestNoFileMovesIntoABlankThatACrashHasLeftHalfWritten(t *testing.T) {
	r, dir := &rig{t: t}, t.TempDir()
	disk := sized.NewWithRoot(vfs.Default, dir, 8*diskSize)
	r.Account = New(t.Context(), Options{FS: disk, Dir: dir, IsTable: func(string) bool { return false }, Logger: slog.New(slog.DiscardHandler)})
	r.look()
	blank, err := os.OpenFile(filepath.Join(r.reserve.dir, r.reserve.blanks[smallBlank][0]), os.O_WRONLY, 0)
	if err == nil {
		_, err = blank.WriteString("the content of another file")
	}
	disk.Overdrawn.Store(true)
	if err := errors.Join(err, blank.Close(), r.write("identity", 3)); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(dir, "identity")); len(got) != 3 {
		t.Fatalf("the file has %q (%v)", got, err)
	}
}

// A table that has its first blocks cannot move, so it would otherwise fail for ever beside a backing that could serve it.
func TestFreedBlocksCountAgainOnceAnyAreAvailableThoughWritesStillFail(t *testing.T) {
	r, dir := &rig{t: t}, t.TempDir()
	disk := sized.NewWithRoot(vfs.Default, dir, 8*diskSize)
	r.Account = New(t.Context(), Options{FS: disk, Dir: dir, IsTable: func(string) bool { return true }, Logger: slog.New(slog.DiscardHandler)})
	r.look()
	disk.Overdrawn.Store(true)
	if err := r.write("table", 8*mib); !durable.RanOut(err) || r.look().Free > 0 || r.LargestTable() != mib {
		t.Fatalf("a table got %v, and may have %d bytes", err, r.LargestTable())
	}
	disk.Overdrawn.Store(false)
	if r.look(); r.LargestTable() != 0 {
		t.Fatal("freed blocks still count as withheld")
	}
}

func TestManySmallFlushesFitTheirBackingWhereFreedBlocksGoToRoot(t *testing.T) {
	const shards, flush = 40, mib / 2
	r, dir := &rig{t: t}, t.TempDir()
	disk, always := sized.NewWithRoot(vfs.Default, dir, 8*diskSize), func(string) bool { return true }
	r.Account = New(t.Context(), Options{FS: disk, Dir: dir, IsTable: always, IsFlush: always, Logger: slog.New(slog.DiscardHandler)})
	r.commit(shards*flush, time.Now())
	disk.Overdrawn.Store(true)
	var err error
	for shard := 0; shard < shards && err == nil; shard++ {
		err = r.write(fmt.Sprint("table-", shard), flush)
	}
	knownbug.Shows(t, "where freed blocks go to root, each table uses up a whole file of the backing", err)
}
