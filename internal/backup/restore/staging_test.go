package restore_test

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/teststore"
	"example.com/catena/internal/cli/launch"
)

// failMidRound takes the store down once half of the sections that were read have been read again, and reports whether it has.
func failMidRound(store *teststore.Store) (down func() bool, filesRead func() []string) {
	var mu sync.Mutex
	var files []string
	read, again := map[string]bool{}, 0
	down = func() bool {
		mu.Lock()
		defer mu.Unlock()
		return again > len(read)/2
	}
	store.Filter(func(w http.ResponseWriter, r *http.Request) bool {
		if down() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		mu.Lock()
		defer mu.Unlock()
		if section := r.URL.Path + r.Header.Get("Range"); read[section] {
			again++
		} else if strings.Contains(section, "/changes/") {
			if read[section] = true; !slices.Contains(files, r.URL.Path) {
				files = append(files, r.URL.Path)
			}
		}
		return false
	})
	return down, func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(slices.Values(files))
	}
}

func atLevel(level release.Level) func(*launch.Command) {
	return func(c *launch.Command) { c.Env = append(c.Env, fmt.Sprint("CATENA_FIRST_LEVEL=", level)) }
}

// stoppedMidRound returns a standby whose command was killed while it applied a round from these files. with adds the archive to a command.
func stoppedMidRound(t *testing.T, level release.Level, shards int) (s *site, _ *teststore.Store, with func(...string) []string, files []string) {
	store := teststore.Start(t)
	old := startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 6}, Prepare: atLevel(level)})
	s = startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Replicas: 2, Shards: shards, AwaitRestore: true}, Prepare: atLevel(level)})
	with = func(args ...string) []string {
		return slices.Concat(args, []string{"s3://backups/archive", "--s3-endpoint", store.Endpoint})
	}
	old.run("feed", "--keep", "1h")
	archiver := old.spawn(with("backup", "--follow")...)
	archiver.awaitNote(hasFullBackup)
	archiver.stop()
	standby := s.spawn(with("restore", "--follow")...)
	standby.awaitNote("follows the archive")
	standby.end(syscall.SIGKILL)

	archiver = old.spawn(with("backup", "--follow")...)
	stop := market(t, old)
	for n := range realms {
		realm, name := player(n)
		old.commit(catena.NewTxn(realm).Put(name+"save", bytes.Repeat([]byte{byte(n)}, wire.MaxValue>>(n%4*3))))
	}
	for range 4 {
		old.awaitMetric("archive", time.Now())
	}
	archiver.end(syscall.SIGKILL)
	stop()
	old.KillAll()

	down, filesRead := failMidRound(store)
	standby = s.spawn(with("restore", "--follow", "--parallel", "1")...)
	eventually(t, "the store is down", down)
	standby.end(syscall.SIGKILL)
	return s, store, with, filesRead()
}

// A standby of release 0.6.0 has no seals, so nothing would show that the archive has lost the round's entries, and has them again in another order.
// The standby has one shard, since one that has not begun the round has no count, and rightly reads the archive.
func TestAStandbyWithoutSealsEndsABegunRoundWithWhatItHasStaged(t *testing.T) {
	testcluster.Long(t)
	s, store, with, files := stoppedMidRound(t, release.Highest, 1)
	restore.Unseal(t, s.heads())
	// The round's last files may have records of the next one too.
	early := files[:len(files)/2]
	store.Filter(func(w http.ResponseWriter, r *http.Request) bool {
		gone := slices.Contains(early, r.URL.Path)
		if gone {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return gone
	})
	t.Logf("%d of the round's %d files are gone", len(early), len(files))
	s.spawn(with("restore", "--follow")...).awaitNote("follows the archive")
}

func TestAStandbyWhoseArchiveVanishesInARoundOpensAtTheTimeThatItNames(t *testing.T) {
	testcluster.Long(t)
	s, store, with, _ := stoppedMidRound(t, release.Highest, 6)
	s.KillAll()
	check(t, s.StartAll())
	check(t, s.WaitWhole(t.Context()))
	at := regexp.MustCompile(`as of (\S+)`).FindStringSubmatch(s.spawn("promote", "--without-archive", "--accept-loss").succeeds("as of"))[1]
	audit(t, s)
	s.run("verify")

	store.Filter(nil)
	same := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 6})
	same.spawn(with("restore", "--at", at)...).succeeds("restored the state")
	if s.sortedExport() != same.sortedExport() {
		t.Errorf("the standby differs from a restore to %s", at)
	}
}
