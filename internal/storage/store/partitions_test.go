package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/storage/store/record"
)

func TestPartitionsAreFoundInEntriesAndOnDisk(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	for i, partition := range []string{"a", "b", "ab"} {
		request := commitAt(r.clock.Wall, uint64(i+1), add("gold", 1), add("silver", 1))
		request.Partition = []byte(partition)
		r.outcome(request)
		if got := record.PartitionsIn(r.log[len(r.log)-1].Payload); len(got) != 1 || string(got[0]) != partition {
			t.Errorf("a commit in %q has the partitions %q", partition, got)
		}
	}
	r.flush()
	for limit, want := range map[int]string{2: "[a b]", 9: "[a b ab]"} {
		if got := fmt.Sprintf("%s", r.SomePartitions(limit)); got != want {
			t.Errorf("up to %d partitions are %s, want %s", limit, got, want)
		}
	}
}
