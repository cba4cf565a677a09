package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/knownbug"
)

func TestACutBetweenRacksSpreadsItsStandIns(t *testing.T) {
	w := newWorld(t, 12, 3, 8, Options{})
	for _, m := range w.rack("rack0") {
		m.cannotSee = w.rack("rack1")
	}
	w.run(10 * time.Second)
	var places []int
	for _, m := range w.rack("rack2") {
		places = append(places, w.places(m))
	}
	var uneven error
	if slices.Max(places) > slices.Min(places)+1 {
		uneven = fmt.Errorf("the third rack's nodes are in %v chains", places)
	}
	knownbug.Shows(t, "a cut between racks spreads its stand-ins unevenly", uneven)
}
