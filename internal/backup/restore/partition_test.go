package restore_test

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
)

// keysOf exports a partition, without its name.
func (s *site) keysOf(partition string) string {
	return strings.ReplaceAll(s.run("export", "-", "--no-ids", "--partition", partition), `"`+partition+`"`, `""`)
}

// lastChange returns the time of a partition's newest transaction, once a later one would have another.
func (s *site) lastChange(partition string) string {
	lines := strings.Split(strings.TrimSpace(s.run("changes", partition)), "\n")
	_, rest, _ := strings.Cut(lines[len(lines)-1], `"time":"`)
	at, _, _ := strings.Cut(rest, `"`)
	s.awaitMetric("archive", must(time.Parse(time.RFC3339Nano, at)))
	return at
}

func TestAPartitionGoesBackWholeWhileOthersServe(t *testing.T) {
	testcluster.Long(t)
	testcluster.InjectsFaults(t)
	s, dir, ctx := start(t, launch.Settings{Nodes: 4, Shards: 2}), filepath.Join(t.TempDir(), "archive"), t.Context()
	s.run("feed", "--keep", "1h")
	named := func(id string) *catena.Txn { return catena.NewTxn("realm").WithID(catena.NamedID(id)) }
	kept := named("kept").Add("a", 10).Add("z", -10)
	s.commit(kept)
	for i := range 40 {
		s.commit(catena.NewTxn("realm").Put(fmt.Sprint("save/", i), make([]byte, 50_000+i)))
	}
	archiver := s.archiveTo(dir)
	s.commit(catena.NewTxn("realm").DeletePrefix("save/1").Put("save/1", []byte("new")).Delete("save/2"))
	want, at := s.keysOf("realm"), s.lastChange("realm")

	payment, exploit, trade := named("payment").Add("gems", 500), catena.NewTxn("realm").Add("a", 7).Add("z", -7).DeletePrefix("save/"), named("trade").Add("gems", 1)
	trade.In("other").Credit("gems", 1)
	s.commit(payment)
	s.commit(exploit)
	highest := s.commit(trade).Version
	_, _ = s.client.Resolve(ctx, "realm", catena.NamedID("cancelled"))
	later, laterAt := s.keysOf("realm"), s.lastChange("realm")

	var closed atomic.Int64
	stop := keepRunning(t, 4, func(worker, _ int) error {
		if worker > 0 {
			_, err := s.client.Commit(ctx, catena.NewTxn(fmt.Sprint("neighbour", worker)).Add("gold", 1))
			return err
		}
		// The two keys are at the ends of the partition, and always add up to nothing.
		got, err := s.client.Read(ctx, catena.NewQuery("realm").Get("a", "z"))
		if turnedAway(err, catena.ReasonNotRestored) {
			closed.Add(1)
			return nil
		} else if err == nil && (got.Values[0].Counter == 0 || got.Values[0].Counter != -got.Values[1].Counter) {
			return fmt.Errorf("a read saw %+v", got.Values)
		}
		return err
	})
	s.run("restore", dir, "--partition", "realm", "--at", at, "--as", "copy")
	s.refuses("is not empty", "restore", dir, "--partition", "realm", "--as", "copy")
	s.refuses("has nothing of a partition", "restore", dir, "--partition", "relm", "--at", at)
	s.refuses("needs --at", "restore", s.backup(), "--partition", "realm")
	if s.keysOf("copy") != want || s.keysOf("realm") != later || closed.Load() > 0 {
		t.Error("the copy differs from the state at its time, or has disturbed the realm")
	}

	// An attempt dies with the partition closed, which outlasts the loss of the power and is in a backup.
	rewind := []string{"restore", dir, "--partition", "realm", "--at", at, "--split-commits"}
	for ; ; s.run("restore", dir, "--partition", "realm", "--at", laterAt, "--split-commits") {
		first, before := s.spawn(rewind...), closed.Load()
		eventually(t, "the partition is closed", func() bool { return closed.Load() > before || first.State() != nil })
		first.end(syscall.SIGKILL)
		if _, err := s.client.Get(ctx, "realm", "a"); err != nil {
			break
		}
	}
	stop()
	s.KillAll()
	check(t, errors.Join(s.StartAll(), s.WaitWhole(ctx)))
	s.refuses("in the middle of a restore", "export", "-")
	elsewhere := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1})
	elsewhere.run("restore", s.backup())
	for _, site := range []*site{s, elsewhere} {
		// A write that meets a dead connection first is in doubt, and its Txn stays so.
		eventually(t, "both commits have a known outcome", func() bool {
			guest := catena.NewTxn("other").Add("gems", 1)
			guest.In("realm").Credit("gems", 1)
			for _, txn := range []*catena.Txn{named("payment").Add("gems", 500), guest} {
				if _, err := site.client.Commit(ctx, txn); strings.Contains(fmt.Sprint(err), "the last one got: retryable") {
					return false
				} else if !errors.Is(err, catena.ErrRetryable) {
					t.Errorf("a commit in the closed partition gave %v", err)
				}
			}
			return true
		})
		if gems := must(site.client.Get(ctx, "other", "gems")).Counter; gems != 1 {
			t.Errorf("commits that were turned away have left %d gems in their home", gems)
		}
	}
	// Whether or not the attempt has changed the partition, it can be emptied and copied to.
	elsewhere.run("reopen", "realm", "--empty")
	elsewhere.run("clear", "realm")
	if elsewhere.run("restore", dir, "--partition", "realm", "--at", at, "--as", "realm"); elsewhere.keysOf("realm") != want {
		t.Error("a copy has not opened the partition")
	}

	undone := s.run(rewind...)
	if strings.Count(undone, "\n") != 3 || !strings.Contains(undone, `"payment"`) || !strings.Contains(undone, exploit.ID().String()) || !strings.Contains(undone, `"other"`) {
		t.Errorf("the undone transactions are\n%s", undone)
	}
	if s.keysOf("realm") != want || must(s.client.Get(ctx, "realm", "a")).Version <= highest {
		t.Error("the realm differs from the state at its time, or has an old version")
	}
	feed := strings.Split(strings.TrimSpace(s.run("changes", "realm")), "\n")
	if end := feed[len(feed)-1]; !strings.Contains(end, `"restored":true`) || strings.Contains(end, `"key"`) {
		t.Errorf("the feed ends with %.200s", end)
	}
	if _, err := s.client.Commit(ctx, named("cancelled").Add("gems", 1)); !errors.Is(err, catena.ErrRefused) {
		t.Errorf("a cancelled ID gave %v", err)
	}
	if _, err := s.client.Commit(ctx, payment); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("an attempt of the undone payment gave %v", err)
	}
	payment = named("payment").Add("gems", 500)
	if !s.commit(kept).Replay || !s.commit(trade).Replay || s.commit(payment).Counters[0] != 500 || !s.commit(payment).Replay {
		t.Error("an ID has run that must not, or the payment has not run once")
	}
	if _, err := s.client.Commit(ctx, exploit); !errors.Is(err, catena.ErrTooOld) {
		t.Errorf("an undone expiring ID gave %v", err)
	}

	// The archive has the rewind as well, and it can be undone.
	if s.run("restore", dir, "--partition", "realm", "--at", laterAt, "--split-commits"); s.keysOf("realm") != later || s.commit(payment).Counters[0] != 500 || !s.commit(exploit).Replay || s.keysOf("realm") != later {
		t.Error("the rewind was not undone")
	}
	s.run("verify")
	all := s.records()
	archiver.stop()
	var notes strings.Builder
	if _, code := s.commandWithin("3s", &notes, rewind...); code == 0 || !strings.Contains(notes.String(), "must run") || s.keysOf("realm") != later {
		t.Errorf("with no archive being written: %s", &notes)
	}
	whole := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 3})
	whole.run("restore", dir)
	whole.restoresTo(all)
}

func (s *site) commandWithin(timeout string, notes io.Writer, args ...string) (string, int) {
	var out strings.Builder
	code := cli.Main(s.t.Context(), append(args, "--cluster", s.Address(), "--timeout", timeout), &cli.Console{Out: &out, Err: notes})
	return out.String(), code
}

func TestAPartitionInTheMiddleOfTradesGoesBackAndCountsWhatItCuts(t *testing.T) {
	testcluster.Parallel(t)
	s, dir := start(t, launch.Settings{Nodes: 3, Shards: 3}), filepath.Join(t.TempDir(), "archive")
	s.run("feed", "--keep", "1h")
	s.commit(catena.NewTxn("realm").SetCounter("gold", 0))
	s.archiveTo(dir)
	at := s.tickInto("realm")
	var paid atomic.Int64
	stop := keepRunning(t, 12, func(worker, _ int) error {
		txn := catena.NewTxn([]string{"realm", "bank"}[worker%2])
		txn.In("realm").Add("gold", 1).In("bank").Add("gold", -1)
		defer paid.Add(1)
		return s.commitOnceOpen(txn)
	})
	goesOn := func() {
		before := paid.Load()
		eventually(t, "more is paid", func() bool { return paid.Load() > before+50 })
	}
	goesOn()
	cut := int64(strings.Count(s.run("restore", dir, "--partition", "realm", "--at", at, "--split-commits"), `"partitions"`))
	goesOn()
	stop()
	if realm, bank := s.gold("realm"), s.gold("bank"); cut == 0 || bank != -paid.Load() || realm != paid.Load()-cut {
		t.Errorf("of %d payments %d were cut through, and the realm has %d and the bank %d", paid.Load(), cut, realm, bank)
	}
}

func (s *site) tickInto(partition string) (at string) {
	s.commit(catena.NewTxn(partition).Add("ticks", 1))
	return s.lastChange(partition)
}
