package replica

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAFolderWithAHighNumberIsNoShard(t *testing.T) {
	fs := vfs.NewMem()
	for _, name := range []string{"3", "007", "8", "20270108"} {
		if err := fs.MkdirAll("shards/"+name, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if found, err := (Real{FS: fs, Dir: "shards", Shards: 8}).findFolders(); err != nil || !slices.Equal(found, []cluster.ShardID{3}) {
		t.Fatal(found, err)
	}
}
