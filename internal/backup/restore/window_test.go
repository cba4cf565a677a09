package restore

import (
	"errors"
	"strings"
	"testing"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/scripted"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/record"
)

func TestAnArchiveOutlivesItsFirstFile(t *testing.T) {
	flipped := format.ArchiveInfo{Format: format.FirstArchiveFormat, ID: "C" + strings.Repeat("A", 25)}
	for harm, file := range map[string][]byte{"lost": nil, "cut": []byte("{"), "flipped": flipped.Encode()} {
		a, first := scripted.Archive(t), &format.Entry{Number: 1, Run: 1, Level: release.Level2}
		succeed(t, a.Add(t.Context(), first))
		if succeed(t, a.Delete(t.Context(), format.ArchiveFile)); file != nil {
			succeed(t, a.Create(t.Context(), format.ArchiveFile, file))
		}
		opened, err := format.OpenArchive(t.Context(), a.Options)
		if opened == nil || opened.ID != a.ID {
			t.Fatalf("with a %s file, it opens as %+v: %v", harm, opened, err)
		}
		succeed(t, opened.EachEntry(t.Context(), 0, 1, func(*format.Entry) error { return nil }))
		succeed(t, opened.BeginWriting(t.Context()))
		succeed(t, opened.Add(t.Context(), first.Next()))
		if info, _, err := a.ReadInfo(t.Context()); info.ID != a.ID || info.Format != format.ArchiveFormat {
			t.Errorf("a %s file has become %+v: %v", harm, info, err)
		}
	}
}

func TestARoundEndsBeforeAHigherLevel(t *testing.T) {
	a, e := scripted.Archive(t), &format.Entry{Number: 1, Run: 1}
	for i, through := range []int64{5, 20, 30} {
		e.Through, e.Level = through, release.Lowest+release.Level(i/2)
		succeed(t, a.Add(t.Context(), e))
		e = e.Next()
	}
	c, err := clusterAt(t, release.Lowest)
	succeed(t, err)
	r := &replay{restore: &restore{Cluster: c}, archive: a, stride: format.EntriesInRound}
	if to, _, err := r.window(t.Context(), new(format.Proof), record.ReplayPoint{From: 11, Entry: 2}, changes.Now, 3); to != 20 {
		t.Errorf("the round ends at %d: %v", to, err)
	}
	// An entry can have records from after its own time, so the next round begins with it again.
	if _, _, err := r.window(t.Context(), new(format.Proof), record.ReplayPoint{From: 20, Entry: 2}, changes.Now, 3); !errors.Is(err, release.ErrLevel) {
		t.Errorf("the next round gives %v", err)
	}
}
