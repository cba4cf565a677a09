package contract

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena"
)

// failingRuns are functions that fail, and in ways that the ID's record has no part in.
func failingRuns(t *testing.T, p string) map[string]func(*catena.Run) error {
	return map[string]func(*catena.Run) error{
		"an invalid read":   func(run *catena.Run) error { _, err := run.Get(""); return err },
		"an invalid change": func(run *catena.Run) error { run.Move("", "to"); return nil },
		"a negative price":  func(run *catena.Run) error { run.Spend("gold", -1); return nil },
		"an empty prefix":   func(run *catena.Run) error { run.DeletePrefix(""); return nil },
		"reads that conflict": func(run *catena.Run) error {
			_, _ = run.Get("hot") // a failure would fail the next read
			commit(t, catena.NewTxn(p).Add("hot", 1))
			_, err := run.Get("other")
			return err
		},
	}
}

func reward(run *catena.Run) error {
	run.Add("gold", 1)
	return nil
}

func TestARepeatedUpdateGetsItsOutcomeHoweverItsFunctionFails(t *testing.T) {
	p, id := newPartition(), catena.NamedID("order")
	first, err := client.UpdateWithID(t.Context(), p, id, reward)
	if err != nil {
		t.Fatal(err)
	}
	for name, fn := range failingRuns(t, p) {
		if again, err := client.UpdateWithID(t.Context(), p, id, fn); err != nil || !again.Replay || again.Version != first.Version {
			t.Errorf("after %s got %+v, %v", name, again, err)
		}
	}
}

func TestAnUpdateThatFailsLeavesItsIDFree(t *testing.T) {
	p := newPartition()
	for name, fn := range failingRuns(t, p) {
		want, runs := catena.ErrInvalid, 0
		if name == "reads that conflict" {
			want = catena.ErrConflict
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := client.UpdateWithID(ctx, p, catena.NamedID(name), func(run *catena.Run) error {
			err := fn(run)
			if runs++; runs == 3 {
				cancel()
			}
			return err
		})
		if cancel(); !errors.Is(err, want) {
			t.Errorf("%s gave %v", name, err)
		}
		if _, err := client.UpdateWithID(t.Context(), p, catena.NamedID(name), reward); err != nil {
			t.Errorf("after %s the ID gave %v", name, err)
		}
	}
}

func TestScansWithALimitPassWhatTheRunHasDeleted(t *testing.T) {
	name := func(i int) string { return fmt.Sprintf("%d/%04d", i/2000, i) }
	for what, c := range map[string]struct {
		remove func(*catena.Run) error
		first  int
	}{
		"a prefix": {func(run *catena.Run) error { run.DeletePrefix("0/"); return nil }, 2000},
		"single keys": {func(run *catena.Run) error {
			for i := range 900 {
				run.Delete(name(i))
			}
			return nil
		}, 900},
		"the first, again and again": {func(run *catena.Run) error {
			for range 600 {
				first, err := run.Scan(catena.Range{}, 1)
				if err != nil {
					return err
				}
				run.Delete(first[0].Key)
			}
			return nil
		}, 600},
	} {
		p := newPartition()
		fillCounters(t, p, 3000, name)
		var first []catena.Item
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		_, err := client.Update(ctx, p, func(run *catena.Run) (err error) {
			if err = c.remove(run); err == nil {
				first, err = run.Scan(catena.Range{}, 1)
			}
			return err
		})
		if cancel(); err != nil || len(first) != 1 || first[0].Key != name(c.first) {
			t.Errorf("after deleting %s the scan found %v, and the update ended with %v", what, first, err)
		}
	}
}

// Pages of one key stand for those that large values fill, and the gets for most of their guards.
func TestARunReadsMorePagesThanARequestHasGuards(t *testing.T) {
	const keys = 100
	p, runs := newPartition(), 0
	name := func(i int) string { return fmt.Sprintf("k%04d", i) }
	fillCounters(t, p, keys, name)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	result, err := client.Update(ctx, p, func(run *catena.Run) error {
		var missing []string
		for i := range catena.MaxOperations - keys/2 {
			missing = append(missing, fmt.Sprint("missing", i))
		}
		_, _ = run.GetMany(missing...) // a failure would fail the next read
		sum := int64(0)
		for rest := (catena.Range{End: name(keys)}); ; {
			items, err := run.Scan(rest, 1)
			if err != nil {
				return err
			} else if len(items) == 0 {
				break
			}
			sum, rest.Start = sum+items[0].Counter, items[0].Key+"\x00"
		}
		if runs++; runs == 1 {
			commit(t, catena.NewTxn(p).Add(name(5), 1))
		}
		run.SetCounter("sum", sum)
		return nil
	})
	if err != nil || runs != 2 || result.Counters[0] != keys+1 {
		t.Fatalf("got %+v and %v after %d runs", result, err, runs)
	}
}

// A scan passes over what the run has deleted, so its pages do not adjoin. Each run has just as many operations as it may.
func TestAScanAmongDeletedPrefixesIsOneOperation(t *testing.T) {
	player := func(i int) string { return fmt.Sprintf("%04d/", i) }
	for what, c := range map[string]struct{ getsBefore, deleted, getsAfter, puts int }{
		"changes":     {deleted: 50, puts: 949},
		"gets before": {getsBefore: 998, deleted: 1},
		"gets after":  {deleted: 50, getsAfter: 949},
	} {
		p := newPartition()
		fillCounters(t, p, catena.MaxOperations, func(i int) string { return fmt.Sprint(player(i/10), i%10) })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		var found []string
		_, err := client.Update(ctx, p, func(run *catena.Run) error {
			var others []string
			for i := range c.getsBefore + c.getsAfter + c.puts {
				others = append(others, fmt.Sprint("other", i))
			}
			_, _ = run.GetMany(others[:c.getsBefore]...) // a failure would fail the next read
			for i := range c.deleted {
				run.DeletePrefix(player(i))
			}
			first, err := run.Scan(catena.Range{}, 1)
			if err != nil {
				return err
			}
			if found = append(found, first[0].Key); len(found) == 1 {
				commit(t, catena.NewTxn(p).Add("0000between", 1))
			}
			for _, key := range others[:c.puts] {
				run.Put(key, nil)
			}
			_, err = run.GetMany(others[:c.getsAfter]...)
			return err
		})
		if cancel(); err != nil || !slices.Equal(found, []string{player(c.deleted) + "0", "0000between"}) {
			t.Errorf("beside %s the runs found %q, and ended with %v", what, found, err)
		}
	}
}

func TestARunScansMoreMovedValuesThanOneReplyHolds(t *testing.T) {
	const size = 3 << 20
	p, slots := newPartition(), []string{"1", "2", "3"}
	for _, slot := range slots {
		commit(t, catena.NewTxn(p).Put("guest/"+slot, slices.Repeat([]byte(slot), size)))
	}
	var found []catena.Item
	_, err := client.Update(t.Context(), p, func(run *catena.Run) (err error) {
		for _, slot := range slots {
			run.Move("guest/"+slot, "alice/"+slot)
		}
		found, err = run.Scan(catena.Prefix("alice/"), 0)
		return err
	})
	if err != nil || !slices.EqualFunc(found, slots, func(item catena.Item, slot string) bool {
		return item.Key == "alice/"+slot && len(item.Bytes) == size && item.Bytes[0] == slot[0]
	}) {
		t.Errorf("got %d items and %v", len(found), err)
	}
}
