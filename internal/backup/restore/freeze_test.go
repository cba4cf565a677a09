package restore_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
)

func turnedAway(err error, reason catena.Reason) bool {
	e, ok := errors.AsType[*catena.Error](err)
	return ok && e.Outcome == catena.Retryable && e.Reason == reason
}

// partitions reach every shard of these tests' clusters.
const partitions = 40

// expectTurnedAway requires that no shard takes a write or a cancellation.
func (s *site) expectTurnedAway(when string, reason catena.Reason) {
	s.t.Helper()
	for p := range partitions {
		partition := fmt.Sprint("p", p)
		// A write that meets a dead connection first is in doubt, and ends as unknown.
		var written, cancelled error
		eventually(s.t, "a write has a known outcome", func() bool {
			_, written = s.client.Commit(s.t.Context(), catena.NewTxn(partition).WithID(catena.NamedID("late")).Add("gold", 1))
			_, cancelled = s.client.Resolve(s.t.Context(), partition, catena.NamedID("late"))
			return !errors.Is(written, catena.ErrUnknown) && strings.Contains(fmt.Sprint(cancelled), "the cluster is")
		})
		if !turnedAway(written, reason) || errors.Is(cancelled, catena.ErrRefused) {
			s.t.Fatalf("%s, a write to %s gave %v, and its Resolve %v", when, partition, written, cancelled)
		}
	}
}

func (s *site) awaitStatus(text string) {
	s.t.Helper()
	eventually(s.t, "the status says: "+text, func() bool { return strings.Contains(s.run("status"), text) })
}

func (s *site) page() string {
	resp, err := http.Get("http://" + s.Nodes()[0].Address)
	check(s.t, err)
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

// rebuildService loses the members' folders, and starts them without the flag.
func (s *site) rebuildService(without string) {
	s.t.Helper()
	s.KillAll()
	for _, m := range s.Members() {
		m.Args = slices.DeleteFunc(m.Args, func(arg string) bool { return arg == without })
		check(s.t, os.RemoveAll(m.Dir))
	}
	check(s.t, s.StartAll())
	must(s.Wait(s.t.Context(), func(status *admin.Status) error {
		if status.Rebuild == nil || len(status.Rebuild.Reported) < len(s.Nodes()) {
			return errors.New("not all nodes ask for a rebuild")
		}
		return nil
	}))
	s.run("rebuild-membership", "--nodes", fmt.Sprint(len(s.Nodes())))
	check(s.t, s.WaitWhole(s.t.Context()))
}

func TestAFreezeOutlastsEveryFailure(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 4, Shards: 4})
	first := func(p int) *catena.Txn {
		return catena.NewTxn(fmt.Sprint("p", p)).WithID(catena.NamedID("first")).Add("gold", 1)
	}
	for p := range partitions {
		s.commit(first(p))
	}
	expectFrozen := func(when string) {
		t.Helper()
		s.expectTurnedAway(when, catena.ReasonFrozen)
		for p := range partitions {
			if gold := must(s.client.Get(t.Context(), fmt.Sprint("p", p), "gold")); gold.Counter != 1 || !s.commit(first(p)).Replay {
				t.Fatalf("%s, p%d has %d gold, or its write does not replay", when, p, gold.Counter)
			}
		}
		s.awaitStatus("the cluster is frozen")
	}

	s.run("wait")
	testcluster.Kill(s.Members()...)
	s.freezeWithoutService()
	expectFrozen("without a membership service")
	s.backup()
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))

	head := must(s.Chain(t.Context(), 0))[0]
	head.Kill()
	expectFrozen("after a failover")
	check(t, errors.Join(os.RemoveAll(head.Dir), head.Start(), s.WaitWhole(t.Context())))
	s.run("wait", "--nodes", "4")
	expectFrozen("after a head has lost its disk")

	s.KillAll()
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))
	expectFrozen("after everything was killed")
	s.rebuildService("")
	expectFrozen("after a rebuild of the membership service")
	eventually(t, "the page says so", func() bool { return strings.Contains(s.page(), "<h1>Frozen") })
	s.run("verify")

	s.run("thaw")
	s.KillAll()
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))
	for p := range partitions {
		if r := s.commit(catena.NewTxn(fmt.Sprint("p", p)).WithID(catena.NamedID("late")).Add("gold", 1)); r.Counters[0] != 2 {
			t.Errorf("after the thaw, the write that was turned away gives %+v", r)
		}
	}
	s.awaitStatus("4 take writes")
}

func TestAnUnavailableShardKeepsNoOtherFrozen(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 2, Shards: 100, Replicas: 1})
	s.run("wait")
	s.run("freeze")
	// The heads tell the service with their next heartbeats.
	s.awaitStatus("the cluster is frozen")
	s.Nodes()[1].Kill()
	var notes strings.Builder
	args := []string{"thaw", "--cluster", s.Nodes()[0].Address, "--timeout", "1s"}
	if code := cli.Main(t.Context(), args, &cli.Console{Out: &notes, Err: &notes}); code != 1 || !strings.Contains(notes.String(), "Some shards may be frozen") {
		t.Errorf("exit code %d: %s", code, &notes)
	}
	s.awaitStatus("only 50 of 100 shards are known to be frozen")
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))
	s.run("thaw")
	s.awaitStatus("100 take writes")
}

func TestAFrozenWriteIsRetryableInEveryProtocol(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 2})
	s.run("freeze")
	s.run("freeze")
	base := "http://" + s.Nodes()[0].Address

	resp, err := http.Post(base+"/v1/commit", "application/json", strings.NewReader(`{"partition": "p", "id": "a", "ops": [{"key": "gold", "add": 1}]}`))
	check(t, err)
	defer resp.Body.Close()
	body := string(must(io.ReadAll(resp.Body)))
	if resp.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, `"RETRYABLE"`) || !strings.Contains(body, `"FROZEN"`) || !strings.Contains(body, "catena thaw") {
		t.Errorf("JSON: %s %s", resp.Status, body)
	}

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	request := new(api.CommitRequest)
	check(t, protojson.Unmarshal([]byte(`{"partition": "p", "id": "a", "ops": [{"key": "gold", "add": 1}]}`), request))
	_, err = api.NewCatenaClient(&http.Client{Transport: transport}, base, connect.WithGRPC()).Commit(t.Context(), request)
	if failure := api.Failure[*api.CommitResponse](err); connect.CodeOf(err) != connect.CodeUnavailable || failure.GetReason() != api.Reason_FROZEN {
		t.Errorf("gRPC: %v, with %v", err, failure)
	}

	var notes strings.Builder
	if _, code := s.command("", &notes, "put", "p", "k", "v"); code != 6 || !strings.Contains(notes.String(), "frozen") {
		t.Errorf("the command: exit code %d, and %s", code, &notes)
	}
}

func TestANewClusterStaysClosedUntilItIsRestored(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 2})
	old.commit(catena.NewTxn("p1").Add("gold", 7))
	dir := old.backup()
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 3, Shards: 3, AwaitRestore: true})
	expectClosed := func(when string) {
		t.Helper()
		s.expectTurnedAway(when, catena.ReasonNotRestored)
		if _, err := s.client.Get(t.Context(), "p1", "gold"); !turnedAway(err, catena.ReasonNotRestored) {
			t.Fatalf("%s, a read gave %v", when, err)
		}
		s.awaitStatus("3 of 3 shards serve no call, since they await a restore")
	}
	expectClosed("at first")
	s.refuses("closed until it is restored", "thaw")
	s.refuses("awaits a restore", "backup", t.TempDir())
	s.rebuildService("--await-restore")
	expectClosed("after a rebuild by members without the flag")

	// A freeze lets an operator look at the restored data before any client changes it.
	s.run("freeze")
	s.run("restore", dir)
	s.expectTurnedAway("after the restore", catena.ReasonFrozen)
	s.run("thaw")
	s.rebuildService("")
	if r := s.commit(catena.NewTxn("p1").Add("gold", 1)); r.Counters[0] != 8 {
		t.Errorf("the restored counter went to %d", r.Counters[0])
	}
}

func TestAClosedClusterCanBeOpenedEmpty(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 2, AwaitRestore: true})
	s.run("thaw", "--without-restore")
	s.KillAll()
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))
	for p := range partitions {
		s.commit(catena.NewTxn(fmt.Sprint("p", p)).Add("gold", 1))
	}
}

// Each trader repeats its present trade, under one ID, until a cluster applies it. It tries both clusters all the time,
// as a fleet does whose addresses change slowly. A head of the old cluster dies as the freeze begins.
func TestACutOverUnderLoadLosesNoTrade(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old, next := start(t, launch.Settings{Nodes: 4, Shards: 8}), start(t, launch.Settings{Nodes: 3, Shards: 5, AwaitRestore: true})
	const traders = 48
	var onOld, onNext atomic.Int64
	var frozen atomic.Bool
	var done [traders]int64
	stop := keepRunning(t, traders, func(trader, round int) error {
		txn := catena.NewTxn(fmt.Sprint("realm-", trader%16)).WithID(catena.NamedID(fmt.Sprint(trader, "-", round))).
			Add(fmt.Sprint("gold-", trader), -1).Add(fmt.Sprint("swords-", trader), 1)
		for s, other := old, next; t.Context().Err() == nil; s, other = other, s {
			tooLate := s == old && frozen.Load()
			switch result, err := s.client.Commit(t.Context(), txn); {
			case err == nil && (tooLate && !result.Replay || result.Counters[1] != int64(round)+1):
				return fmt.Errorf("trade %d gave %+v; the cluster was frozen: %v", round, result, tooLate)
			case err == nil:
				map[*site]*atomic.Int64{old: &onOld, next: &onNext}[s].Add(1)
				done[trader]++
				return nil
			case !errors.Is(err, catena.ErrRetryable) && !errors.Is(err, catena.ErrUnknown):
				return err
			}
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	awaitCount(t, "the old cluster is busy", &onOld, 5000)

	var failure sync.WaitGroup
	failure.Go(must(old.Chain(t.Context(), 3))[0].Kill)
	began := time.Now()
	old.run("freeze")
	frozen.Store(true)
	failure.Wait()
	dir := old.backup()
	next.run("freeze")
	next.run("restore", dir)
	// For as long as the old cluster answers reads, the new one has taken no write that they could miss.
	next.expectTurnedAway("while the old cluster runs", catena.ReasonFrozen)
	old.KillAll()
	old.client.Close()
	next.run("thaw")
	t.Logf("writes were stopped for %v", time.Since(began))
	awaitCount(t, "the new cluster is busy", &onNext, 5000)
	stop()

	for trader, trades := range done {
		has := must(next.client.Read(t.Context(), catena.NewQuery(fmt.Sprint("realm-", trader%16)).Get(fmt.Sprint("gold-", trader), fmt.Sprint("swords-", trader))))
		if has.Values[0].Counter != -trades || has.Values[1].Counter != trades {
			t.Errorf("trader %d made %d trades, and has %d gold and %d swords", trader, trades, has.Values[0].Counter, has.Values[1].Counter)
		}
	}
	t.Logf("%d trades on the old cluster and %d on the new one", onOld.Load(), onNext.Load())
}

func TestAPlannedPowerDown(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 4, Shards: 4})
	for p := range partitions {
		s.commit(catena.NewTxn(fmt.Sprint("p", p)).Add("gold", 1))
	}
	s.run("wait")
	s.run("freeze")
	want := s.records()
	for _, group := range [][]*testcluster.Process{s.Members(), s.Nodes()} {
		var stops sync.WaitGroup
		for _, p := range group {
			stops.Go(func() {
				if err := p.Stop(patience); err != nil {
					t.Error(err)
				}
			})
		}
		stops.Wait()
	}
	check(t, errors.Join(s.StartAll(), s.WaitWhole(t.Context())))
	s.expectTurnedAway("after the start", catena.ReasonFrozen)
	if got := s.records(); !slices.Equal(got, want) {
		t.Errorf("%d records came back of %d", len(got), len(want))
	}
	s.run("thaw")
	s.commit(catena.NewTxn("p1").Add("gold", 1))
}

// A machine that has lost its power closes no connection.
func TestAFreezeLeavesAHungHeadOnceItIsReplaced(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s := start(t, launch.Settings{Nodes: 4, Shards: 4})
	s.run("wait")
	chain := must(s.Chain(t.Context(), 0))
	chain[0].Pause()
	// One call to that head would take longer.
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
	defer cancel()
	var notes strings.Builder
	if code := cli.Main(ctx, []string{"freeze", "--cluster", chain[1].Address}, &cli.Console{Out: &notes, Err: &notes}); code != 0 {
		t.Fatalf("exit code %d: %s", code, &notes)
	}
	chain[0].Resume()
	s.expectTurnedAway("after the head's return", catena.ReasonFrozen)
}
