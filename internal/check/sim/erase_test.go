package sim

import (
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
)

// The job of the first erase takes back its disowning after the second erase has logged its own.
func TestACopyIsErasedTwiceWhileItsFolderIsBusy(t *testing.T) {
	play(t, 4, 3, func(s script) {
		var spare *process
		for _, n := range s.nodes {
			if !s.involves(n) {
				spare = n.latest
			}
		}
		s.open = time.Second
		for _, epoch := range []cluster.Epoch{1, 3} {
			spare.configure(&cluster.Config{Epoch: epoch, Members: []cluster.Member{{Peer: spare.peer, Role: cluster.Full}}})
			spare.endBatch()
			s.runFor(5 * ms)
			spare.configure(&cluster.Config{Epoch: epoch + 1, Drop: []cluster.Peer{spare.peer}})
			spare.endBatch()
			s.runFor(5 * ms)
		}
		s.require(s.counts[Erasures] >= 2, "the copies were not erased")
		s.runFor(15 * time.Second)
	})
}
