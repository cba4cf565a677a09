package mesh

import (
	"reflect"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestANeighbourPassesOnTheCutsOfANodeThatTheServiceDoesNotHear(t *testing.T) {
	a, b := pair(t)
	silent := cluster.Peer{Node: "c", Run: 1 << 60}
	a.SetNeighbours(map[cluster.Peer]bool{b.Self: true, silent: true})
	trouble := cluster.Trouble{Halt: time.Minute, Slowness: 0.5, OutOfRoom: true}
	want := []cluster.Hearsay{{From: a.Self, Cut: []cluster.RunID{silent.Run}, Trouble: trouble}}
	tickUntil(t, a, b, "b knows of the cut", func() bool {
		a.SetUnheard(true, trouble)
		return reflect.DeepEqual(b.Hearsay(), want)
	})
	a.SetUnheard(false, trouble)
	tickUntil(t, a, b, "b leaves it to a", func() bool { return len(b.Hearsay()) == 0 })
}
