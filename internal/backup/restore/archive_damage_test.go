package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// endsWith waits for a command that is to fail.
func (p *process) endsWith(note string) {
	p.t.Helper()
	eventually(p.t, "the command ends", func() bool { return p.State() != nil })
	if notes := string(must(os.ReadFile(p.log))); p.State().Success() || !strings.Contains(notes, note) {
		p.t.Errorf("the command ended with %v and %q; want a failure with %q", p.State(), notes, note)
	}
}

func TestAnArchiveThatIsTakenAwayEndsItsCommand(t *testing.T) {
	testcluster.Parallel(t)
	_, dir, archiver := archived(t, 2)
	check(t, os.Rename(dir, dir+"-away"))
	archiver.Signal(syscall.SIGINT)
	archiver.endsWith(dir)
}

func TestAnArchiveThatLosesItsFullBackupTakesAnother(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 2)
	check(t, os.RemoveAll(filepath.Join(dir, "full")))
	eventually(t, "there is a new full backup", func() bool {
		return strings.Count(string(must(os.ReadFile(archiver.log))), hasFullBackup) == 2
	})
	old.run("restore", "--check-only", dir)

	archiver.Signal(syscall.SIGSTOP)
	check(t, os.RemoveAll(filepath.Join(dir, "full")))
	archiver.Signal(syscall.SIGINT)
	archiver.Signal(syscall.SIGCONT)
	archiver.endsWith("no finished full backup")
}

func TestAnArchiveThatCannotBeRestoredSaysSoAndHeals(t *testing.T) {
	testcluster.Long(t)
	old, dir, archiver := archived(t, 1)
	removeLast := func(pattern string) {
		files := must(filepath.Glob(filepath.Join(dir, pattern)))
		check(t, os.Remove(files[len(files)-1]))
	}
	for _, c := range []struct {
		says string
		harm func()
	}{
		{"is missing, or cut short", func() { removeLast("changes/*/*.zst") }},
		{"is missing, or cut short", func() { removeLast("full/*/*.zst") }},
		{"", func() {
			manifests := must(filepath.Glob(filepath.Join(dir, "full", "*", "manifest.json")))
			for _, manifest := range manifests {
				check(t, os.Rename(manifest, filepath.Join(filepath.Dir(manifest), "unfinished")))
			}
		}},
		{"lacks 1 large values", func() { restore.OmitValue(t, dir, "realm", "save") }},
		{"is lost or damaged", func() { check(t, os.RemoveAll(filepath.Join(dir, "index"))) }},
	} {
		old.tick()
		archiver.stop()
		c.harm()
		old.refuses("", "restore", "--check-only", dir)
		archiver = old.archiveTo(dir)
		archiver.awaitNote(c.says)
		old.run("restore", "--check-only", dir)
	}
}

func TestDamageThatKeepsAFilesSizeShowsInAMetricAndHeals(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	for _, pattern := range []string{"changes/*/*.zst", "full/*/*.zst"} {
		_, at := old.tick()
		archiver.stop()
		files := must(filepath.Glob(filepath.Join(dir, pattern)))
		content := must(os.ReadFile(files[len(files)-1]))
		content[len(content)/2]++
		check(t, os.WriteFile(files[len(files)-1], content, 0o600))
		old.refuses("is damaged", "restore", "--check-only", dir)
		archiver = old.archiveTo(dir)
		archiver.awaitNote("is damaged")
		old.awaitMetric("archive_damage", at)
		old.run("restore", "--check-only", dir)
	}
}

func TestAStandbyDoesNotFollowAnotherArchiveInTheSamePlace(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 2)
	archiver.stop()
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, AwaitRestore: true})
	standby := s.follow(dir)
	standby.Signal(syscall.SIGSTOP)
	entries := func() int { return len(must(filepath.Glob(filepath.Join(dir, "index", "*", "*")))) }
	had := entries()

	// Only the new archive's full backup has this write.
	old.tick()
	check(t, os.RemoveAll(dir))
	old.spawn("backup", "--follow", dir)
	eventually(t, "the new archive is longer", func() bool { return entries() > had+1 })
	standby.Signal(syscall.SIGCONT)
	standby.endsWith("is no longer the archive")
}

func TestADamagedManifestSpoilsOnlyItsOwnFullBackup(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 2)
	archiver.stop()
	archiver = old.archiveTo(dir, "--full-every", "1s")
	ticks, _ := old.tick()
	archiver.stop()
	manifests := must(filepath.Glob(filepath.Join(dir, "full", "*", "manifest.json")))
	check(t, os.Truncate(manifests[len(manifests)-1], 10))

	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	if s.spawn("restore", dir).succeeds("is damaged"); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

func TestADamagedEntrySpoilsNoEarlierTimeAndTheArchiveGoesOn(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 2)
	ticks, at := old.tick()
	old.awaitMetric("archive", at)
	archiver.stop()
	entries := must(filepath.Glob(filepath.Join(dir, "index", "*", "*")))
	check(t, os.Truncate(entries[len(entries)-1], 5))
	old.refuses("is damaged; no time up to", "restore", "--check-only", dir)
	old.run("restore", "--check-only", dir, "--at", stamp(at))

	archiver = old.archiveTo(dir)
	archiver.stop()
	old.run("restore", "--check-only", dir)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	if s.run("restore", dir, "--at", stamp(at)); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

func TestAStandbyCanBeOpenedWithoutChangesThatAreLost(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, AwaitRestore: true})
	s.refuses("is not a standby", "promote", "--without-archive")
	s.refuses("needs either", "promote")
	standby := s.follow(dir)
	standby.end(syscall.SIGKILL)
	kept, at := old.tick()
	old.awaitMetric("archive", at)
	old.tick()
	archiver.stop()
	files := must(filepath.Glob(filepath.Join(dir, "changes", "*", "*")))
	check(t, os.Remove(files[len(files)-1]))
	old.run("freeze")
	for _, flags := range [][]string{nil, {"--accept-loss"}} {
		s.refuses("add --accept-loss --stop-short to open this one as of", append([]string{"promote", dir}, flags...)...)
	}
	s.refuses("add --accept-loss", "promote", dir, "--stop-short")
	// A promotion that cannot finish has closed nothing.
	old.run("thaw")
	old.tick()
	old.run("freeze")
	if s.run("promote", dir, "--accept-loss", "--stop-short"); s.ticks() != kept {
		t.Errorf("the standby has %d ticks; want %d", s.ticks(), kept)
	}
	old.demandCeded(t)
}
