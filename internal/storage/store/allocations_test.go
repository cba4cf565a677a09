// Under the race detector, sync.Pool drops items at random.
//go:build !race

package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTradeAllocatesNothing(t *testing.T) {
	r, market := openReplica(t, newEnv(t, vfs.NewMem(), 256<<20), "s"), newMarket(1, 100, true)
	market.load(r)
	const batch = 500
	calls := make([]Call, batch)
	perBatch := testing.AllocsPerRun(50, func() {
		market.draw(calls, r.clock.Wall)
		r.executeAll(calls, func(*Call, []byte) {})
	})
	if perBatch > batch/10 {
		t.Fatalf("%v allocations for %d trades", perBatch, batch)
	}
}
