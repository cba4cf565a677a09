package folder

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAFolderThatHasJustJoinedDoesNotLookLikeOneOfAnOldRelease(t *testing.T) {
	fs := vfs.NewCrashableMem()
	f, _ := start(t, fs, true)
	must(t, f.Bind(cluster.Binding{Cluster: "c"}))
	f, _ = start(t, fs.CrashClone(vfs.CrashCloneCfg{}), true)
	if f.Facts().Removals.Version == 0 {
		t.Error("the folder has a cluster's ID and no version of the removals")
	}
	if next, changed := f.Facts().Removals.After(&cluster.Map{Version: 7}); !changed || next.Version != 7 {
		t.Errorf("the first map leaves %+v", next)
	}
}
