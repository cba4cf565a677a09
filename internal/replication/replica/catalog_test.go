package replica

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/badinode"
)

// listingLog has no use but its list, since an intact catalog asks no more.
type listingLog struct {
	Log
	shards []cluster.ShardID
}

func (l listingLog) Shards() []cluster.ShardID { return l.shards }

func TestACatalogWithABadInodeGoesOnListingDatabases(t *testing.T) {
	dir := t.TempDir()
	open := func(fsys vfs.FS, shards ...cluster.ShardID) *catalog {
		c, err := openCatalog(fsys, dir, listingLog{shards: shards})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	open(vfs.Default)
	bad := badinode.Of(t, filepath.Join(dir, catalogFile))
	if err := open(bad).set(7, true); err != nil {
		t.Fatal(err)
	}
	for i, fsys := range []vfs.FS{bad, vfs.Default, vfs.Default} {
		if !open(fsys, 7).has(7) {
			t.Errorf("start %d has forgotten the database", i)
		}
	}
}
