package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/admin/partitions"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
)

func TestPartitionsAreWeighed(t *testing.T) {
	t.Parallel()
	r := openReplica(t, newEnv(t, vfs.NewMem(), 256<<20), "shard")
	commits, want := uint64(0), map[string]int64{}
	fill := func(partition string, keys, size int) {
		want[partition] = int64(keys * (8 + size))
		for first, step := 0, min(wire.MaxOps, 1<<20/size); first < keys; first += step {
			var ops []wire.Op
			for n := first; n < min(first+step, keys); n++ {
				ops = append(ops, wire.Op{Code: wire.OpPut, Key: fmt.Appendf(nil, "%08d", n), Value: make([]byte, size)})
			}
			commits++
			request := commitAt(r.clock.Wall, commits, ops...)
			request.Partition = []byte(partition)
			r.outcome(request)
		}
	}
	weigh := func(most int, named ...[]byte) map[string]partitions.Size {
		r.flush()
		sizes, err := r.Weigh(t.Context(), named, most)
		if err != nil {
			t.Fatal(err)
		}
		byName := map[string]partitions.Size{}
		for _, s := range sizes {
			byName[string(s.Partition)] = s
		}
		return byName
	}
	exact := func(got map[string]partitions.Size, names ...string) {
		t.Helper()
		for _, name := range names {
			if s, listed := got[name]; !listed || s.Estimated || s.Bytes != want[name] {
				t.Errorf("%s is %+v, want exactly %d bytes", name, s, want[name])
			}
		}
	}

	fill("few saves", 3, 50_000)
	fill("tiny", 1, 1)
	fill("small", 10, 100)
	if got := weigh(2, []byte("none")); len(got) != 3 {
		t.Errorf("want the two largest and the named one, got %v", got)
	} else {
		exact(got, "few saves", "small", "none")
	}

	// These have more rows than are counted, and the overwritten saves must not count.
	fill("a", 2*engine.WalkRows, 100)
	for range 2 {
		fill("many saves", 2*engine.PartitionRows, 5000)
		r.flush()
	}
	for n := range 500 {
		fill(fmt.Sprint("player", n), 20, 100)
	}
	got := weigh(2, []byte("player7"), []byte("few saves"))
	exact(got, "player7", "few saves")
	for _, name := range []string{"a", "many saves"} {
		if s := got[name]; len(got) != 4 || !s.Estimated || math.Abs(float64(s.Bytes)/float64(want[name])-1) > 0.25 {
			t.Errorf("%s is %+v, want about %d bytes, in %v", name, s, want[name], got)
		}
	}
}
