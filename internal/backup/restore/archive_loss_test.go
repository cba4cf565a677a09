package restore_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

func TestAnArchiveMixesNoHistoriesAfterAForcedRecovery(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 1)
	old.tick()
	node, earlier := old.Nodes()[0], filepath.Join(t.TempDir(), "earlier")
	check(t, errors.Join(node.Stop(patience), os.CopyFS(earlier, os.DirFS(node.Dir)), node.Start(), old.WaitWhole(t.Context())))
	old.tick()
	lost, lostAt := old.tick()
	old.awaitMetric("archive", lostAt)

	epoch := must(old.Status(t.Context())).Shards[0].Epoch
	node.Kill()
	check(t, errors.Join(os.RemoveAll(node.Dir), os.Rename(earlier, node.Dir), node.Start(), old.WaitUp(t.Context())))
	eventually(t, "the shard is back", func() bool {
		old.command("", io.Discard, "accept-loss", "0")
		status, err := old.Status(t.Context())
		return err == nil && status.Shards[0].Epoch > epoch && status.Shards[0].Available
	})
	last, _ := old.tick()
	archiver.awaitNote("a forced recovery has taken shard 0 back")
	eventually(t, "there is a new full backup", func() bool {
		return strings.Count(string(must(os.ReadFile(archiver.log))), hasFullBackup) == 2
	})
	archiver.stop()
	for want, flags := range map[int64][]string{lost: {"--at", stamp(lostAt)}, last: nil} {
		s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
		if s.run(append([]string{"restore", dir}, flags...)...); s.ticks() != want || last >= lost {
			t.Errorf("with %q there are %d ticks; want %d", flags, s.ticks(), want)
		}
	}
}

// At level 3 the archiver gives the shard its feed again, and from level 4 the membership service does.
func TestAnArchiveGoesOnAfterAShardWasEmptied(t *testing.T) {
	t.Parallel()
	for _, level := range []release.Level{release.Level3, release.Highest} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			testcluster.Parallel(t)
			testcluster.InjectsFaults(t)
			settings := launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true}
			old, dir := startWith(t, testcluster.Options{Settings: settings, Prepare: atLevel(level)}), filepath.Join(t.TempDir(), "archive")
			old.run("thaw", "--without-restore")
			old.run("feed", "--keep", "1h")
			if level > release.Level3 {
				// A shard that keeps its feed leaves a gap only if it has lost a write.
				old.commit(catena.NewTxn(testcluster.PartitionsByShard("realm-", 2)[0]).Add("gold", 5))
			}
			old.archiveTo(dir).stop()
			old.loseShard(0)
			old.run("thaw", "--without-restore")
			archiver := old.archiveTo(dir)
			_, at := old.tick()
			archiver.stop()
			old.run("restore", dir, "--check-only", "--at", stamp(at))
		})
	}
}

// hasTrace tells the refusal for a trace from that for a gap, which every name gets.
func hasTrace(err error) bool {
	e, is := errors.AsType[*catena.Error](err)
	return is && errors.Is(err, catena.ErrTooOld) && strings.Contains(e.Message, ids.MayBeLostMessage)
}

func TestAnArchiveTellsOfALossThatLeavesNoGapInIt(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	old, dir := start(t, launch.Settings{Nodes: 3, Replicas: 1, MinCopies: 1, Shards: 3}), filepath.Join(t.TempDir(), "archive")
	realms := testcluster.PartitionsByShard("realm-", 3)
	home, guest := realms[0], realms[1]
	old.run("feed", "--keep", "1h")
	old.commit(catena.NewTxn(home).Add("gold", 5))
	old.archiveTo(dir).stop()

	node, earlier := must(old.Chain(t.Context(), 0))[0], filepath.Join(t.TempDir(), "earlier")
	check(t, errors.Join(node.Stop(patience), os.CopyFS(earlier, os.DirFS(node.Dir)), node.Start(), old.WaitWhole(t.Context())))
	old.commit(catena.NewTxn(home).WithID(catena.NamedID("prize")).Add("gold", -1).In(guest).Add("gold", 1))
	eventually(t, "the guest is paid", func() bool { return old.gold(guest) == 1 })
	paid := time.Now()
	epoch := must(old.Status(t.Context())).Shards[0].Epoch
	node.Kill()
	check(t, errors.Join(os.RemoveAll(node.Dir), os.Rename(earlier, node.Dir), node.Start(), old.WaitUp(t.Context())))
	eventually(t, "the shard is back", func() bool {
		old.command("", io.Discard, "accept-loss", "0")
		status, err := old.Status(t.Context())
		return err == nil && status.Shards[0].Epoch > epoch && status.Shards[0].Available
	})
	resolve := func(s *site, name string) error {
		_, err := s.client.Resolve(t.Context(), home, catena.NamedID(name))
		return err
	}
	if err := resolve(old, "prize"); !errors.Is(err, catena.ErrTooOld) {
		t.Fatalf("after the check the resolve gave %v", err)
	}
	_, checked := old.tick()
	archiver := old.spawn("backup", "--follow", dir)
	old.awaitMetric("archive", checked)
	archiver.stop()

	// The standby's backup is from before the loss, so only the archive's entries tell it of the check.
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	standby := start(t, alone)
	standby.follow(dir)
	standby.awaitMetric("standby", checked)
	if standby.run("promote", "--without-archive", "--accept-loss"); !standby.cancels(home, "unused") {
		t.Error("the standby is unsure before any guest has come")
	}
	if standby.importText(old.run("export", "--partition", guest)); standby.cancels(home, "still unused") {
		t.Error("the standby is sure although a guest from before the check has come")
	}

	for _, flags := range [][]string{nil, {"--partition", home, "--as", home}} {
		before, after := start(t, alone), start(t, alone)
		before.run(append([]string{"restore", dir, "--at", stamp(paid)}, flags...)...)
		if err := resolve(before, "prize"); !errors.Is(err, catena.ErrTooOld) {
			t.Errorf("with %q and a time before the check, the resolve gave %v", flags, err)
		}
		after.run(append([]string{"restore", dir}, flags...)...)
		// A copy may meet guests that the check has not read.
		want := map[bool]error{true: catena.ErrRefused, false: catena.ErrTooOld}[flags == nil]
		if lost, unused := resolve(after, "prize"), resolve(after, "unused"); !hasTrace(lost) || !errors.Is(unused, want) {
			t.Errorf("with %q and a time after the check, the resolves of the lost name and of a new one gave %v and %v", flags, lost, unused)
		}
	}
}

func TestAStandbyAndACopyKeepTheRuleOfACheckWithAGap(t *testing.T) {
	testcluster.Long(t)
	alone := launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}
	old, dir, archiver := archived(t, 1)
	standby, copied := start(t, alone), start(t, alone)
	standby.follow(dir)
	old.commit(catena.NewTxn("realm").Add("gold", 1))
	// An import is the quickest way to such a state.
	loss := record.LossRow([]byte("realm"), record.ClockAt(time.Now()))
	line := must(json.Marshal(map[string]any{"partition": "realm", "id_bytes": loss.Name, "outcome_bytes": loss.Value.Bytes}))
	if _, code := old.command(string(line)+"\n", t.Output(), "import"); code != 0 {
		t.Fatalf("the import exits with %d", code)
	}
	_, at := old.tick()
	standby.awaitMetric("standby", at)
	archiver.stop()
	standby.run("promote", "--without-archive", "--accept-loss")
	copied.run("restore", old.backup(), "--partition", "realm", "--as", "realm")
	for name, s := range map[string]*site{"source": old, "standby": standby, "copy": copied} {
		if _, err := s.client.Resolve(t.Context(), "realm", catena.NamedID("prize")); !errors.Is(err, catena.ErrTooOld) {
			t.Errorf("in the %s the resolve gave %v", name, err)
		}
	}
}
