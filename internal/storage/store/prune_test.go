package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
)

func TestALongIndexLosesItsOrphansAfterARestartAndItsOtherKeysExpire(t *testing.T) {
	t.Parallel()
	const keys = 10 * engine.PrunePage
	r := expiringReplica(t)
	// Each key has two items.
	for _, lifetime := range []time.Duration{2 * time.Hour, time.Hour} {
		for i := range keys {
			r.write(putFor(fmt.Sprint("gone/", i), lifetime), putFor(fmt.Sprint("kept/", i), lifetime))
		}
		r.flush()
	}
	r.env.SetFull(true)
	r.write(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("gone/")})
	r.chill()
	if items := len(r.indexedDeadlines()); items != 4*keys {
		t.Fatalf("on a full disk, the index has gone to %d items", items)
	}
	r.write(putFor("gone/0", time.Hour))
	r.env.SetFull(false)
	// On a slow machine each page is a step, after which the pass takes its longest rest.
	const rests = 4 * keys / engine.PrunePage * engine.RestsPerPruneStep * 10 * engine.PruneStep
	for deadline := time.Now().Add(patience + rests); len(r.indexedDeadlines()) != 2*keys; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the index has %d items", len(r.indexedDeadlines()))
		}
	}
	r.chill()
	r.wait(time.Hour + time.Minute)
	if r.sweepAll(); len(r.keys()) > 0 {
		t.Fatalf("%d keys have not expired", len(r.keys()))
	}
}
