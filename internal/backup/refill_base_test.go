package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup"
	"example.com/catena/internal/cli/launch"
)

func TestAStandbyThatHasOutlivedItsBackupFillsALostShard(t *testing.T) {
	t.Parallel()
	old, dir, archiver := archived(t, 1)
	s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.follow(dir)
	archiver.stop()
	archiver = old.spawn("backup", "--follow", dir, "--full-every", "2s")
	manifests := func() []string { return must(filepath.Glob(filepath.Join(dir, "full", "*", "manifest.json"))) }
	for n := range 3 {
		eventually(t, "there is another full backup", func() bool { return len(manifests()) > n })
		for p := range 16 {
			old.commit(catena.NewTxn(fmt.Sprint("p", p)).Add("gold", 1))
		}
	}
	old.run("freeze")
	archiver.stop()
	s.run("promote", dir)
	check(t, os.RemoveAll(filepath.Dir(manifests()[0])))
	s.loseShard(0)

	begun := backup.InterruptRefill(t, s.heads(), dir)
	if !slices.Contains(manifests()[1:], begun) {
		t.Fatalf("it has taken %s of %v", begun, manifests())
	}
	check(t, os.Rename(begun, begun+".away"))
	s.refuses("has no manifest.json", "promote", dir)
	check(t, os.Rename(begun+".away", begun))
	s.run("promote", dir)
	for p := range 16 {
		if gold := s.gold(fmt.Sprint("p", p)); gold != 3 {
			t.Errorf("p%d has %d gold of 3", p, gold)
		}
	}
}
