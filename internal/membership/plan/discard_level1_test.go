package plan

import (
	"testing"
	"time"

	"example.com/catena/internal/base/release"
)

func TestADiscardThatNoFullCopyCouldAnswerIsRefused(t *testing.T) {
	w := newWorld(t, 3, 3, 1, Options{})
	chain := w.chain(0)
	keeper := chain[2]
	keeper.copies[0].alarm = "it would drop a committed entry"
	w.run(time.Second)
	for i, m := range chain {
		w.planner.nodes[m.Node].Knows = release.Level1
		err := w.planner.CheckDiscard(keeper.Node, nil)
		w.want((err != nil) == (i == 1), "with the old program on %d nodes: %v", i+1, err)
	}
}
