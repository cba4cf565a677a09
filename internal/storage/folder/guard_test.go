package folder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

func TestNothingIsMadeInAFolderThatIsGone(t *testing.T) {
	for how, emptied := range map[string]bool{"moved": false, "emptied": true} {
		t.Run(how, func(t *testing.T) {
			g, dir := NewGuard(), filepath.Join(t.TempDir(), "new", "node")
			f, err := Open(g, dir+"/", "db1")
			if err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			g.Hold(f)
			additions := map[string]func() error{
				"a database":   func() error { return durable.MakeDir(g, filepath.Join(f.ShardsDir(), "1", "db-1")) },
				"a checkpoint": func() error { return g.MkdirAll(filepath.Join(f.ShardsDir(), "2", "scratch"), 0o750) },
				"the reserve":  func() error { return g.MkdirAll(f.path("reserve"), 0o750) },
				"the identity": func() error { return f.StoreFacts(cluster.Facts{Racks: 3}) },
				"a trial": func() error {
					file, err := g.OpenReadWrite(f.path("trial"), vfs.WriteCategoryUnspecified)
					if err != nil {
						return err
					}
					return file.Close()
				},
			}
			if err := os.Rename(dir, dir+".gone"); err != nil {
				t.Fatal(err)
			}
			if emptied {
				if err := os.Mkdir(dir, 0o750); err != nil {
					t.Fatal(err)
				}
			}
			for what, add := range additions {
				if err := add(); err == nil || durable.Lost(err) {
					t.Errorf("making %s gave %v", what, err)
				}
			}
			if names, err := os.ReadDir(dir); len(names) > 0 || errors.Is(err, os.ErrNotExist) == emptied {
				t.Fatalf("in the folder's place are %v (%v)", names, err)
			}

			if err := errors.Join(os.RemoveAll(dir), os.Rename(dir+".gone", dir), os.Remove(f.ShardsDir())); err != nil {
				t.Fatal(err)
			}
			for what, add := range additions {
				if err := errors.Join(add(), add()); err != nil {
					t.Errorf("with the folder in its place, making %s gave %v", what, err)
				}
			}
			if g.MkdirAll(f.path("trial"), 0o750) == nil {
				t.Error("a file passed for a folder")
			}
		})
	}
}
