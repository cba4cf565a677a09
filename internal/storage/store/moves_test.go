package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn"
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

func TestACommitReadsNoMoreAheadThanItCanMove(t *testing.T) {
	const values, size = 40, 1 << 20
	r := openReplica(t, newEnv(t, vfs.NewMem(), 1<<30), "s")
	var moves []wire.Op
	for i := range values {
		r.write(put(fmt.Sprint("a", i), make([]byte, size)))
		moves = append(moves, wire.Op{Code: wire.OpMove, Key: fmt.Append(nil, "a", i), Value: fmt.Append(nil, "b", i)})
	}
	r.chill()
	r.executeAll([]Call{callOf(commitAt(r.clock.Wall, 1<<40, moves...))}, func(call *Call, reply []byte) {
		if wire.Status(reply[0]) != wire.Invalid || call.fetch.size > 2*txn.MaxEffects+2*size {
			t.Errorf("the commit has fetched %d MiB, and got %q", call.fetch.size>>20, reply)
		}
	})
}
