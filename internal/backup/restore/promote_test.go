package restore_test

import (
	"io"
	"regexp"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestAllPromotionsOfAStandbyPrintOneTime(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 2)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 8, AwaitRestore: true})
	standby := s.follow(dir)
	standby.end(syscall.SIGKILL)
	_, at := old.tick()
	old.awaitMetric("archive", at)
	old.run("freeze")
	archiver.stop()

	timeOf := func(p *process) string { return regexp.MustCompile(`as of \S+`).FindString(p.succeeds("as of")) }
	rivals := []*process{s.spawn("promote", dir), s.spawn("promote", dir), s.spawn("promote", dir)}
	want := timeOf(s.spawn("promote", dir))
	for _, p := range append(rivals, s.spawn("promote", "--without-archive", "--accept-loss")) {
		if got := timeOf(p); got != want {
			t.Errorf("one command has the state %s, and another %s", got, want)
		}
	}
}

func TestAStandbyIsNotOpenedBesideAClusterThatTakesWrites(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	s, second := newSite(t), newSite(t)
	s.follow(dir)
	second.follow(dir)
	archiver.end(syscall.SIGKILL)
	old.commit(catena.NewTxn("paid").WithID(catena.NamedID("pay")).Delete("debt"))
	ticks, _ := old.tick()
	s.refuses("takes writes", "promote", dir)
	s.refuses("takes writes", "promote", dir, "--accept-loss")
	old.run("freeze")
	s.refuses("has writes that the standby would lack", "promote", dir)

	catchUp := func() {
		archiver = old.spawn("backup", "--follow", dir)
		old.awaitMetric("archive", time.Now())
		archiver.stop()
	}
	catchUp()
	old.run("thaw")
	if _, code := old.command(old.run("export", "-", "--partition", "paid", "--ids"), io.Discard, "import", "-", "--partition", "merged"); code != 0 {
		t.Fatal("the import of an ID has failed")
	}
	old.run("freeze")
	s.refuses("has writes that the standby would lack", "promote", dir)

	catchUp()
	if s.run("promote", dir); s.ticks() != ticks {
		t.Errorf("the standby has %d ticks of %d", s.ticks(), ticks)
	}
	second.refuses("another standby of this archive has been promoted", "promote", dir)
	s.run("freeze")
	second.refuses("has none of its writes", "promote", dir)
	s.KillAll()
	if second.run("promote", dir, "--accept-loss"); second.ticks() != ticks {
		t.Errorf("the second standby has %d ticks of %d", second.ticks(), ticks)
	}
}

func TestAPromotionEndsACommandThatWasOnlyPaused(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	s := newSite(t)
	s.follow(dir)
	archiver.Signal(syscall.SIGSTOP)
	old.run("freeze")
	s.run("promote", dir)
	archiver.Signal(syscall.SIGCONT)
	archiver.endsWith("is closed, since its standby")
	old.spawn("backup", "--follow", dir).endsWith("is closed, since its standby")
}

func TestAPromotionWithoutProofNeedsTheOperatorsWord(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 1)
	kept, _ := old.tick()
	archiver.stop()
	s := newSite(t)
	follower := s.follow(dir)
	old.tick()
	old.run("freeze")
	s.refuses("add --accept-loss", "promote", "--without-archive")
	old.run("retire", old.client.ClusterID())
	s.refuses("is retired", "promote", dir)
	old.KillAll()
	s.refuses("may have later writes", "promote", dir)
	restore.AddEntryOfRelease060(t, dir)
	s.refuses("addresses are not in the archive", "promote", dir)
	if follower.State() != nil {
		t.Error("a promotion that was refused has ended the standby's command")
	}
	if s.spawn("promote", dir, "--accept-loss").succeeds("lacks any writes that were confirmed after"); s.ticks() != kept {
		t.Errorf("the standby has %d ticks; want %d", s.ticks(), kept)
	}
}

func TestAPromotionThatWasBegunWithoutTheArchiveProvesNothingWithIt(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	s := newSite(t)
	s.follow(dir).end(syscall.SIGKILL)
	restore.InterruptPromotion(t, s.heads())
	old.tick()
	old.run("freeze")
	archiver.stop()
	s.refuses("cannot come to the archive's end", "promote", dir)
}

func TestADrillIsNoProofForALaterPromotion(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	s := newSite(t)
	s.follow(dir)
	s.run("promote", "--without-archive", "--accept-loss")
	old.tick()
	old.run("freeze")
	archiver.stop()
	s.refuses("cannot come to the archive's end", "promote", dir)
	s.refuses("add --accept-loss", "promote", "--without-archive")
	s.run("promote", dir, "--accept-loss")
	s.refuses("add --accept-loss", "promote", dir)
}

func TestAHalfOpenStandbyNeedsProofOrTheOperatorsWord(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	s := newSite(t)
	s.follow(dir).end(syscall.SIGKILL)
	kept, _ := old.tick()
	old.run("freeze")
	archiver.stop()
	restore.PromoteOneShard(t, s.heads(), dir)
	old.run("thaw", "--take-back")
	old.tick()
	s.refuses("takes writes, as in its shard", "promote", dir)
	if s.spawn("promote", dir, "--accept-loss").succeeds("takes writes, as in its shard"); s.ticks() != kept {
		t.Errorf("the standby has %d ticks; want %d", s.ticks(), kept)
	}
	old.run("freeze")
	old.run("retire", old.client.ClusterID())
	s.refuses("is retired", "promote", dir)
}

func TestARepeatedPromotionNeedsItsProofAnew(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	s := newSite(t)
	s.follow(dir).end(syscall.SIGKILL)
	old.tick()
	old.run("freeze")
	archiver.stop()
	restore.PromoteOneShard(t, s.heads(), dir)
	s.run("promote", dir)
	old.run("thaw", "--take-back")
	s.refuses("takes writes, as in its shard", "promote", dir)
	old.run("freeze")
	old.run("retire", old.client.ClusterID())
	s.refuses("is retired", "promote", dir)
	s.run("promote", dir, "--accept-loss")
}
