package plan

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

// A deposed head may hold many entries that never committed, past all of its successor's.
func TestALaterEpochOutranksALongerLog(t *testing.T) {
	ending := func(epoch cluster.Epoch, seq cluster.Seq) piece {
		return piece{Holdings: &cluster.Holdings{Last: cluster.Position{Epoch: epoch, Seq: seq}}}
	}
	deposed, behind, newest := ending(3, 900), ending(4, 510), ending(4, 520)
	for _, pieces := range [][]piece{{deposed, behind, newest}, {newest, deposed, behind}, {behind, newest, deposed}} {
		if got := highest(pieces).Last; got != newest.Last {
			t.Errorf("history ends at %v, not at %v", got, newest.Last)
		}
	}
}
