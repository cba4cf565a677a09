package chain

import (
	"errors"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
)

func TestWritesThatCouldNotBeSetAsideAreTriedAgain(t *testing.T) {
	h := newTestChain(full).hosts[0]
	h.Configure(&cluster.Config{Epoch: 2, Late: []cluster.NodeName{h.self.Node}, SetAside: []cluster.Aside{{Peer: h.self}}})
	for range 10 * retryTicks {
		h.Tick()
		h.chain.run()
	}
	var broken error
	switch h.asideAttempts {
	case 0:
		t.Fatal("the order is not followed")
	case 1:
		broken = errors.New("there is no second attempt")
	}
	knownbug.Shows(t, "writes that could not be set aside are not tried again in that epoch", broken)
}
