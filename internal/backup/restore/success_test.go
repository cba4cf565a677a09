package restore_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// loseShard empties the disk of a shard with one replica, and accepts that.
func (s *site) loseShard(shard cluster.ShardID) {
	node, before := must(s.Chain(s.t.Context(), shard))[0], must(s.Status(s.t.Context())).Shards[shard].Epoch
	node.Kill()
	check(s.t, errors.Join(os.RemoveAll(node.Dir), node.Start(), s.WaitUp(s.t.Context())))
	eventually(s.t, "the shard is back, empty", func() bool {
		s.command("", io.Discard, "accept-loss", fmt.Sprint(shard))
		status, err := s.Status(s.t.Context())
		return err == nil && status.Shards[shard].Epoch > before && status.Shards[shard].Available && status.Shards[shard].Access == cluster.AwaitsRestore
	})
}

func TestARestoreFillsAShardThatWasLostAfterIt(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	fill(old, 1)
	dir, want := old.backup(), old.records()
	s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run("restore", dir)
	s.loseShard(0)
	s.run("restore", dir)
	if got := s.records(); !slices.Equal(got, want) {
		t.Errorf("the cluster has %d records, and the backup %d", len(got), len(want))
	}
}

func TestARestoreIntoAFrozenClusterFreezesAShardThatWasLost(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	dir, s := old.backup(), start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	s.run("freeze")
	s.run("restore", dir)
	s.loseShard(0)
	s.refuses("closed until it is restored", "thaw")
	s.run("restore", dir)
	if got := must(s.heads().Probe(t.Context())); !slices.Equal(got, []cluster.Access{cluster.Frozen, cluster.Frozen}) {
		t.Errorf("the shards' access is %q", got)
	}
}

func TestARestoreKeepsAFreezeThatEveryShardHasLost(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	dir, s := old.backup(), start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1, AwaitRestore: true})
	for _, step := range []struct {
		command string
		want    cluster.Access
	}{{"freeze", cluster.Frozen}, {"thaw", cluster.Unrestricted}} {
		s.run(step.command)
		if step.want == cluster.Frozen {
			s.run("restore", dir)
		}
		eventually(t, "the service has heard of the "+step.command, func() bool {
			status, err := s.Status(t.Context())
			return err == nil && status.Shards[0].Access == step.want && status.Shards[0].LastFrozen == (step.want == cluster.Frozen)
		})
		s.loseShard(0)
		s.run("restore", dir)
		if got := must(s.heads().Probe(t.Context()))[0]; got != step.want {
			t.Fatalf("after a %s, a loss and a restore, the access is %q", step.command, got)
		}
	}
}

func TestARestoreFailsIfAShardIsLostAfterItsLoad(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 2})
	fill(old, 1)
	dir, want := old.backup(), old.records()
	s := start(t, launch.Settings{Nodes: 2, Replicas: 1, Shards: 2, AwaitRestore: true})
	last := filepath.Join(dir, firstPiece(t, dir, 1))
	content := must(os.ReadFile(last))
	reached, lost := make(chan struct{}), make(chan struct{})
	repair := pipeSecondRead(t, last, func(pipe io.Writer) {
		close(reached)
		<-lost
		_, _ = pipe.Write(content)
	})
	var restore sync.WaitGroup
	restore.Go(func() { s.refuses("shard 0 has lost records", "restore", dir, "--parallel", "1") })
	<-reached
	s.loseShard(0)
	close(lost)
	restore.Wait()
	repair()
	s.run("restore", dir)
	if got := s.records(); !slices.Equal(got, want) {
		t.Errorf("the cluster has %d records, and the backup %d", len(got), len(want))
	}
}

// during runs a backup, and calls meanwhile between its cut and its first file.
func (s *site) during(dir string, meanwhile func()) (notes string, code int) {
	var all strings.Builder
	once := sync.OnceFunc(meanwhile)
	out := io.MultiWriter(&all, watcher(func(note string) {
		if strings.HasPrefix(note, "cut ") {
			once()
		}
	}))
	_, code = s.command("", out, "backup", dir)
	return all.String(), code
}

func TestAFolderHasOneBackup(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 2})
	dir := filepath.Join(t.TempDir(), "backup")
	if notes, code := s.during(dir, func() { s.refuses("is not empty", "backup", dir) }); code != 0 {
		t.Fatalf("exit code %d: %s", code, notes)
	}
	s.run("restore", "--check-only", dir)

	check(t, os.RemoveAll(dir))
	notes, code := s.during(dir, func() {
		check(t, os.RemoveAll(dir))
		s.commit(catena.NewTxn("p").Add("gold", 1))
		s.run("backup", dir)
	})
	if code == 0 || !strings.Contains(notes, "removed or emptied") {
		t.Errorf("a backup whose folder was taken over gave exit code %d: %s", code, notes)
	}
	s.run("restore", "--check-only", dir)
}

// A command of another release may not understand what a head says of its shard.
func TestAHeadHandsOverNoShardThatLacksItsRestore(t *testing.T) {
	testcluster.Parallel(t)
	heads := start(t, launch.Settings{Nodes: 3, Shards: 1, AwaitRestore: true}).heads()
	cut := must(heads.Cut(t.Context(), heads.AllShards()))
	err := eachRecord(t.Context(), cut, engine.Selection{}, func(*record.Row, []byte) error { return nil })
	if !strings.Contains(fmt.Sprint(err), "awaits a restore") {
		t.Errorf("the scan gave %v", err)
	}
}

func TestACommandOfAnEarlierReleaseIsRefused(t *testing.T) {
	testcluster.Parallel(t)
	heads := start(t, launch.Settings{Nodes: 3, Shards: 2}).heads()
	cut := must(heads.Cut(t.Context(), heads.AllShards()))
	defer cut.Close()
	for i, request := range []string{`{"KeysOnly":true}`, `{"KeysOnly":false}`} {
		if err := restore.Request(cut.Parts[i], request); !strings.Contains(fmt.Sprint(err), "upgrade the command") {
			t.Errorf("the scan %s gave %v", request, err)
		}
	}
}

func TestABackupLeavesAHungHeadThatHasLeftTheChain(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 4, Shards: 1})
	s.run("wait")
	head := must(s.Chain(t.Context(), 0))[0]
	// A read that merely reaches its limit of a minute says "i/o timeout". Another member has the cut.
	notes, code := s.during(filepath.Join(t.TempDir(), "backup"), head.Pause)
	if code != 0 || strings.Contains(notes, "is silent, and has left the chain") || strings.Count(notes, "cut 1 ") != 1 {
		t.Errorf("exit code %d: %s", code, notes)
	}
}

func TestStalledShardsKeepNoOtherOfTheirHeadFrozen(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	const shards = 72
	s := start(t, launch.Settings{Nodes: 3, Replicas: 2, Shards: shards})
	s.run("wait")
	s.run("freeze")
	status, dead := must(s.Status(t.Context())), s.Nodes()[2]
	testcluster.Kill(s.Members()...)
	dead.Kill()
	if notes, code := s.impatiently("thaw"); code != 1 {
		t.Errorf("exit code %d: %s", code, notes)
	}
	for shard, partition := range testcluster.PartitionsByShard("p", shards) {
		if !slices.ContainsFunc(status.Shards[shard].Members, func(m admin.Member) bool { return string(m.Node) == dead.Name }) {
			s.commit(catena.NewTxn(partition).Add("gold", 1))
		}
	}
}

func TestVerifyEndsWhateverHangs(t *testing.T) {
	t.Parallel()
	testcluster.InjectsFaults(t)
	for name, place := range map[string]int{"head": 0, "tail": 2} {
		t.Run(name, func(t *testing.T) {
			testcluster.Parallel(t)
			s := start(t, launch.Settings{Nodes: 3, Shards: 1})
			s.run("wait")
			chain := must(s.Chain(t.Context(), 0))
			testcluster.Kill(s.Members()...)
			if place == 0 {
				chain[place].Pause()
			} else {
				chain[place].Kill()
			}
			if notes, code := s.impatiently("verify"); code != 1 || !strings.Contains(notes, "could not be compared") {
				t.Errorf("exit code %d: %s", code, notes)
			}
		})
	}
}

func TestABackupAndARestoreReserveTheirMemory(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	fill(old, 24)
	heads := old.heads()
	cut := must(heads.Cut(t.Context(), heads.AllShards()))
	// The sockets cannot take all that is left, so the scan is still under way at the first block.
	look := sync.OnceFunc(func() {
		if old.reserved("backups") == 0 {
			t.Error("a scan has reserved nothing")
		}
	})
	check(t, eachRecord(t.Context(), cut, engine.Selection{}, func(*record.Row, []byte) error { look(); return nil }))
	eventually(t, "the scan's memory is free", func() bool { return old.reserved("backups") == 0 })

	// A step waits in its head for as long as the tail hangs.
	dir, s := old.backup(), start(t, launch.Settings{Nodes: 2, Replicas: 2, Shards: 1})
	s.run("wait")
	chain, file := must(s.Chain(t.Context(), 0)), filepath.Join(dir, firstPiece(t, dir, 0))
	testcluster.Kill(s.Members()...)
	content, paused := must(os.ReadFile(file)), make(chan struct{})
	pipeSecondRead(t, file, func(pipe io.Writer) {
		chain[1].Pause()
		close(paused)
		_, _ = pipe.Write(content)
	})
	var restore sync.WaitGroup
	defer restore.Wait()
	restore.Go(func() { s.command("", io.Discard, "restore", dir) })
	<-paused
	defer chain[1].Resume()
	eventually(t, "a step is in the ledger", func() bool { return reservedAt(t, chain[0], "large_writes") > 0 })
}

func TestACommandThatPausesKeepsNoOtherWaitingAndMissesNothing(t *testing.T) {
	testcluster.Long(t)
	s := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	for i := range 6 {
		s.commit(catena.NewTxn("p").Put(fmt.Sprint(i), make([]byte, wire.MaxValue)))
	}
	// These end in blocks of request IDs.
	for i := range 600 {
		s.commit(catena.NewTxn("p").Add("count", 1).WithID(catena.NamedID(fmt.Sprint(i, strings.Repeat("x", 100)))))
		s.commit(catena.NewTxn(fmt.Sprint(i, strings.Repeat("p", 200))).Put("k", make([]byte, 300)))
	}
	heads, want := s.heads(), s.records()
	cut := must(heads.Cut(t.Context(), heads.AllShards()))
	defer cut.Close()
	var got []string
	check(t, cut.Parts[0].Scan(t.Context(), engine.Selection{}, func(block []byte) error {
		eventually(t, "the scan has let go of its memory", func() bool { return s.reserved("backups") == 0 })
		if len(got) == 0 {
			s.backup()
		}
		return format.Records(block, func(_ *record.Row, encoded []byte) error {
			got = append(got, string(encoded))
			return nil
		})
	}))
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("a scan that paused at each block gave %d records, and one that did not %d", len(got), len(want))
	}
}

func (s *site) reserved(account string) float64 { return reservedAt(s.t, s.Nodes()[0], account) }

func reservedAt(t *testing.T, node *testcluster.Process, account string) float64 {
	resp, err := http.Get("http://" + node.Address + "/metrics")
	check(t, err)
	defer resp.Body.Close()
	found := regexp.MustCompile(`catena_memory_reserved_bytes\{\w+="` + account + `"\} (\S+)`).FindSubmatch(must(io.ReadAll(resp.Body)))
	return must(strconv.ParseFloat(string(found[1]), 64))
}
