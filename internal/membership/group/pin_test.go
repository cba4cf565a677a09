package group

import (
	"testing"
	"testing/synctest"

	"example.com/catena/internal/base/protocol/release"
)

func TestAPinKeepsTheLogAndOutlastsSnapshotsAndCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		pinned := func(m *member) bool { return m.running().answer().Pinned == release.Highest }
		for _, m := range w.members {
			if pinned(m) {
				t.Fatal("a new folder has a pin")
			}
			g := m.running()
			g.Pin(release.Highest)
			w.await("the pin is stored", func() bool { return g.answer().Pinned == release.Highest })
		}
		for range 2 {
			for _, m := range w.members {
				m.stop()
			}
			for _, m := range w.members {
				if m.restartWith(m.backup()); !pinned(m) {
					t.Fatalf("%s has lost its pin", m.address)
				}
			}
			for range 30 {
				w.mustCommit()
			}
			w.awaitLevel()
		}
	})
}
