package group

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/catena/internal/base/protocol/release"
)

func TestALargeEntryIsPackedOnlyFromLevel1AndOutlastsARestart(t *testing.T) {
	large := strings.Repeat("chain", packFrom/4)
	if kind, _ := pack([]byte(large), release.Level0); kind != kindData {
		t.Fatal("release 0.5.0 could not read the entry")
	}
	if _, body := pack([]byte(large), release.Level1); len(body) > len(large)/4 {
		t.Fatalf("%d bytes became %d", len(large), len(body))
	}
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		leader, _ := w.roles()
		g := leader.running()
		g.Pin(release.Level1)
		synctest.Wait()
		w.await("it is proposed", func() bool { return g.Propose(leader.leading, []byte(large)) == nil })
		w.await("it is committed", func() bool { return slices.Contains(w.committed, large) })
		w.stopAll()
		w.startAll()
		w.mustCommit()
		w.awaitLevel()
	})
}
