package room

import (
	"fmt"
	"slices"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/cli/launch"
)

func TestAStandInCopiesItsShardBeforeItsLogTakesTheRoom(t *testing.T) {
	const saves = 8
	r := start(t, launch.Settings{Nodes: 3, Shards: 1}, 0, "--stand-in-grace", "1h")
	r.putSaves("p", saves)
	r.diskSize = 400 * mib
	_, err := r.AddNode()
	r.must(err)
	r.awaitStatus("node4")
	away := r.Nodes()[2]
	r.must(away.Stop(patience))
	r.awaitStatus("stand")
	writes := 0
	r.eventually("the stand-in has a full copy", func() bool {
		writes++
		// A refusal for want of room is right.
		_, _ = r.client.Commit(r.Context(), catena.NewTxn("p").Put(fmt.Sprint("save-", writes%saves), make([]byte, mib/2)))
		return r.status().Shards[0].Whole
	})
	r.must(away.Start())
	r.eventually("the missing node has its place back", func() bool {
		chain, err := r.Chain(r.Context(), 0)
		return err == nil && len(chain) == 3 && slices.Contains(chain, away) && r.status().Shards[0].Whole
	})
}
