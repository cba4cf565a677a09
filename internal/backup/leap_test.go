package backup_test

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAnArchiveGoesOnAfterTheClocksWereAhead(t *testing.T) {
	t.Parallel()
	old := startWith(t, testcluster.Options{
		Binary: testcluster.Binary(t, "faults"), Settings: launch.Settings{Nodes: 2, Replicas: 1, Shards: 4}, MemberFlags: testcluster.PatientService,
		Prepare: func(c *launch.Command) {
			check(t, (&fault.Switches{Self: c.Address}).Write(c.Dir+".faults"))
			c.Env = append(c.Env, fault.Variable+"="+c.Dir+".faults")
		},
	})
	setClocks := func(ahead time.Duration) {
		for _, m := range old.Members() {
			check(t, (&fault.Switches{Self: m.Address, ClockError: ahead}).Write(m.Dir+".faults"))
			check(t, syscall.Kill(m.PID(), fault.Signal))
		}
	}
	dir := filepath.Join(t.TempDir(), "archive")
	old.run("feed", "--keep", "4h")
	archiver := old.archiveTo(dir, "--keep", "1h")
	setClocks(2 * time.Hour)
	archiver.awaitNote("the cluster's time has leapt")
	setClocks(0)
	var (
		ticks int64
		last  time.Time
	)
	eventually(t, "the shard's time stands still", func() bool {
		before := last
		ticks, last = old.tick()
		return last.Equal(before)
	})
	archiver.stop()

	s := newSite(t)
	s.refuses("the cluster's time leapt", "restore", dir, "--at", stamp(time.Now()))
	if s.run("restore", dir); s.ticks() != ticks {
		t.Errorf("the restore has %d ticks of %d", s.ticks(), ticks)
	}
}
