package contract

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"example.com/catena"
)

func TestAnErrorNamesItsOperation(t *testing.T) {
	txn := catena.NewTxn(newPartition()).Guard(catena.Absent("x")).Add("a", 1).Spend("gold", 1)
	replayIs := replayCheck(t)
	for _, replay := range []bool{false, true} {
		_, err := client.Commit(t.Context(), txn)
		if e := expect(t, err, catena.Refused, catena.ReasonBelowFloor); e.Op != 1 || e.Key != "gold" || e.ID != txn.ID() || !replayIs(e.Replay, replay) {
			t.Fatalf("got %+v", e)
		}
	}
}

func TestVersionsNeverRepeat(t *testing.T) {
	p := newPartition()
	first := commit(t, catena.NewTxn(p).Put("k", nil)).Version
	commit(t, catena.NewTxn(p).Require(catena.VersionIs("k", first)).Delete("k"))
	second := commit(t, catena.NewTxn(p).Put("k", nil)).Version
	if s := read(t, catena.NewQuery(p).Get("k")); second <= first || s.Values[0].Version != second || s.Version < second {
		t.Fatalf("versions %d and %d, and then %+v", first, second, s)
	}
	_, err := client.Commit(t.Context(), catena.NewTxn(p).Require(catena.VersionIs("k", first)))
	expect(t, err, catena.Refused, catena.ReasonVersionDiffers)
}

func TestPartitionsKeepKeysAndIDsApart(t *testing.T) {
	// With more partitions than shards, some share one, and their names are prefixes of each other.
	names := []string{newPartition() + "/"}
	for range 12 {
		names = append(names, names[len(names)-1]+"k")
	}
	replayIs := replayCheck(t)
	for i, p := range names {
		if r := commit(t, catena.NewTxn(p).WithID(catena.NamedID("k")).ClearPartition().Add("k", int64(i))); !replayIs(r.Replay, false) {
			t.Fatalf("%q replayed another partition's ID", p)
		}
	}
	for i, p := range names {
		if items := read(t, catena.NewQuery(p).Scan(catena.Range{}, 0)).Pages[0].Items; len(items) != 1 || items[0].Counter != int64(i) {
			t.Fatalf("%q holds %+v", p, items)
		}
	}
}

func TestOneIDFromManyCallersAppliesOnce(t *testing.T) {
	p := newPartition()
	const ids, callers = 50, 8
	var results [callers][ids]catena.Result
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			for i := range ids {
				result, err := client.Commit(t.Context(), catena.NewTxn(p).WithID(catena.NamedID(fmt.Sprint(i))).Add("n", 1))
				if result.Replay = false; err != nil {
					t.Error(err)
				}
				results[caller][i] = result
			}
		})
	}
	all.Wait()
	for caller := range callers {
		if !reflect.DeepEqual(results[caller], results[0]) || results[0][ids-1].Counters[0] != ids {
			t.Fatalf("the callers saw %v and %v", results[0], results[caller])
		}
	}
}

func TestResolveRacesWithCommit(t *testing.T) {
	p, applied := newPartition(), int64(0)
	for range 200 {
		txn := catena.NewTxn(p).Add("n", 1)
		id, committed := txn.ID(), make(chan error)
		go func() {
			_, err := client.Commit(t.Context(), txn)
			committed <- err
		}()
		_, resolved := client.Resolve(t.Context(), p, id)
		if err := <-committed; err != nil || resolved != nil {
			expect(t, err, catena.Refused, catena.ReasonCancelled)
			expect(t, resolved, catena.Refused, catena.ReasonCancelled)
		} else {
			applied++
		}
	}
	if n := read(t, catena.NewQuery(p).Get("n")).Values[0].Counter; n != applied {
		t.Fatalf("%d were reported applied, and the counter is %d", applied, n)
	}
}

func TestSpreadReadsSeeTheLastWrite(t *testing.T) {
	spread, err := catena.NewClient(address, &catena.Options{SpreadReads: true})
	if err != nil {
		t.Fatal(err)
	}
	defer spread.Close()
	p := newPartition()
	for range 200 {
		want := commit(t, catena.NewTxn(p).Add("n", 1)).Counters[0]
		if v, err := spread.Get(t.Context(), p, "n"); err != nil || v.Counter != want {
			t.Fatalf("got %+v, %v after writing %d", v, err, want)
		}
	}
}

func TestScansOfManyPages(t *testing.T) {
	p := newPartition()
	var want []string
	for batch := range 5 {
		txn := catena.NewTxn(p)
		for i := range 500 {
			want = append(want, fmt.Sprintf("k%d%03d", batch, i))
			txn.Put(want[len(want)-1], make([]byte, 4000))
		}
		commit(t, txn)
	}
	var streamed []catena.Item
	for item, err := range client.Browse(t.Context(), p, catena.Prefix("k")) {
		if streamed = append(streamed, item); err != nil {
			t.Fatal(err)
		}
	}
	whole, err := client.ScanAll(t.Context(), p, catena.Prefix("k"))
	if err != nil || !reflect.DeepEqual(whole, streamed) ||
		!slices.EqualFunc(whole, want, func(item catena.Item, key string) bool { return item.Key == key }) {
		t.Fatalf("got %d and %d of %d keys, error %v", len(whole), len(streamed), len(want), err)
	}
}

// Each run reads two counters in separate calls, and checks that they agree.
func TestUpdateUnderContention(t *testing.T) {
	p := newPartition()
	const callers, each = 8, 20
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for range each {
				_, err := client.Update(t.Context(), p, func(run *catena.Run) error {
					a, err := run.Get("a")
					if err != nil {
						return err
					}
					b, err := run.Get("b")
					if err == nil && a.Counter != -b.Counter {
						t.Errorf("a run saw %d and %d", a.Counter, b.Counter)
					}
					run.SetCounter("a", a.Counter+1)
					run.SetCounter("b", b.Counter-1)
					return err
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	if a := read(t, catena.NewQuery(p).Get("a")).Values[0].Counter; a != callers*each {
		t.Fatalf("%d updates left the counter at %d", callers*each, a)
	}
}

func TestUpdateAdmitsNoPhantom(t *testing.T) {
	p, errFull := newPartition(), errors.New("full")
	const seats = 5
	var all sync.WaitGroup
	for caller := range 4 * seats {
		all.Go(func() {
			_, err := client.Update(t.Context(), p, func(run *catena.Run) error {
				taken, err := run.Scan(catena.Prefix("seat/"), 0)
				if len(taken) >= seats {
					return errFull
				}
				run.Put(fmt.Sprint("seat/", caller), nil)
				return err
			})
			if err != nil && !errors.Is(err, errFull) {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if taken := read(t, catena.NewQuery(p).Scan(catena.Range{}, 0)).Pages[0].Items; len(taken) != seats {
		t.Fatalf("%d of %d seats are taken", len(taken), seats)
	}
}

func TestUpdateWithIDCanBeRepeated(t *testing.T) {
	p, errPoor := newPartition(), errors.New("poor")
	buy := func(id string) (catena.Result, error) {
		return client.UpdateWithID(t.Context(), p, catena.NamedID(id), func(run *catena.Run) error {
			gold, err := run.Get("gold")
			if err == nil && gold.Counter == 0 {
				return errPoor
			}
			run.Spend("gold", 1)
			return err
		})
	}
	if _, err := buy("early"); !errors.Is(err, errPoor) {
		t.Fatal(err)
	}
	commit(t, catena.NewTxn(p).Add("gold", 1))
	_, err := buy("early")
	expect(t, err, catena.Refused, catena.ReasonCancelled)
	replayIs := replayCheck(t)
	for _, replay := range []bool{false, true} {
		if result, err := buy("order"); err != nil || !replayIs(result.Replay, replay) || result.Counters[0] != 0 {
			t.Fatalf("got %+v, %v", result, err)
		}
	}
}

// What a run reads after its own changes must be what the server makes of them.
func TestARunReadsItsOwnChanges(t *testing.T) {
	p, random := newPartition(), rand.New(rand.NewPCG(3, 4))
	keys := []string{"a", "a1", "a2", "b", "b1", "b2", "c", "c1"}
	pick := func() string { return keys[random.IntN(len(keys))] }
	compared := 0
	for range 300 {
		r, limit, key := catena.Range{Start: pick()}, random.IntN(4), pick()
		var seen []catena.Item
		_, err := client.Update(t.Context(), p, func(run *catena.Run) (err error) {
			for range 1 + random.IntN(5) {
				randomStep(run, random, pick)
			}
			if seen, err = run.Scan(r, limit); err != nil {
				return err
			}
			v, err := run.Get(key)
			seen = append(seen, catena.Item{Value: v})
			return err
		})
		if errors.Is(err, catena.ErrRefused) {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		s := read(t, catena.NewQuery(p).Scan(r, limit).Get(key))
		want := append(s.Pages[0].Items, catena.Item{Value: s.Values[0]})
		if compared++; !slices.EqualFunc(seen, want, func(a, b catena.Item) bool {
			return a.Key == b.Key && a.Kind == b.Kind && a.Counter == b.Counter && string(a.Bytes) == string(b.Bytes) &&
				(a.Version == 0 || a.Version == b.Version)
		}) {
			t.Fatalf("the run saw %+v, and the server has %+v", seen, want)
		}
	}
	if compared < 100 {
		t.Fatalf("only %d runs committed", compared)
	}
}

func randomStep(run *catena.Run, random *rand.Rand, pick func() string) {
	switch n := random.Int64N(100); random.IntN(13) {
	case 0:
		run.Put(pick(), fmt.Append(nil, n))
	case 1, 2, 3:
		run.SetCounter(pick(), n)
	case 4, 5:
		run.Add(pick(), n)
	case 6:
		run.Delete(pick())
	case 7:
		run.DeletePrefix(pick())
	case 8:
		to := pick()
		run.Delete(to)
		run.Move(pick(), to)
	case 9, 10, 11:
		_, _ = run.Scan(catena.Range{Start: pick(), End: pick()}, random.IntN(4)) // a failure would fail the run
	default:
		_, _ = run.Get(pick()) // a failure would fail the run
	}
}
