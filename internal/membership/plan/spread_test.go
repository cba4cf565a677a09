package plan

import (
	"slices"
	"testing"
	"time"
)

func TestACutBetweenRacksSpreadsItsStandIns(t *testing.T) {
	for _, c := range []struct{ nodes, shards, apart int }{{12, 8, 1}, {12, 12, 2}, {9, 6, 1}, {12, 16, 2}, {24, 24, 2}, {12, 48, 5}} {
		w := newWorld(t, c.nodes, 3, c.shards, Options{})
		for _, m := range w.rack("rack0") {
			m.cannotSee = w.rack("rack1")
		}
		w.run(10 * time.Second)
		var places []int
		for _, m := range w.rack("rack2") {
			places = append(places, w.places(m))
		}
		if slices.Max(places) > slices.Min(places)+c.apart {
			t.Errorf("with %d shards, the third rack's nodes are in %v chains", c.shards, places)
		}
	}
}
