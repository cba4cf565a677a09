// Package scripted writes small archives by hand, for the tests of the packages that read and prune them.
package scripted

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// Archive has one backup at time 10, after its first entry.
func Archive(t *testing.T) *format.Archive {
	a := &format.Archive{Options: format.Options{Target: target.Folder(t.TempDir()), Progress: io.Discard}}
	a.ID = strings.Repeat("A", 26)
	if err := a.Create(t.Context(), format.ArchiveFile, fmt.Appendf(nil, `{"id": %q}`, a.ID)); err != nil {
		t.Fatal(err)
	}
	m := &format.Manifest{Format: format.PiecedFormat, Shards: []format.ShardFile{{Summary: engine.Summary{Carried: record.Carried{Time: ids.Millis(10)}}}}}
	if err := a.BaseOptions(1).Create(t.Context(), format.ManifestFile, m.Seal()); err != nil {
		t.Fatal(err)
	}
	return a
}

// WithTwoBackups has a second backup at time 35, after entry 2. Its entries reach 10, 20 and so on.
func WithTwoBackups(t *testing.T, entries int) (*format.Archive, *format.Entry) {
	a, last := Archive(t), &format.Entry{Run: 1}
	for range entries {
		last = last.Next()
		last.Through += 10
		succeed(t, a.Add(t.Context(), last))
	}
	AddBackup(t, a, 2)
	return a, last
}

// AddBackup stores the manifest of a backup that was cut at time 35.
func AddBackup(t *testing.T, a *format.Archive, number uint64) {
	m := &format.Manifest{Format: format.PiecedFormat, Shards: make([]format.ShardFile, 1)}
	m.Shards[0].Time = 35
	succeed(t, a.BaseOptions(number).Create(t.Context(), format.ManifestFile, m.Seal()))
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
