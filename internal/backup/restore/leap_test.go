package restore_test

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func withSettableClocks(t *testing.T) (old *site, setClocks func(ahead time.Duration)) {
	old = startWith(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), Settings: launch.Settings{Nodes: 2, Replicas: 1, Shards: 4}, MemberFlags: testcluster.PatientService,
		Prepare: func(c *launch.Command) {
			check(t, (&fault.Switches{Self: c.Address}).Write(c.Dir+".faults"))
			c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
		},
	})
	return old, func(ahead time.Duration) {
		for _, m := range old.Members() {
			check(t, (&fault.Switches{Self: m.Address, ClockError: ahead}).Write(m.Dir+".faults"))
			check(t, syscall.Kill(m.PID(), fault.Signal))
		}
	}
}

// awaitStillTime ticks until two ticks have one time.
func (s *site) awaitStillTime() (ticks int64) {
	var last time.Time
	eventually(s.t, "the shard's time stands still", func() bool {
		before := last
		ticks, last = s.tick()
		return last.Equal(before)
	})
	return ticks
}

func TestAnArchiveGoesOnAfterTheClocksWereAhead(t *testing.T) {
	testcluster.Parallel(t)
	old, setClocks := withSettableClocks(t)
	dir := filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "4h")
	archiver := old.archiveTo(dir, "--keep", "1h")
	setClocks(2 * time.Hour)
	archiver.awaitNote("the cluster's time has leapt")
	setClocks(0)
	ticks := old.awaitStillTime()
	archiver.stop()

	s := newSite(t)
	s.refuses("the cluster's time leapt", "restore", dir, "--at", stamp(time.Now()))
	if s.run("restore", dir); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}

func TestALeapThatTheArchiverDidNotSeeIsRefusedToo(t *testing.T) {
	testcluster.Parallel(t)
	old, setClocks := withSettableClocks(t)
	dir := filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "4h")
	archiver := old.archiveTo(dir)
	_, sound := old.tick()
	// The heads hear of the archive's time, and log it with their own.
	old.awaitMetric("archive", sound)
	old.awaitMetric("archive", time.Now().Add(time.Second))
	archiver.stop()
	setClocks(2 * time.Hour)
	eventually(t, "the time leaps", func() bool { _, at := old.tick(); return time.Until(at) > time.Hour })
	within := time.Now()
	setClocks(0)
	restore.AwaitLeap(t, old.heads(), "clock")
	archiver = old.spawn("backup", "--follow", dir)
	archiver.awaitNote("the cluster's time has leapt")
	archiver.stop()

	old.refuses("the cluster's time leapt", "restore", dir, "--check-only", "--at", stamp(within))
	old.run("restore", dir, "--check-only", "--at", stamp(sound))
	old.run("restore", dir, "--check-only")
}
