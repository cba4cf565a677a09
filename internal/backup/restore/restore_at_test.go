package restore_test

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/teststore"
	"example.com/catena/internal/cli/launch"
)

func TestAnInterruptedRestoreKeepsItsBackupAndItsAim(t *testing.T) {
	testcluster.Long(t)
	store, old := teststore.Start(t), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	with := func(args ...string) []string {
		return slices.Concat(args, []string{"s3://backups/archive", "--s3-endpoint", store.Endpoint})
	}
	old.run("feed", "--keep", "1h")
	archiver := old.spawn(with("backup", "--follow")...)
	archiver.awaitNote(hasFullBackup)
	first, at := old.tick()
	old.awaitMetric("archive", at)
	last, _ := old.tick()
	archiver.stop()

	interrupt := func(s *site, args ...string) {
		var replays atomic.Bool
		store.Filter(func(w http.ResponseWriter, r *http.Request) bool {
			if !strings.Contains(r.URL.Path, "/changes/") {
				return false
			}
			replays.Store(true)
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		})
		defer store.Filter(nil)
		restore := s.spawn(with(args...)...)
		eventually(t, "the restore has begun", func() bool {
			return replays.Load() && slices.Contains(must(s.heads().Probe(t.Context())), "restoring")
		})
		restore.end(syscall.SIGKILL)
	}
	early, latest := newSite(t), newSite(t)
	interrupt(early, "restore", "--at", stamp(at))
	interrupt(latest, "restore")
	early.spawn(with("restore")...).endsWith("finish it with --at " + at.UTC().Format("2006-01-02T15:04:05.000Z"))

	archiver = old.spawn(with("backup", "--follow", "--full-every", "1ms", "--keep", "1ms")...)
	backups := func() int { return strings.Count(string(must(os.ReadFile(archiver.log))), hasFullBackup) }
	awaitPruning := func() {
		had := backups()
		eventually(t, "the archive has been pruned", func() bool { return backups() >= had+2 })
	}
	awaitPruning()
	early.spawn(with("restore", "--at", stamp(at))...).succeeds("restored the state")
	latest.spawn(with("restore")...).succeeds("restored the state")
	if early.ticks() != first || latest.ticks() != last {
		t.Errorf("the restores have %d ticks of %d, and %d of %d", early.ticks(), first, latest.ticks(), last)
	}
	awaitPruning()
	old.spawn(with("restore", "--check-only", "--at", stamp(at))...).endsWith("has no full backup from")
}

func TestOfTwoRestoresThatBeginAtOnceOneFinishes(t *testing.T) {
	testcluster.Parallel(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 24, AwaitRestore: true})
	var (
		both     sync.WaitGroup
		finished atomic.Int64
	)
	for _, dir := range []string{old.backup(), old.backup()} {
		both.Go(func() {
			if _, code := s.command("", io.Discard, "restore", dir); code == 0 {
				finished.Add(1)
			}
		})
	}
	if both.Wait(); finished.Load() != 1 {
		t.Errorf("%d restores have finished", finished.Load())
	}
}
