package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestAFileIsListedFromItsReportUntilItIsDeleted(t *testing.T) {
	a, file := &asideFiles{dir: t.TempDir()}, cluster.AsideFile{Shard: 2, Epoch: 5, Run: 7}
	path := filepath.Join(a.dir, file.Name())
	a.look()
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	a.note(file.Run, cluster.Report{Shard: file.Shard, Epoch: file.Epoch, SetAside: true})
	a.note(file.Run, cluster.Report{Shard: 3, Epoch: file.Epoch})
	for _, when := range []string{"before", "after"} {
		if got := a.list(); !slices.Equal(got, []cluster.AsideFile{file}) {
			t.Errorf("%s the next look the node lists %v", when, got)
		}
		a.look()
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if a.look(); len(a.list()) > 0 {
		t.Errorf("a deleted file is listed: %v", a.list())
	}
}
