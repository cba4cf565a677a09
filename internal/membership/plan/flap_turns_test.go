package plan

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/knownbug"
)

func TestTwoRacksThatFlapInTurnsAreNoOverload(t *testing.T) {
	w := newWorld(t, 10, 5, 18, Options{})
	for range 15 {
		w.flap(w.rack("rack1"), time.Second, 100*ms)
		w.flap(w.rack("rack2"), time.Second, 100*ms)
	}
	var broken error
	if silence, _ := w.planner.Limits(); silence > time.Second {
		broken = fmt.Errorf("a silence may last %v", silence)
	}
	knownbug.Shows(t, "two racks that flap out of step pass for an overload", broken)
}
