package restore_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/backup/take"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/record"
)

const hasCeded = "a standby has been promoted in this cluster's place"

// demandCeded tries partitions of all shards.
func (s *site) demandCeded(t *testing.T) {
	t.Helper()
	for _, partition := range strings.Fields("a b c d e f g h") {
		_, read := s.client.Get(t.Context(), partition, "k")
		_, write := s.client.Commit(t.Context(), catena.NewTxn(partition).Add("k", 1))
		for _, err := range []error{read, write} {
			if !errors.Is(err, catena.ErrRetryable) || !strings.Contains(err.Error(), hasCeded) {
				t.Fatalf("a call in %s ends with %v", partition, err)
			}
		}
	}
}

func TestAPromotionClosesTheOldClusterUntilItIsTakenBack(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	s := newSite(t)
	s.follow(dir)
	ticks, _ := old.tick()
	old.run("freeze")
	archiver.stop()
	s.run("promote", dir)
	old.demandCeded(t)
	old.run("freeze")
	old.refuses(hasCeded, "thaw")
	old.refuses(hasCeded, "thaw", "--without-restore")
	old.KillAll()
	old.restart(t)
	old.demandCeded(t)

	for _, command := range [][]string{{"export", "-"}, {"changes", "clock"}} {
		if out := old.run(command...); !strings.Contains(out, "ticks") {
			t.Errorf("%v of the old cluster gives %q", command, out)
		}
	}
	salvaged, copied := newSite(t), t.TempDir()
	old.run("backup", copied)
	if salvaged.run("restore", copied); salvaged.ticks() != ticks {
		t.Errorf("a backup of the old cluster has %d ticks of %d", salvaged.ticks(), ticks)
	}

	old.run("thaw", "--take-back")
	old.spawn("backup", "--follow", dir).endsWith("has been taken back")
	if now, _ := old.tick(); now != ticks+1 {
		t.Errorf("the old cluster goes on with %d ticks after %d", now, ticks)
	}
}

func (s *site) restart(t *testing.T) {
	s.boot(t)
	s.run("wait")
}

func (s *site) boot(t *testing.T) {
	for _, p := range append(s.Members(), s.Nodes()...) {
		check(t, p.Start())
	}
	check(t, s.WaitUp(t.Context()))
}

func TestAThawSinceTheProofFailsThePromotion(t *testing.T) {
	testcluster.Parallel(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2})
	old.run("wait")
	old.run("freeze")
	cede := restore.InquireAfter(t, old.heads())
	old.run("thaw")
	old.commit(catena.NewTxn("p").Add("gold", 1))
	old.run("freeze")
	if err := cede(); err == nil || !strings.Contains(err.Error(), "has not ceded") {
		t.Fatalf("the cluster has a write that no proof covers, and the promotion gets %v", err)
	}
}

func TestTheArchiverOfAClusterThatReturnsHasItCede(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 2)
	s := newSite(t)
	s.follow(dir)
	archiver.end(syscall.SIGKILL)
	old.KillAll()
	s.run("promote", dir, "--accept-loss")
	for _, member := range old.Members() {
		check(t, member.Start())
	}
	eventually(t, "the service has a leader", func() bool {
		status, err := old.Status(t.Context())
		return err == nil && status.Current
	})
	// No shard is up for as long as any one step is tried.
	impatient := must(control.Connect(t.Context(), new(transport.Network), old.heads().Operator, time.Millisecond))
	notes, ended := noteSignal(make(chan struct{}, 1)), make(chan error, 1)
	go func() {
		_, err := take.Follow(t.Context(), impatient, format.Options{Target: target.Folder(dir), Parallel: 1, Progress: notes}, take.Retention{FullEvery: time.Hour})
		ended <- err
	}()
	select {
	case <-notes:
	case err := <-ended:
		t.Fatalf("the archiver has given up: %v", err)
	}
	for _, node := range old.Nodes() {
		check(t, node.Start())
	}
	if err := <-ended; !strings.Contains(err.Error(), "this cluster has ceded its place") {
		t.Fatal(err)
	}
	old.run("wait")
	old.demandCeded(t)
	old.run("retire", old.client.ClusterID())
}

// noteSignal tells that a command has said something.
type noteSignal chan struct{}

func (n noteSignal) Write(note []byte) (int, error) {
	select {
	case n <- struct{}{}:
	default:
	}
	return len(note), nil
}

func TestACommandFromBeforeAnUpgradeHasTheClusterCede(t *testing.T) {
	testcluster.Parallel(t)
	s := startWith(t, testcluster.Options{Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, Prepare: atLevel(release.Lowest)})
	s.run("wait")
	heads := s.heads()
	s.run("upgrade")
	if ceded, err := heads.Cede(t.Context(), cluster.NewPromotion("heir")); !ceded || err != nil {
		t.Fatalf("ceded: %v, %v", ceded, err)
	}
}

func TestAStandbyThatNeverOpenedBlocksNoOtherAndStaysClosed(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	first, second := newSite(t), newSite(t)
	first.follow(dir)
	second.follow(dir)
	ticks, _ := old.tick()
	old.run("freeze")
	archiver.stop()
	restore.CloseOnly(t, first.heads(), dir)
	if second.run("promote", dir, "--accept-loss"); second.ticks() != ticks {
		t.Errorf("the standby has %d ticks of %d", second.ticks(), ticks)
	}
	first.refuses("in this one's place", "promote", "--without-archive", "--accept-loss")
}

func TestOneTakeBackCoversARepeatedPromotion(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, dir, archiver := archived(t, 1)
	s := newSite(t)
	s.followKnownTo(old, dir)
	archiver.Signal(syscall.SIGSTOP)
	old.KillAll()
	s.run("promote", dir, "--accept-loss")
	s.run("promote", dir, "--accept-loss")
	old.restartToWait(t)
	archiver.Signal(syscall.SIGCONT)
	archiver.endsWith("has ceded its place")
	old.run("thaw", "--take-back")
	old.spawn("backup", "--follow", dir).endsWith("has been taken back")
}

func TestAStandbyCedesToALaterOne(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	first, second := newSite(t), newSite(t)
	first.follow(dir)
	second.follow(dir)
	old.run("freeze")
	archiver.stop()
	first.run("promote", dir)
	first.run("freeze")
	second.run("promote", dir, "--accept-loss")
	first.demandCeded(t)
	second.run("freeze")
	first.refuses("in this one's place", "promote", dir, "--accept-loss")
	second.run("thaw")
}

func TestAllShardsCedeWithOne(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2})
	s.run("wait")
	var answer protocol.RestoreAnswer
	cede := record.Switch{Kind: record.NoteCessions, Cessions: cluster.Cessions{{To: "heir/1"}}}
	check(t, s.heads().SwitchShard(t.Context(), http.DefaultClient, 0, cede, &answer))
	eventually(t, "the other shard has ceded", func() bool {
		status, err := s.Status(t.Context())
		return err == nil && status.Shards[1].Access == cluster.Ceded
	})
	s.demandCeded(t)
	s.run("thaw", "--take-back")
	s.commit(catena.NewTxn("p").Add("gold", 1))
}

func TestAShardStaysCededWithoutItsData(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	s.run("wait")
	s.run("freeze")
	check(t, restore.InquireAfter(t, s.heads())())
	eventually(t, "the service has heard of it", func() bool {
		status, err := s.Status(t.Context())
		return err == nil && status.Shards[0].Cessions.Ceded()
	})
	node := s.Nodes()[0]
	node.Kill()
	check(t, errors.Join(os.RemoveAll(node.Dir), node.Start(), s.WaitUp(t.Context())))
	eventually(t, "the loss is accepted", func() bool {
		_, code := s.command("", io.Discard, "accept-loss", "0")
		return code == 0
	})
	s.run("wait")
	s.refuses(hasCeded, "thaw")
	s.demandCeded(t)
}
