package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/rows"
)

func TestAStackPaysOnlyForItsLastPop(t *testing.T) {
	t.Parallel()
	const top = 4999
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "s")
	r.writeEach(0, top+1, pushOp)
	r.flush()
	op := wire.Op{Code: wire.OpScanReverse, N: 1}
	for n := range 2000 {
		r.write(popOp(top - n))
		if w := r.scanWork(op); n > 2*rows.LeastGap && w.fetched > 4*leastPageSize {
			t.Fatalf("after %d pops the scan went through %+v", n, w)
		}
		if keys := r.scan(op); len(keys) != 1 || keys[0] != string(queueKey(top-n-1)) {
			t.Fatalf("after %d pops got %q", n, keys)
		}
	}
}
