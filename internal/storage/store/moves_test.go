package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/wire"
)

func TestACommitReservesAllThatItCopiesOutOfTheTables(t *testing.T) {
	const values, size = 8, 256 << 10
	r := openReplica(t, newEnv(t, vfs.NewMem(), 1<<30), "s")
	var ops []wire.Op
	for i := range values {
		key := fmt.Append(nil, "a", i)
		r.write(put(string(key), make([]byte, size)))
		ops = append(ops, wire.Op{Code: wire.OpValueIs, Key: key, Value: make([]byte, size)})
	}
	r.DropUncommitted()
	var reserved int
	r.executeAll([]Call{callOf(commitAt(r.clock.Wall, 1<<40, append(ops, put("done", nil))...))}, func(call *Call, _ []byte) { reserved = call.Lease().Held() })
	if reserved < values*size {
		t.Errorf("it has reserved %d KiB", reserved>>10)
	}
}
