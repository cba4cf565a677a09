package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/state"
)

// oldWorld returns a cluster that an old release has left at that level, with only its service started again.
func oldWorld(t *testing.T, level release.Level) *world {
	w := newWorld(t, 4, 4, 4, Options{})
	w.kill(w.machines...)
	w.rewriteSnapshot("levels", release.At(level))
	for _, m := range w.machines {
		m.Levels = release.At(level)
	}
	w.elect()
	w.changes = nil
	return w
}

func (w *world) wantNoChainChangedBeforeTheRaise() {
	w.t.Helper()
	raised := slices.IndexFunc(w.changes, func(c *state.Change) bool { return c.Levels.InForce == release.Lowest })
	if raised < 0 || slices.ContainsFunc(w.changes[:raised+1], func(c *state.Change) bool { return len(c.Shards) > 0 }) {
		w.t.Fatalf("change %d of %d raises the level, and no chain may change up to it", raised, len(w.changes))
	}
}

func TestAnOldClusterIsRaisedBeforeAnyChainChanges(t *testing.T) {
	for level := range release.Lowest {
		w := oldWorld(t, level)
		w.run(2 * awayAfter)
		w.wantLevels(level, level)
		slow := w.chain(0)[0]
		slow.storesNoLevels = true
		for _, m := range w.machines {
			w.start(m)
		}
		w.run(2 * awayAfter)
		w.wantLevels(release.Lowest, level)
		slow.storesNoLevels = false
		w.awaitWhole(time.Minute)
		w.wantNoChainChangedBeforeTheRaise()
	}
}

func TestANodeThatIsAwayHoldsTheRaiseUpOnlyForAWhile(t *testing.T) {
	w := oldWorld(t, release.Level1)
	for _, m := range w.machines[1:] {
		w.start(m)
	}
	w.run(awayAfter / 2)
	w.wantLevels(1, 1)
	w.run(awayAfter)
	w.wantLevels(2, 2)
	w.start(w.machines[0])
	w.awaitWhole(time.Minute)
	w.wantNoChainChangedBeforeTheRaise()
}

func TestTheServiceChangesNothingWhileAnOldProgramCalls(t *testing.T) {
	w := oldWorld(t, release.Level1)
	old := w.machines[0]
	old.Knows = release.Level1
	for _, m := range w.machines {
		w.start(m)
	}
	w.run(3 * awayAfter)
	if err := w.planner.Register(w.now, old.Registration); !errors.Is(err, release.ErrTooOld) || len(w.changes) > 0 {
		t.Fatalf("the old program gets %v, after %d changes", err, len(w.changes))
	}
	w.restartKnowing(release.Highest, old)
	w.wantNoChainChangedBeforeTheRaise()
}
