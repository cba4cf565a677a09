package restore_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// followKnownTo is follow, and returns once the old cluster knows of the standby. The command's first word may fail, if it says so.
func (s *site) followKnownTo(old *site, dir string) *process {
	s.t.Helper()
	standby := s.follow(dir)
	mayLack := strings.Contains(string(must(os.ReadFile(standby.log))), "may not know of this standby")
	eventually(s.t, "the old cluster knows of the standby", func() bool {
		status, err := old.Status(s.t.Context())
		if err != nil || !status.Current {
			return false
		} else if len(status.Standbys) == 0 && !mayLack {
			s.t.Fatal("the standby follows, and the old cluster has not heard of it")
		}
		return len(status.Standbys) > 0
	})
	return standby
}

// restartToWait returns once the cluster is back, and waits for its archiver.
func (s *site) restartToWait(t *testing.T) {
	t.Helper()
	s.boot(t)
	eventually(t, "the cluster waits for its archiver", func() bool {
		status, err := s.Status(t.Context())
		return err == nil && strings.Contains(status.Problem, "may have been promoted meanwhile: start")
	})
	if _, code := s.commandWithin("200ms", io.Discard, "put", "p", "k", "v"); code == 0 {
		t.Fatal("the cluster serves before it knows whether it was replaced")
	}
}

func TestARestartedClusterServesOnceItKnowsThatItWasNotReplaced(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	newSite(t).followKnownTo(old, dir).end(syscall.SIGKILL)
	old.KillAll()
	old.restart(t)
	old.tick()

	archiver.end(syscall.SIGKILL)
	old.KillAll()
	old.restartToWait(t)
	old.run("thaw", "--without-archiver")
	old.tick()
	// No standby has spoken since, so this is a plain archive.
	old.KillAll()
	old.restart(t)
	old.tick()
}

func TestAReleasedArchiveIsNotWaitedFor(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	newSite(t).followKnownTo(old, dir).end(syscall.SIGTERM)
	archiver.stop()
	archives := must(old.Status(t.Context())).Standbys
	if out := old.run("feed"); len(archives) != 1 || !strings.Contains(out, "has a standby") {
		t.Fatalf("the service knows of standbys for %v, and the feed says %q", archives, out)
	}
	old.run("feed", "--release", archives[0])
	if left := must(old.Status(t.Context())).Standbys; len(left) > 0 {
		t.Errorf("it would still wait for %v", left)
	}
}

func TestAPromotionClosesAClusterOfWhichItReachesOnlyTheService(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	s := newSite(t)
	s.followKnownTo(old, dir)
	archiver.end(syscall.SIGKILL)
	old.KillAll()
	old.restartToWait(t)
	eventually(t, "the standby is promoted", func() bool {
		notes := new(strings.Builder)
		_, code := s.commandWithin("2s", notes, "promote", dir, "--accept-loss")
		return code == 0 && strings.Contains(notes.String(), "has ceded its place")
	})
	old.run("wait")
	old.demandCeded(t)
	old.run("thaw", "--take-back")
	if left := must(old.Status(t.Context())).Standbys; len(left) > 0 {
		t.Errorf("it would still wait for the closed archive %v", left)
	}
}

// freezeWithoutService returns once all shards are frozen, which the command must not call a success.
func (s *site) freezeWithoutService() {
	s.t.Helper()
	eventually(s.t, "the shards are frozen", func() bool {
		notes, code := s.impatiently("freeze")
		if code == 0 {
			s.t.Fatal("a freeze succeeds without the service")
		}
		return strings.Contains(notes, "the shards are frozen, but the membership service has not stored that")
	})
}

func TestNoFreezeOrCessionIsReportedThatTheServiceLacks(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	s.run("wait")
	if s.run("freeze"); !must(s.Status(t.Context())).Shards[0].LastFrozen {
		t.Error("the freeze has returned before the service has it")
	}
	s.run("thaw")
	for _, member := range s.Members() {
		member.Kill()
	}
	s.freezeWithoutService()
	heads := s.heads()
	heads.Patience = time.Millisecond
	if _, err := heads.Cede(t.Context(), cluster.NewPromotion("heir")); err == nil {
		t.Error("a cession succeeds without the service")
	}
}

func TestTheArchiverOpensAShardThatHasNoRange(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	old, dir := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2}), filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "1h")
	old.run("reshard", "1")
	old.archiveTo(dir)
	newSite(t).followKnownTo(old, dir).end(syscall.SIGKILL)
	emptied := must(old.Chain(t.Context(), 1))[0]
	emptied.Kill()
	check(t, emptied.Start())
	check(t, old.WaitUp(t.Context()))
	// The writes keep the archive moving, so that nothing else makes its command ask for the status.
	eventually(t, "the emptied shard opens", func() bool {
		old.commit(catena.NewTxn("clock").Add("ticks", 1))
		status, err := old.Status(t.Context())
		return err == nil && status.Current && status.Ready
	})
}
