package backup_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store"
)

// Each writer adds one to its counter on every shard in turn. At any instant
// its counters therefore fall along the shards, by at most one in all.
func TestCutIsOneInstant(t *testing.T) {
	const shards, writers, cuts = 8, 32, 15
	s := start(t, launch.Settings{Nodes: 4, Shards: shards})
	partitions, heads := testcluster.PartitionsByShard("ring", shards), s.heads()
	keepRunning(t, writers, func(writer, round int) error {
		_, err := s.client.Commit(t.Context(), catena.NewTxn(partitions[round%shards]).Add(strconv.Itoa(writer), 1))
		return err
	})
	for midway := 0; midway < cuts; {
		counters := map[string]int64{}
		cut := must(heads.SlowCut(t.Context(), 5*time.Millisecond))
		check(t, eachRecord(t.Context(), cut, store.Selection{KeysOnly: true}, func(r *store.Record, _ []byte) error {
			counters[fmt.Sprintf("%s %s", r.Partition, r.Name)] = r.Value.Counter
			return nil
		}))
		uneven := false
		for writer := range writers {
			ring := make([]int64, shards)
			for i, partition := range partitions {
				ring[i] = counters[fmt.Sprintf("%s %d", partition, writer)]
			}
			for i := 1; i < shards; i++ {
				if ring[i] > ring[i-1] || ring[i] < ring[0]-1 {
					t.Fatalf("writer %d has the counters %v, which no instant had", writer, ring)
				}
			}
			uneven = uneven || ring[0] != ring[shards-1]
		}
		if uneven {
			midway++
		}
	}
}

func TestBrokenHoldFailsTheCut(t *testing.T) {
	s := start(t, launch.Settings{Nodes: 4, Shards: 1})
	hold := func() func() error { return must(s.heads().Hold(t.Context(), time.Hour)) }
	fails := func(finish func() error, because string) {
		t.Helper()
		if err := finish(); err == nil {
			t.Errorf("the cut succeeded although %s", because)
		}
	}
	check(t, hold()())

	finish := hold()
	s.commit(catena.NewTxn("p").Add("k", 1)) // it waits until the hold has released itself
	fails(finish, "a write came after the hold")

	finish = hold()
	before := must(s.Status(t.Context())).Shards[0]
	must(s.Chain(t.Context(), 0))[2].Kill()
	check(t, s.WaitReady(t.Context()))
	eventually(t, "the epoch changes", func() bool { return must(s.Status(t.Context())).Shards[0].Epoch > before.Epoch })
	must(s.client.Get(t.Context(), "p", "k"))
	fails(finish, "the epoch changed")

	finish = hold()
	head := must(s.Chain(t.Context(), 0))[0]
	head.Pause()
	s.commit(catena.NewTxn("p").Add("k", 1))
	head.Resume()
	fails(finish, "another head has committed a write")
}

func TestKilledBackupLeavesNothingBehind(t *testing.T) {
	s := start(t, launch.Settings{Nodes: 3, Shards: 2})
	s.commit(catena.NewTxn(testcluster.PartitionsByShard("p", 2)[0]).Put("k", make([]byte, 4<<20)))
	dir := filepath.Join(t.TempDir(), "backup")
	command := exec.CommandContext(t.Context(), testcluster.Binary(t), "backup", dir, "--rate", "1KiB", "--parallel", "1", "--cluster", s.Address())
	notes := must(command.StderrPipe())
	check(t, command.Start())
	awaitNote(t, notes, "cut 2 shards")
	kept := func() (dirs []string) {
		for _, node := range s.Nodes() {
			dirs = append(dirs, must(filepath.Glob(filepath.Join(node.Dir, "*", "*", "scratch-*")))...)
		}
		return dirs
	}
	eventually(t, "a head keeps its part", func() bool { return len(kept()) > 0 })
	eventually(t, "the backup has begun a file", func() bool { return len(must(os.ReadDir(dir))) > 0 })
	check(t, command.Process.Kill())
	_ = command.Wait()

	eventually(t, "the heads delete what they kept", func() bool { return len(kept()) == 0 })
	s.commit(catena.NewTxn("p").Delete("k"))
	s.refuses("never finished", "restore", "--check-only", dir)
	s.refuses("is not empty", "backup", dir)
}

// awaitNote reads until a line has the text.
func awaitNote(t *testing.T, notes io.Reader, text string) {
	t.Helper()
	var seen []string
	for lines := bufio.NewScanner(notes); lines.Scan(); seen = append(seen, lines.Text()) {
		if strings.Contains(lines.Text(), text) {
			return
		}
	}
	t.Fatalf("no note has %q: %q", text, seen)
}
