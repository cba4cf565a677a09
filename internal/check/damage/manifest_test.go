package damage

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// Pebble takes the bad record for the end of its manifest, and so opens the database as it was a flush earlier.
func TestADamagedManifestDoesNotRollTheLastCopyBack(t *testing.T) {
	testcluster.Parallel(t)
	r := newRig(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}})
	last, others := r.Nodes()[2], r.Nodes()[:2]
	r.pay(100)
	r.must(r.compare(0))
	r.pay(900)
	r.must(r.compare(0))
	// The harm is for this flush's record. The log would make up for that of a later one, which a slow trim can see.
	manifest := slices.Max(r.glob(last.Dir, "shards", "0", "db-*", "MANIFEST-*"))
	info, err := os.Stat(manifest)
	r.must(err)
	r.trimLogs(last)

	r.KillAll()
	for _, node := range others {
		r.must(os.RemoveAll(node.Dir))
	}
	r.must(flipBit(manifest, info.Size()-5))
	tables := r.glob(last.Dir, "shards", "0", "db-*", "*.sst")
	r.must(r.StartAll())

	r.await(func(s *admin.Status) error {
		if !s.Current || !s.Shards[1].Whole || !s.Shards[0].Whole && !needsAnOperator(s, s.Shards[0]) {
			return errors.New("the recovery is under way")
		}
		return nil
	})
	r.connect()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if gold, err := r.client.Get(ctx, r.realm, "gold"); !errors.Is(err, catena.ErrRetryable) {
		t.Errorf("the shard must wait, but gold is %+v (%v)", gold, err)
	}
	if left := r.glob(last.Dir, "shards", "0", "db-*", "*.sst"); !slices.Equal(left, tables) {
		t.Errorf("of the tables %q, only %q are left", tables, left)
	}
}
