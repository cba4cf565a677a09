package restore_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/teststore"
	"example.com/catena/internal/cli/launch"
)

func (p *process) awaitNote(note string) {
	p.t.Helper()
	eventually(p.t, "the command says "+note, func() bool {
		notes := string(must(os.ReadFile(p.log)))
		if p.State() != nil && !strings.Contains(notes, note) {
			p.t.Fatalf("the command has ended: %s", notes)
		}
		return strings.Contains(notes, note)
	})
}

const hasFullBackup = "the archive has a full backup"

// archiveTo returns the command once it has made a full backup.
func (s *site) archiveTo(dir string, flags ...string) *process {
	s.t.Helper()
	archiver := s.spawn(append([]string{"backup", "--follow", dir}, flags...)...)
	archiver.awaitNote(hasFullBackup)
	return archiver
}

// follow makes the cluster a standby, and returns the command once it has loaded the full backup.
func (s *site) follow(dir string) *process {
	s.t.Helper()
	standby := s.spawn("restore", "--follow", dir)
	standby.awaitNote("follows the archive")
	return standby
}

// archived returns a cluster of one node, whose archive has a full backup.
func archived(t *testing.T, shards int) (s *site, dir string, archiver *process) {
	s, dir = start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: shards}), filepath.Join(t.TempDir(), "archive")
	s.run("feed", "--keep", "1h")
	return s, dir, s.archiveTo(dir)
}

// awaitMetric waits until some node's gauge has passed a time.
func (s *site) awaitMetric(name string, past time.Time) {
	s.t.Helper()
	eventually(s.t, name+" has passed the time", func() bool { return s.hasGaugePast(name+"_timestamp_seconds", past) })
}

func (s *site) hasGaugePast(series string, past time.Time) bool {
	for _, node := range s.Nodes() {
		resp, err := http.Get("http://" + node.Address + "/metrics")
		if err != nil {
			continue
		}
		page, _ := io.ReadAll(resp.Body)
		_ = resp.Body.Close()
		var seconds float64
		if _, rest, has := strings.Cut(string(page), "\ncatena_"+series+" "); has {
			must(fmt.Sscan(rest, &seconds))
		}
		if seconds*1000 > float64(past.UnixMilli()+1) {
			return true
		}
	}
	return false
}

// stop ends an archive's command as an operator would.
func (p *process) stop() {
	p.t.Helper()
	p.Signal(syscall.SIGINT)
	p.succeeds("archived all up to")
}

// tick counts up in a partition of its own, and returns the count with its time in the feed.
func (s *site) tick() (count int64, at time.Time) {
	s.t.Helper()
	count = s.commit(catena.NewTxn("clock").Add("ticks", 1)).Counters[0]
	lines := strings.Split(strings.TrimSpace(s.run("changes", "clock")), "\n")
	_, rest, _ := strings.Cut(lines[len(lines)-1], `"time":"`)
	text, _, _ := strings.Cut(rest, `"`)
	return count, must(time.Parse(time.RFC3339Nano, text))
}

func (s *site) ticks() int64 { return must(s.client.Get(s.t.Context(), "clock", "ticks")).Counter }

func stamp(at time.Time) string { return at.Format(time.RFC3339Nano) }

func TestAnArchiveGivesAWholeStateAtAnyTimeThroughFailures(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	store, old := teststore.Start(t), start(t, launch.Settings{Nodes: 4, Shards: 6})
	old.run("feed", "--keep", "1h")
	target := []string{"s3://backups/archive", "--s3-endpoint", store.Endpoint}
	follow := slices.Concat([]string{"backup", "--follow"}, target)
	stopMarket, stopBazaar := market(t, old), bazaar(t, old)
	archiver := old.spawn(follow...)
	archiver.awaitNote(hasFullBackup)

	_, open := gate(store, http.MethodPut, 1)
	open()
	old.Nodes()[0].Kill()
	first, firstAt := old.tick()
	old.awaitMetric("archive", firstAt)
	archiver.end(syscall.SIGKILL)
	store.Filter(nil)
	second, secondAt := old.tick()
	archiver = old.spawn(follow...)
	old.awaitMetric("archive", secondAt)
	stopMarket()
	stopBazaar()

	// The move makes a record that no entry of a log could hold.
	move := catena.NewTxn("large")
	for i := range 3 {
		old.commit(catena.NewTxn("large").Put(fmt.Sprint(i), make([]byte, wire.MaxValue-i)))
		move.Move(fmt.Sprint(i), fmt.Sprint("moved", i))
	}
	old.commit(move)
	_, _ = old.client.Commit(t.Context(), catena.NewTxn("p").WithID(catena.NamedID("refused")).Spend("gold", 1))
	_, _ = old.client.Resolve(t.Context(), "p", catena.NamedID("cancelled"))
	var want []string
	eventually(t, "all commits are settled", func() bool {
		want = old.records()
		return !slices.ContainsFunc(want, func(row string) bool { return row[0] > 3 })
	})
	archiver.stop()
	old.KillAll()

	for i, c := range []struct {
		at    time.Time
		ticks int64
	}{{firstAt.Add(-time.Millisecond), first - 1}, {secondAt, second}, {}} {
		s := start(t, launch.Settings{Nodes: 2, Replicas: 2, Shards: []int{1, 11, 6}[i], AwaitRestore: true})
		restore := append([]string{"restore"}, target...)
		if c.at.IsZero() {
			s.spawn(append(restore, "--check-only")...).succeeds("checked the state")
			s.spawn(restore...).succeeds("restored the state")
			s.restoresTo(want)
			continue
		}
		s.spawn(append(restore, "--at", stamp(c.at))...).succeeds("restored the state")
		if audit(t, s); s.ticks() != c.ticks {
			t.Errorf("at %v there are %d ticks; want %d", c.at, s.ticks(), c.ticks)
		}
		var bazaars strings.Builder
		for line := range strings.Lines(s.run("export", "-")) {
			if strings.Contains(line, `"bazaar`) || strings.Contains(line, `"tolls"`) {
				bazaars.WriteString(line)
			}
		}
		checkExport(t, bazaars.String(), true)
		s.run("verify")
		s.KillAll()
	}
}

func TestAStandbyKeepsUpThroughFailuresUntilItIsPromoted(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	old, s := start(t, launch.Settings{Nodes: 3, Shards: 4}), start(t, launch.Settings{Nodes: 3, Shards: 3, AwaitRestore: true})
	dir := filepath.Join(t.TempDir(), "archive")
	old.refuses("needs the change feed", "backup", "--follow", dir)
	old.refuses("cannot be negative", "backup", "--follow", dir, "--full-every=-1h")
	old.run("feed", "--keep", "1h")
	stop := market(t, old)
	archiver := old.archiveTo(dir, "--full-every", "2s", "--keep", "2s")
	s.refuses("is not a standby", "promote", dir)
	s.refuses("is the archive of cluster", "backup", "--follow", dir)
	s.refuses("is not empty", "backup", dir)

	// Pruning must not take the standby's backup before that is loaded.
	archiver.stop()
	standby := s.follow(dir)
	loaded := must(filepath.Glob(filepath.Join(dir, "full", "*")))
	archiver = old.spawn("backup", "--follow", dir, "--full-every", "2s", "--keep", "2s")
	s.Nodes()[0].Kill()
	s.awaitMetric("standby", time.Now())
	standby.end(syscall.SIGKILL)
	eventually(t, "the standby's backup is pruned", func() bool {
		return !slices.ContainsFunc(loaded, func(base string) bool { _, err := os.Stat(base); return err == nil })
	})
	standby = s.spawn("restore", "--follow", dir)
	s.KillAll()
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))
	standby.end(syscall.SIGKILL)
	standby = s.spawn("restore", "--follow", dir)
	s.awaitMetric("standby", time.Now())
	if _, err := s.client.Get(t.Context(), "clock", "ticks"); !turnedAway(err, catena.ReasonNotRestored) {
		t.Errorf("a read of a standby gave %v", err)
	}
	s.refuses("`catena promote` opens it", "restore", dir)
	s.refuses("still being written", "promote", dir)

	// The whole cluster is lost in the middle of its trades.
	ticks, at := old.tick()
	old.awaitMetric("archive", at)
	archiver.end(syscall.SIGKILL)
	stop()
	old.KillAll()
	s.run("promote", dir, "--accept-loss")
	standby.succeeds("is being promoted")
	if audit(t, s); s.ticks() != ticks {
		t.Errorf("the promoted cluster has %d ticks of %d", s.ticks(), ticks)
	}
	s.commit(catena.NewTxn("clock").Add("ticks", 1))
	s.run("verify")
	if s.spawn("promote", dir, "--accept-loss").succeeds("is open already"); s.ticks() != ticks+1 {
		t.Error("a second promotion has undone a write")
	}
}

func TestAnArchiveWithAGapRefusesOnlyTheTimesInIt(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2}), filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "1h")
	_, tooEarly := old.tick()
	archiver := old.archiveTo(dir)
	before, beforeAt := old.tick()
	archiver.stop()
	standby := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, AwaitRestore: true})
	follower := standby.follow(dir)

	_, inGap := old.tick()
	old.refuses("would get a gap", "feed", "--off")
	old.run("feed", "--off", "--release", restore.IDOfArchive(t, dir))
	old.refuses("needs the change feed", "backup", "--follow", dir)
	old.run("feed", "--keep", "1h")
	archiver = old.archiveTo(dir)
	last, _ := old.tick()
	archiver.awaitNote("has a gap")
	archiver.stop()

	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	s.refuses("has no full backup from", "restore", dir, "--at", stamp(tooEarly.Add(-time.Millisecond)))
	s.refuses("has a gap from", "restore", dir, "--at", stamp(inGap))
	s.refuses("reaches only to", "restore", dir, "--at", stamp(time.Now().Add(time.Hour)))
	s.refuses("is not an archive", "restore", old.backup(), "--at", stamp(beforeAt))
	s.run("restore", "--check-only", dir, "--at", stamp(beforeAt))
	follower.awaitNote("which a standby cannot cross")
	old.run("freeze")
	standby.refuses("the archive has a gap", "promote", dir)
	old.KillAll()
	standby.spawn("promote", dir, "--accept-loss").succeeds("goes on after a gap")
	if s.run("restore", dir); s.ticks() != last || standby.ticks() != before {
		t.Errorf("the restore has %d ticks of %d, and the standby %d of %d", s.ticks(), last, standby.ticks(), before)
	}

	files := must(filepath.Glob(filepath.Join(dir, "changes", "*", "*")))
	check(t, os.WriteFile(files[len(files)-1], make([]byte, 1<<10), 0o600))
	s.refuses("is damaged", "restore", "--check-only", dir)
}
