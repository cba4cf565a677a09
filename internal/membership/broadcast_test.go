package membership

import (
	"testing"
)

func TestTurnsAreGivenOneAtATime(t *testing.T) {
	turns, closed := newTurns(), make(chan struct{})
	if !turns.take(closed, func() {}) {
		t.Fatal("the first turn was refused")
	}
	if !turns.take(closed, func() { turns.end(nil) }) {
		t.Fatal("the second turn did not come when the first had ended")
	}
	if turns.take(closed, func() { close(closed) }) {
		t.Fatal("a turn was given while another was held")
	}
}
