package backup_test

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func openArchive(t *testing.T, dir string) *backup.Archive {
	return must(backup.OpenArchive(t.Context(), backup.Options{Target: target.Folder(dir), Progress: io.Discard}))
}

func TestAnArchiveLeavesTheLastReleasesFormatAtLevel2(t *testing.T) {
	t.Parallel()
	alone, dir := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, filepath.Join(t.TempDir(), "archive")
	old := startWith(t, testcluster.Options{Settings: alone, Prepare: atLevel(release.Level1)})
	old.run("feed", "--keep", "1h")
	archiver := old.archiveTo(dir)
	if old.tick(); openArchive(t, dir).Format != 1 {
		t.Error("release 0.6.0 cannot read an archive of level 1")
	}
	old.run("upgrade")
	ticks, _ := old.tick()
	if archiver.stop(); openArchive(t, dir).Format == 1 {
		t.Error("release 0.6.0 would take an archive of level 2")
	}
	s := start(t, alone)
	if s.run("restore", dir); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

func TestTheLastReleasesArchiverGetsNoIDsOfLevel2(t *testing.T) {
	t.Parallel()
	s, dir, archiver := archived(t, 1)
	archiver.stop()
	gather := func() error {
		return s.heads().GatherAsLastRelease(t.Context(), openArchive(t, dir), s.Nodes()[0].Address)
	}
	s.commit(catena.NewTxn("realm").WithID(catena.NamedID("payment")).Add("gold", 100))
	check(t, gather())
	s.run("forget-ids", "realm", "--all")
	eventually(t, "the job is refused", func() bool { return strings.Contains(fmt.Sprint(gather()), "upgrade the command") })
}
