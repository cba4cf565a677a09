package diskmeter

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStallLastsWhileWorkWaitsAndNoneFinishes(t *testing.T) {
	var s Stall
	for _, step := range []struct {
		what              string
		started, finished uint64
		want              time.Duration
	}{
		{"idle", 0, 0, 0},
		{"still idle", 0, 0, 0},
		{"work has just begun", 1, 0, 0},
		{"it waits", 1, 0, 1},
		{"more waits behind it", 9, 0, 2},
		{"busy", 9, 1, 0},
		{"stuck again", 9, 1, 1},
		{"done", 9, 9, 0},
		{"others' work has finished too", 9, 12, 0},
		{"idle again", 9, 12, 0},
	} {
		if got := s.Sample(step.started, step.finished, 1); got != step.want {
			t.Errorf("%s: got %d, want %d", step.what, got, step.want)
		}
	}
}

func TestAMeterFinishesWhatItStarts(t *testing.T) {
	m := &Meter{FS: vfs.NewMem()}
	f, err := m.Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, writeErr := f.Write([]byte("12345"))
	_, writeAtErr := f.WriteAt([]byte("67"), 5)
	_, readErr := f.ReadAt(make([]byte, 7), 0)
	if err := errors.Join(writeErr, writeAtErr, readErr, f.Sync(), f.SyncData(), f.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := m.Open("missing"); err == nil {
		t.Fatal("a missing file was opened")
	}
	if started, finished := m.Writes.Counts(); started != 5 || finished != 5 || m.Written() != 7 {
		t.Errorf("%d writes started and %d finished, with %d bytes", started, finished, m.Written())
	}
	if started, finished := m.Reads.Counts(); started != 2 || finished != 2 {
		t.Errorf("%d reads started and %d finished", started, finished)
	}
}

func TestAMeterCountsEachKindOfWorkApart(t *testing.T) {
	m := &Meter{FS: vfs.NewMem()}
	for work, size := range map[vfs.DiskWriteCategory]int{Rows: 1, Packs: 20, "pebble-manifest": 300} {
		f, err := m.Create(string(work), work)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := f.Write(make([]byte, size)); err != nil || f.Close() != nil {
			t.Fatal(err)
		}
	}
	got := [...]uint64{m.WrittenFor(Rows), m.WrittenFor(Packs), m.WrittenFor(Other), m.WrittenFor(Merges), m.Written()}
	if want := [...]uint64{1, 20, 300, 0, 321}; got != want {
		t.Errorf("counted %v, want %v", got, want)
	}
}
