package plan

import (
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestEveryShardIsToldOfACessionThatAnyFolderOrCopyShows(t *testing.T) {
	w := newWorld(t, 6, 3, 4, Options{})
	demand := func(want cluster.Cessions) {
		t.Helper()
		w.run(time.Second)
		for id := range cluster.ShardID(4) {
			w.want(slices.Equal(w.config(id).Cessions, want), "shard %d has %v, want %v", id, w.config(id).Cessions, want)
		}
	}
	first, second := cluster.Cessions{{To: "a/1"}}, cluster.Cessions{{To: "b/1"}}
	tail := w.chain(0)[2]
	show := func(c cluster.Cessions) { w.planner.Report(w.now, tail.Peer, cluster.Report{Cessions: &c}) }
	show(first)
	demand(first)
	show(first.TakenBack())
	demand(first.TakenBack())

	// An older folder undoes no take-back, under a new leader either.
	w.elect()
	registration := tail.Registration
	registration.Memos = []cluster.Memo{{Cessions: first.Join(second)}}
	if err := w.planner.Register(w.now, registration); err != nil {
		t.Fatal(err)
	}
	demand(cluster.Cessions{{To: "a/1", TakenBack: true}, {To: "b/1"}})
}
