package index

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

var lots = Table{Prefix: "lot/", Indexes: map[string]Terms{
	"word": func(_ string, value []byte) []string { return strings.Fields(string(value)) },
}}

type house struct {
	*testing.T
	c         *catena.Client
	partition string
}

func (h house) try(change func(*catena.Run) error) error {
	_, err := h.c.Update(h.Context(), h.partition, change)
	return err
}

func (h house) update(change func(*catena.Run) error) {
	h.Helper()
	if err := h.try(change); err != nil {
		h.Error(err)
	}
}

func (h house) put(table Table, key, value string) {
	h.update(func(run *catena.Run) error { return table.Put(run, table.Prefix+key, []byte(value)) })
}

func (h house) finds(terms catena.Range, limit int, want string) {
	h.Helper()
	var got string
	h.update(func(run *catena.Run) error {
		found, err := lots.Find(run, "word", terms, limit)
		got = ""
		for _, item := range found {
			got += strings.TrimPrefix(item.Key, lots.Prefix)
		}
		return err
	})
	if got != want {
		h.Errorf("%q finds %q, not %q", terms, got, want)
	}
}

func (h house) has(want Faults) func(Faults, error) {
	return func(got Faults, err error) {
		h.Helper()
		if got != want || err != nil {
			h.Errorf("got %+v, %v, not %+v", got, err, want)
		}
	}
}

func TestTables(t *testing.T) {
	testcluster.Parallel(t)
	cluster := testcluster.New(t, testcluster.Options{
		Settings: launch.Settings{Nodes: 1, Shards: 1, Replicas: 1, MinCopies: 1}, MemberFlags: testcluster.PatientService,
	})
	c, err := catena.NewClient(cluster.Address(), &catena.Options{Timeout: 5 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	hasty, err := catena.NewClient(cluster.Address(), &catena.Options{Timeout: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer hasty.Close()
	for name, test := range map[string]func(house){
		"follow their records": followRecords, "are checked and repaired": checkAndRepair, "fill while in use": fillInUse, "refuse bad input": refuseBadInput,
		"pass records that do not fit": passUnfit, "take wide records": takeWide, "pass a busy record": func(h house) { passBusy(h, hasty) },
		"let go of wide records that are stored": letGoOfWide, "pass a busy record whose last run is late": func(h house) { passLate(h, hasty) },
	} {
		t.Run(name, func(t *testing.T) { test(house{t, c, name}) })
	}
}

func followRecords(h house) {
	h.put(lots, "a", "iron axe axe")
	h.put(lots, "b", "iron sword")
	h.put(lots, "c", "iron\x00 ironwood")
	h.finds(Exactly("iron"), 9, "ab")
	h.finds(catena.Prefix("iron"), 9, "abcc")
	h.finds(catena.Range{}, 3, "aab")
	h.put(lots, "a", "steel axe")
	h.update(func(run *catena.Run) error { return lots.Delete(run, "lot/c") })
	h.finds(catena.Range{}, 9, "abab")
	h.finds(catena.Range{Start: "b", End: "sword"}, 9, "ba")
	h.has(Faults{})(lots.Check(h.Context(), h.c, h.partition))
}

func checkAndRepair(h house) {
	h.put(lots, "a", "iron axe")
	h.put(lots, "b", "oak")
	h.update(func(run *catena.Run) error {
		run.Put("lot/a", []byte("steel axe"))
		run.Delete("lot/b")
		return nil
	})
	if h.try(func(run *catena.Run) error { _, err := lots.Find(run, "word", Exactly("iron"), 1); return err }) == nil {
		h.Error("a stale entry has given an answer")
	}
	h.has(Faults{Missing: 1, Stale: 2})(lots.Check(h.Context(), h.c, h.partition))
	h.has(Faults{Missing: 1, Stale: 2})(lots.Repair(h.Context(), h.c, h.partition))
	h.finds(catena.Range{}, 9, "aa")
	h.has(Faults{Stale: 2})(Table{Prefix: lots.Prefix}.Repair(h.Context(), h.c, h.partition))
	h.finds(catena.Range{}, 9, "")
}

func fillInUse(h house) {
	const records = 40
	for i := range records {
		h.put(Table{Prefix: lots.Prefix}, fmt.Sprint(i), "old same")
	}
	var writers sync.WaitGroup
	for i := range records / 2 {
		writers.Go(func() { h.put(lots, fmt.Sprint(2*i), "new same") })
	}
	if _, err := lots.Repair(h.Context(), h.c, h.partition); err != nil {
		h.Error(err)
	}
	writers.Wait()
	h.has(Faults{})(lots.Check(h.Context(), h.c, h.partition))
	if count, err := h.c.Count(h.Context(), h.partition, catena.Prefix(entriesRoot)); count != 2*records {
		h.Errorf("there are %d entries, %v", count, err)
	}
}

func refuseBadInput(h house) {
	for i, mistake := range []func(*catena.Run) error{
		func(run *catena.Run) error { return lots.Put(run, "other", nil) },
		func(run *catena.Run) error { return Table{}.Put(run, "lot/a", nil) },
		func(run *catena.Run) error { _, err := lots.Find(run, "none", Exactly("a"), 1); return err },
		func(run *catena.Run) error { _, err := lots.Find(run, "word", Exactly("a"), 0); return err },
	} {
		if err := h.try(mistake); !errors.Is(err, catena.ErrInvalid) {
			h.Errorf("mistake %d ended with %v", i, err)
		}
	}
}

func passUnfit(h house) {
	var many []string
	for n := range 1500 {
		many = append(many, fmt.Sprint(n))
	}
	plain := Table{Prefix: lots.Prefix}
	h.put(plain, "z", "axe")
	for key, value := range map[string]string{"a": strings.Repeat("x", 2000), "b": strings.Join(many, " ")} {
		h.put(plain, key, value)
		_, repaired := lots.Repair(h.Context(), h.c, h.partition)
		put := h.try(func(run *catena.Run) error { return lots.Put(run, lots.Prefix+key, []byte(value)) })
		for _, err := range []error{repaired, put} {
			if err == nil || !strings.Contains(err.Error(), `"lot/`+key+`"`) {
				h.Errorf("the record %s gives %v", key, err)
			}
		}
		h.finds(Exactly("axe"), 10, "z")
		remove := func(run *catena.Run) error { return lots.Delete(run, lots.Prefix+key) }
		h.update(remove)
		h.put(plain, key, value)
		h.put(lots, key, "bow")
		h.finds(Exactly("bow"), 10, key)
		h.update(remove)
	}
	h.has(Faults{})(lots.Check(h.Context(), h.c, h.partition))
}

// wideTable has so many indexes, in each of which the record "wide" has all the terms that it may.
func wideTable(indexes int) Table {
	table := Table{Prefix: lots.Prefix, Indexes: maps.Clone(lots.Indexes)}
	for i := range indexes {
		table.Indexes[fmt.Sprint(i)] = func(key string, _ []byte) (terms []string) {
			for n := 0; n < MaxTerms && key == "lot/wide"; n++ {
				terms = append(terms, fmt.Sprint(n))
			}
			return terms
		}
	}
	return table
}

func takeWide(h house) {
	h.put(wideTable(1), "wide", "")
	h.put(Table{Prefix: lots.Prefix}, "z", "axe")
	h.has(Faults{Missing: 3*MaxTerms + 1})(wideTable(4).Repair(h.Context(), h.c, h.partition))
	h.has(Faults{})(wideTable(4).Check(h.Context(), h.c, h.partition))

	tooWide := wideTable(6)
	_, repaired := tooWide.Repair(h.Context(), h.c, h.partition)
	for _, err := range []error{repaired, h.try(func(run *catena.Run) error { return tooWide.Put(run, "lot/wide", nil) })} {
		if err == nil || !strings.Contains(err.Error(), `"lot/wide"`) {
			h.Errorf("the record gives %v", err)
		}
	}
	h.update(func(run *catena.Run) error { return tooWide.Delete(run, "lot/wide") })
	h.has(Faults{})(tooWide.Check(h.Context(), h.c, h.partition))
}

// A record's value is the number of its terms, which fill ten indexes in turn.
func letGoOfWide(h house) {
	table := Table{Prefix: lots.Prefix, Indexes: map[string]Terms{}}
	for i := range 10 {
		table.Indexes[fmt.Sprint(i)] = func(_ string, value []byte) (terms []string) {
			all, _ := strconv.Atoi(string(value))
			for n := i; n < all; n += 10 {
				terms = append(terms, fmt.Sprint(n))
			}
			return terms
		}
	}
	store := func(terms int, indexed bool) {
		value := fmt.Append(nil, terms)
		h.update(func(run *catena.Run) error { run.ClearPartition(); run.Put("lot/a", value); return nil })
		entries, _ := table.entriesOf("lot/a", value)
		for some := range slices.Chunk(entries, catena.MaxOperations) {
			h.update(func(run *catena.Run) error {
				for i := 0; i < len(some) && indexed; i++ {
					run.Put(some[i], []byte("lot/a"))
				}
				return nil
			})
		}
	}
	has := func(entries int) {
		h.Helper()
		if count, err := h.c.Count(h.Context(), h.partition, catena.Prefix(entriesRoot)); count != entries || err != nil {
			h.Errorf("there are %d entries, not %d: %v", count, entries, err)
		}
	}
	store(998, true)
	h.update(func(run *catena.Run) error { return table.Delete(run, "lot/a") })
	has(0)
	for _, indexed := range []bool{true, false} {
		store(998, indexed)
		h.put(table, "a", "5")
		has(5)
	}
	store(1980, true)
	if err := h.try(func(run *catena.Run) error { return table.Put(run, "lot/a", []byte("1981")) }); !errors.Is(err, catena.ErrInvalid) {
		h.Errorf("growing gives %v", err)
	}
	for _, terms := range []int{1980, 1000, 100} {
		h.put(table, "a", fmt.Sprint(terms))
		has(terms)
	}
	h.has(Faults{})(table.Check(h.Context(), h.c, h.partition))
}

// The first run meets a conflict, and the second outlasts the deadline. On a slow machine there may be no second.
func passLate(h house, hasty *catena.Client) {
	for runs := 0; runs < 2 && !h.Failed(); {
		runs = 0
		p := &pass{client: hasty, partition: h.partition, mend: true}
		err := p.update(h.Context(), "lot/a", func(run *catena.Run) error {
			_, err := run.Get("lot/a")
			if runs++; runs == 1 {
				h.put(lots, "a", "axe")
			} else {
				time.Sleep(time.Second)
			}
			run.Put("mended", nil)
			return err
		})
		if why := p.skipped.Load(); runs >= 2 && (err != nil || why == nil || !strings.Contains((*why).Error(), `"lot/a"`)) {
			h.Errorf("the busy record is not left out: %v", err)
		} else if runs < 2 && err != nil && !errors.Is(err, catena.ErrRetryable) && !errors.Is(err, catena.ErrUnknown) {
			h.Fatal(err)
		}
	}
}

// The index's function changes the record whenever Repair has read it, so no update of it can win.
func passBusy(h house, hasty *catena.Client) {
	const others = 3 * updatesAtOnce
	txn := catena.NewTxn(h.partition).Put("lot/!", []byte("busy"))
	for i := range others {
		txn.Put(fmt.Sprint("lot/", i), []byte("axe"))
	}
	if _, err := h.c.Commit(h.Context(), txn); err != nil {
		h.Fatal(err)
	}
	table := Table{Prefix: lots.Prefix, Indexes: map[string]Terms{"word": func(key string, value []byte) []string {
		if key == "lot/!" {
			h.update(func(run *catena.Run) error { run.Put(key, value); return nil })
		}
		return []string{string(value)}
	}}}
	h.has(Faults{Missing: others + 1})(table.Check(h.Context(), h.c, h.partition))
	// On a slow machine the time can run out in another way.
	_, err := table.Repair(h.Context(), hasty, h.partition)
	for errors.Is(err, catena.ErrRetryable) || errors.Is(err, catena.ErrUnknown) {
		_, err = table.Repair(h.Context(), hasty, h.partition)
	}
	if !errors.Is(err, catena.ErrConflict) || !strings.Contains(err.Error(), `"lot/!"`) {
		h.Errorf("the busy record gives %v", err)
	}
	h.has(Faults{Missing: 1})(table.Check(h.Context(), h.c, h.partition))
}
