package mesh

import (
	"reflect"
	"testing"

	"example.com/catena/internal/base/cluster"
)

func TestANeighbourPassesOnTheCutsOfANodeThatTheServiceDoesNotHear(t *testing.T) {
	a, b := pair(t)
	silent := cluster.Peer{Node: "c", Run: 1 << 60}
	a.SetNeighbours(map[cluster.Peer]bool{b.Self: true, silent: true})
	want := []cluster.Hearsay{{From: a.Self, Cut: []cluster.RunID{silent.Run}}}
	tickUntil(t, a, b, "b knows of the cut", func() bool {
		a.SetUnheard(true)
		return reflect.DeepEqual(b.Hearsay(), want)
	})
	a.SetUnheard(false)
	tickUntil(t, a, b, "b leaves it to a", func() bool { return len(b.Hearsay()) == 0 })
}
