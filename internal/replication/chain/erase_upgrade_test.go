package chain

import (
	"errors"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/knownbug"
)

// A holder that has not heard of the order stands for one of release 0.6.0: it serves, and ignores the question.
func TestAnOrderIsCarriedOutBesideAFullCopyThatNeverAnswers(t *testing.T) {
	forEachOrder(t, func(t *testing.T, holder, leaver *testHost, order *cluster.Config) {
		leaver.Configure(order)
		for asked := 0; asked < 100 && !leaver.gone; asked++ {
			leaver.askAgain()
		}
		if !holder.Serving() {
			t.Fatal("the full copy does not serve")
		}
		var broken error
		if !leaver.gone {
			broken = errors.New("the copy is kept")
		}
		knownbug.Shows(t, "an upgraded node erases no copy while all full members run 0.6.0", broken)
	})
}
