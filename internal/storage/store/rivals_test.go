package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
)

// Together the scans have more guards than are remembered, and each takes three attempts on a quiet shard.
func TestEqualScansDoNotUndoEachOtherForEver(t *testing.T) {
	t.Parallel()
	const scans, page = 6, 150
	r := openReplica(t, newEnv(t, vfs.NewMem(), 256<<20), "shard")
	r.fillNumbered((page + 1) * wire.MaxOps)
	waiting := make([][]wire.Op, scans)
	for n := range waiting {
		for i := range wire.MaxOps - 1 {
			waiting[n] = append(waiting[n], r.guardOf(keyNumber(n+i*page), keyNumber(n+(i+1)*page)))
		}
	}
	for round := 0; len(waiting) > 0; round++ {
		if round == 8*scans {
			t.Fatalf("%d scans are left after %d attempts each", len(waiting), round)
		}
		waiting = slices.DeleteFunc(waiting, func(guards []wire.Op) bool {
			got := r.outcome(guardedRead(guards...))
			if got.Status != wire.Applied && got.Status != wire.Retryable {
				t.Fatalf("a scan got %+v", got)
			}
			return got.Status == wire.Applied
		})
	}
}
