package chain

import (
	"errors"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestWritesThatCouldNotBeSetAsideAreTriedAgain(t *testing.T) {
	h := newTestChain(full).hosts[0]
	h.Configure(&cluster.Config{Epoch: 2, Late: []cluster.NodeName{h.self.Node}, SetAside: []cluster.Aside{{Peer: h.self}}})
	wantAttempts := func(attempts int, done bool) {
		t.Helper()
		for range retryTicks {
			h.Tick()
			h.chain.run()
		}
		if len(h.asideJobs) != attempts || h.latest.SetAside != done {
			t.Fatalf("there were %d attempts, want %d, and the report is %+v", len(h.asideJobs), attempts, h.latest)
		}
	}
	wantAttempts(1, false)
	h.WasSetAside(h.asideJobs[0], errors.New("not a directory"))
	wantAttempts(2, false)
	h.WasSetAside(h.asideJobs[1], nil)
	wantAttempts(2, true)
}
