package serve

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/changes"
)

// mostWatched bounds the archives that a node shows. A cluster has only a few at a time.
const mostWatched = 16

// archiveWatch has what alerts need of each archive. The shards' slots cannot serve, since one lapses just as its archive begins to lose changes.
type archiveWatch struct {
	mu sync.Mutex
	of map[changes.ArchiveID]archiveTimes
}

// archiveTimes are in milliseconds.
type archiveTimes struct {
	// lacksSince is the latest time that can be restored, or if none could be so far, when the node first heard of the archive.
	lacksSince int64
	released   int64
}

func (t archiveTimes) latest() int64 { return max(t.lacksSince, t.released) }

// noteWave takes the word of an archive's command. restorable is zero while it has no full backup.
func (w *archiveWatch) noteWave(archive changes.ArchiveID, restorable, now int64) {
	w.change(archive, func(t *archiveTimes) {
		if t.lacksSince == 0 && restorable == 0 {
			restorable = now
		}
		// A time ahead would silence the alert until it has come.
		t.lacksSince = max(t.lacksSince, min(restorable, now))
	})
}

func (w *archiveWatch) noteRelease(archive changes.ArchiveID, now int64) {
	w.change(archive, func(t *archiveTimes) { *t = archiveTimes{released: now} })
}

func (w *archiveWatch) change(archive changes.ArchiveID, change func(*archiveTimes)) {
	if !format.ArchiveIDs.Has(string(archive)) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.of == nil {
		w.of = map[changes.ArchiveID]archiveTimes{}
	}
	times := w.of[archive]
	change(&times)
	if w.of[archive] = times; len(w.of) > mostWatched {
		delete(w.of, slices.MinFunc(slices.Collect(maps.Keys(w.of)), func(a, b changes.ArchiveID) int { return cmp.Compare(w.of[a].latest(), w.of[b].latest()) }))
	}
}

// collect gives zeros without a label if the node has heard of no archive.
func (w *archiveWatch) collect(s monitor.Scrape) {
	w.mu.Lock()
	defer w.mu.Unlock()
	shown := w.of
	if len(shown) == 0 {
		shown = map[changes.ArchiveID]archiveTimes{"": {}}
	}
	for archive, t := range shown {
		s.Gauge("archive_lacks_since_timestamp_seconds", "The time after which an archive cannot be restored. Until its first full backup, that is when it began.", float64(t.lacksSince)/1000, "archive", string(archive))
		s.Gauge("archive_released_timestamp_seconds", "When an archive was given up with catena feed --release.", float64(t.released)/1000, "archive", string(archive))
	}
}
