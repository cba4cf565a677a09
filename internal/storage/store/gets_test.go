package store

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
)

func TestTheLargestOutcomeReplaysFromTheDisk(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), engine.MinMemory), "s")
	ops := slices.Repeat([]wire.Op{{Code: wire.OpSetCounter, Key: []byte("n"), N: math.MinInt64}}, wire.MaxOps-2)
	ops = append(ops, put("k", make([]byte, wire.MaxGot-4)), wire.Op{Code: wire.OpGet, Key: []byte("k")})
	for _, name := range [][]byte{nil, bytes.Repeat([]byte("i"), wire.MaxID)} {
		request := commitAt(r.clock.Wall, 1, ops...)
		request.Partition, request.Name = bytes.Repeat([]byte("p"), wire.MaxPartition), name
		want := r.call(request)
		if wire.Status(want[0]) != wire.Applied {
			t.Fatalf("got %q", want)
		}
		want[0] |= wire.ReplayBit
		if r.chill(); !bytes.Equal(r.call(request), want) {
			t.Errorf("the replay of %q differs", name)
		}
	}
}
