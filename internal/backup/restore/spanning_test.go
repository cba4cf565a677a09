package restore_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

const bazaars, traders = 6, 24

// bazaar has each trader carry its pack and its gold from one partition to the next, and pay a toll on the way.
// The toll is counted twice in one partition: by a credit, and by a new key.
func bazaar(t *testing.T, s *site) (stop func()) {
	place := func(n int) string { return fmt.Sprint("bazaar", n%bazaars) }
	for trader := range traders {
		s.commit(catena.NewTxn(place(trader)).Put(fmt.Sprint("pack/", trader), fmt.Append(nil, "pack/", trader)))
	}
	return keepRunning(t, traders, func(trader, round int) error {
		from, to, pack := place(trader+round), place(trader+round+1), fmt.Sprint("pack/", trader)
		txn := catena.NewTxn([]string{from, to}[rand.IntN(2)])
		txn.In(from).MoveTo(pack, to, pack).Credit("gold", -3).In(to).Credit("gold", 2)
		txn.In("tolls").Credit("gold", 1).DeletePrefix(fmt.Sprintf("paid/%d/", trader)).SetCounter(fmt.Sprintf("paid/%d/%d", trader, round), int64(round+1))
		return s.commitOnceOpen(txn)
	})
}

// commitOnceOpen repeats a commit for as long as it is turned away. After a failover its outcome is unknown meanwhile.
func (s *site) commitOnceOpen(txn *catena.Txn) error {
	for ; s.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
		_, err := s.client.Commit(s.t.Context(), txn)
		if !errors.Is(err, catena.ErrRetryable) && !strings.Contains(fmt.Sprint(err), "the last one got: retryable") {
			return err
		}
	}
	return s.t.Context().Err()
}

// checkExport wants no half of a commit in an export of everything, or of the tolls.
func checkExport(t *testing.T, export string, whole bool) {
	t.Helper()
	var gold, tolls, paid int64
	packs := 0
	for text := range strings.Lines(export) {
		var line struct{ Partition, Key, Value, Counter string }
		check(t, json.Unmarshal([]byte(text), &line))
		switch n, _ := strconv.ParseInt(line.Counter, 10, 64); {
		case line.Key == "gold" && line.Partition == "tolls":
			tolls = n
		case line.Key == "gold":
			gold += n
		case strings.HasPrefix(line.Key, "paid/"):
			paid += n
		case line.Key != "" && line.Value == line.Key:
			packs++
		}
	}
	if tolls != paid || whole && (gold != -tolls || packs != traders) {
		t.Errorf("%d gold was spent, %d tolls were taken and %d paid, and %d packs of %d are there", -gold, tolls, paid, packs, traders)
	}
}

func TestCopiesHaveNoHalfOfACommit(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 5})
	stop := bazaar(t, old)
	var dir string
	eventually(t, "a backup with a hold or a decision", func() bool {
		dir = old.backup()
		counts, _ := readManifest(t, dir).Total()
		return counts.Others > 0
	})
	for range 3 {
		checkExport(t, old.run("export"), true)
		checkExport(t, old.run("export", "--partition", "tolls"), false)
	}
	old.run("verify")
	old.run("freeze")
	checkExport(t, old.run("export"), true)
	old.run("thaw")
	stop()
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 3, Shards: 3})
	s.run("restore", dir)
	checkExport(t, s.run("export"), true)
	// A scan waits for the holds, which the restored decisions end.
	for _, partition := range []string{"tolls", "bazaar0"} {
		must(s.client.ScanAll(t.Context(), partition, catena.Range{}))
	}
	checkExport(t, s.run("export"), true)
	s.run("verify")
}

func TestPartitionsOfOneTimeHaveNoHalfOfACommit(t *testing.T) {
	testcluster.Long(t)
	s, archive := start(t, launch.Settings{Nodes: 3, Shards: 5}), filepath.Join(t.TempDir(), "archive")
	s.run("feed", "--keep", "1h")
	stop := bazaar(t, s)
	archiver := s.archiveTo(archive)
	first := time.Now()
	var plain string
	eventually(t, "a backup with a hold or a decision", func() bool {
		plain = s.backup()
		counts, _ := readManifest(t, plain).Total()
		return counts.Others > 0
	})
	late, at := s.lateToll(first, func(string) bool { return true })
	stop()
	s.awaitMetric("archive", late.Time)

	partitions := []string{"tolls"}
	for i := range bazaars {
		partitions = append(partitions, fmt.Sprint("bazaar", i))
	}
	for kind, source := range map[string][]string{"plain-": {plain}, "archived-": {archive, "--at", at}} {
		var all string
		for _, p := range partitions {
			s.run(append([]string{"restore", "--partition", p, "--as", kind + p}, source...)...)
			all += strings.ReplaceAll(s.run("export", "--partition", kind+p), kind, "")
		}
		checkExport(t, all, true)
	}
	var notes strings.Builder
	undone, code := s.command("", &notes, "restore", archive, "--at", at, "--partition", "tolls", "--split-commits")
	if code != 0 || strings.Contains(notes.String(), "an earlier restore") {
		t.Fatalf("the first restore has the exit code %d, and says: %s", code, &notes)
	}
	if strings.Contains(undone, late.ID) || s.keysOf("tolls") != s.keysOf("archived-tolls") {
		t.Errorf("the commit %s had happened at %s, and is undone", late.ID, at)
	}
	archiver.stop()
}

type tollLine struct {
	Partition, ID string
	Partitions    []string
	Time          time.Time
}

// lateToll returns a toll from one of the chosen homes, and a time at which it was decided and not yet taken.
func (s *site) lateToll(first time.Time, chosen func(home string) bool) (late tollLine, at string) {
	t := s.t
	eventually(t, "a toll that is taken after its home's time", func() bool {
		decided, taken := map[string]time.Time{}, []tollLine(nil)
		for text := range strings.Lines(s.run("changes", "--since", stamp(first))) {
			var l tollLine
			if check(t, json.Unmarshal([]byte(text), &l)); l.Partition == "tolls" {
				taken = append(taken, l)
			} else if len(l.Partitions) > 0 && l.Partition == l.Partitions[0] {
				decided[l.ID] = l.Time
			}
		}
		return slices.ContainsFunc(taken, func(l tollLine) bool {
			late, at = l, stamp(decided[l.ID])
			return decided[l.ID].After(first) && decided[l.ID].Before(l.Time) && chosen(l.Partitions[0])
		})
	})
	return late, at
}
