//go:build faults

package faultfs

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/fault"
)

type fixture struct {
	*testing.T
	*disk
	dir string
}

func newFixture(t *testing.T, s fault.Switches) fixture {
	fault.Set(s)
	dir := filepath.Join(t.TempDir(), "node")
	f := fixture{t, newDisk(vfs.Default, dir), dir}
	f.must(f.MkdirAll(f.path("shards"), 0o700))
	return f
}

func (f fixture) path(name string) string { return filepath.Join(f.dir, name) }

func (f fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) put(name string, offset int64, text string, sync bool) error {
	file, err := f.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt([]byte(text), offset); err == nil && sync {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (f fixture) syncDir() {
	dir, err := f.OpenDir(f.dir)
	f.must(err)
	f.must(errors.Join(dir.Sync(), dir.Close()))
}

func (f fixture) afterPowerOff(tearSeed uint64) map[string]string {
	_, _, err := f.undo.powerOff(tearSeed)
	f.must(err)
	entries, err := os.ReadDir(f.dir)
	f.must(err)
	files := map[string]string{}
	for _, e := range entries {
		if text, err := os.ReadFile(f.path(e.Name())); err == nil {
			files[e.Name()] = string(text)
		}
	}
	return files
}

func TestPowerOffKeepsExactlyWhatWasSynced(t *testing.T) {
	f := newFixture(t, fault.Switches{Volatile: true})
	for _, name := range []string{"overwritten", "appended", "removed", "renamed", "replaced", "resynced"} {
		f.must(f.put(name, 0, name, true))
	}
	f.must(f.put("empty", 0, "never synced", false))
	f.syncDir()
	f.must(f.put("overwritten", 4, "XXXXXXXXXXXX", false))
	f.must(f.put("appended", 8, "more", false))
	f.must(f.put("resynced", 0, "RE", false))
	f.must(f.put("resynced", 2, "S", true))
	f.must(f.put("unlisted", 0, "synced, but not its name", true))
	f.must(f.Remove(f.path("removed")))
	f.must(f.Rename(f.path("renamed"), f.path("replaced")))
	want := map[string]string{
		"overwritten": "overwritten", "appended": "appended", "removed": "removed",
		"renamed": "renamed", "replaced": "replaced", "resynced": "RESynced", "empty": "",
	}
	if got := f.afterPowerOff(0); !maps.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTornWriteMixesWholeSectors(t *testing.T) {
	f := newFixture(t, fault.Switches{Volatile: true})
	const sectors = 64
	f.must(f.put("log", 0, string(bytes.Repeat([]byte("o"), sectors*sector)), true))
	f.syncDir()
	f.must(f.put("log", 0, string(bytes.Repeat([]byte("n"), sectors*sector)), false))
	fresh := bytes.Count([]byte(f.afterPowerOff(1)["log"]), []byte("n"))
	if fresh%sector != 0 || fresh == 0 || fresh == sectors*sector {
		t.Errorf("%d of %d bytes are new", fresh, sectors*sector)
	}
}

func TestFullDiskStillTakesOverwrites(t *testing.T) {
	f := newFixture(t, fault.Switches{})
	f.must(f.put("log", 0, "1234", true))
	fault.Set(fault.Switches{DiskFull: true})
	f.must(f.put("log", 0, "abcd", true))
	for _, name := range []string{"log", "new"} {
		if err := f.put(name, 2, "abcd", true); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("growing %s: %v", name, err)
		}
	}
}

func TestDatabaseStallSparesTheLog(t *testing.T) {
	f := newFixture(t, fault.Switches{})
	fault.Set(fault.Switches{StallDatabase: true})
	done := make(chan error, 1)
	go func() { done <- f.put("shards/table", 0, "x", true) }()
	f.must(f.put("log", 0, "x", true))
	select {
	case err := <-done:
		t.Fatalf("the database write did not stall: %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	fault.Set(fault.Switches{})
	f.must(<-done)
}

// A volatile node is held to its memory budget, so the simulated disk must take none of it.
func TestUnsyncedChangesAreUndoneWithoutHeap(t *testing.T) {
	const size, step = 32 << 20, 1 << 20
	for name, change := range map[string]func(f fixture, at int64) error{
		"truncated":   func(f fixture, at int64) error { return f.Truncate(f.path("table"), at) },
		"overwritten": func(f fixture, at int64) error { return f.put("table", at, strings.Repeat("n", step), false) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fault.Switches{Volatile: true})
			random := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(random)
			want := string(random)
			f.must(f.put("table", 0, strings.Repeat("o", size), true))
			f.must(f.put("table", 0, want, true))
			f.syncDir()
			before := liveHeap()
			for at := int64(size - step); at >= 0; at -= step {
				f.must(change(f, at))
			}
			if grown := liveHeap() - before; grown > step {
				t.Errorf("the heap grew by %d bytes", grown)
			}
			if f.afterPowerOff(0)["table"] != want {
				t.Error("the synced bytes did not come back")
			}
		})
	}
}

func liveHeap() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
