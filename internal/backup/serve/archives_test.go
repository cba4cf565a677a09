package serve

import (
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/changes"
)

func TestEachArchiveIsWatchedFromItsFirstWaveUntilItsRelease(t *testing.T) {
	var w archiveWatch
	bare, dead, given := changes.ArchiveID(strings.Repeat("A", 26)), changes.ArchiveID(strings.Repeat("B", 26)), changes.ArchiveID(strings.Repeat("C", 26))
	w.noteWave(dead, 9, 10)
	w.noteWave(given, 9, 10)
	for now := int64(10); now < 20; now++ {
		w.noteWave(bare, 0, now)
	}
	w.noteRelease(given, 20)
	for archive, want := range map[changes.ArchiveID]archiveTimes{bare: {lacksSince: 10}, dead: {lacksSince: 9}, given: {released: 20}} {
		if w.of[archive] != want {
			t.Errorf("%v has %+v; want %+v", archive, w.of[archive], want)
		}
	}
}
