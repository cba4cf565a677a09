package testcluster

import (
	"os"
	"testing"
)

func TestOnlySoManyHaveATurn(t *testing.T) {
	dir := t.TempDir()
	take := func(want bool) *os.File {
		t.Helper()
		turn, err := takeTurn(dir, 2)
		if err != nil || (turn != nil) != want {
			t.Fatalf("got %v and %v; want a turn: %v", turn, err, want)
		}
		t.Cleanup(func() { _ = turn.Close() })
		return turn
	}
	first := take(true)
	take(true)
	take(false)
	_ = first.Close()
	take(true)
	take(false)
}

func TestASubtestDoesNotPauseInItsParentsTurn(t *testing.T) {
	TakeCores(t, 1)
	ran := false
	t.Run("subtest", func(t *testing.T) {
		Parallel(t)
		ran = true
	})
	if !ran {
		t.Error("the turn is held while the subtest waits for others")
	}
}
