package backup_test

import (
	"regexp"
	"syscall"
	"testing"

	"example.com/catena/internal/cli/launch"
)

func TestAllPromotionsOfAStandbyPrintOneTime(t *testing.T) {
	t.Parallel()
	old, dir, archiver := archived(t, 2)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 8, AwaitRestore: true})
	standby := s.follow(dir)
	standby.end(syscall.SIGKILL)
	_, at := old.tick()
	old.awaitMetric("archive", at)
	archiver.stop()

	timeOf := func(p *process) string { return regexp.MustCompile(`as of \S+`).FindString(p.succeeds("as of")) }
	rivals := []*process{s.spawn("promote", dir), s.spawn("promote", dir), s.spawn("promote", dir)}
	want := timeOf(s.spawn("promote", dir))
	for _, p := range append(rivals, s.spawn("promote", "--without-archive")) {
		if got := timeOf(p); got != want {
			t.Errorf("one command has the state %s, and another %s", got, want)
		}
	}
}
