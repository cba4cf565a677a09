package contract

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena"
)

func fillCounters(t *testing.T, partition string, keys int, name func(int) string) {
	for first := 0; first < keys; first += catena.MaxOperations {
		txn := catena.NewTxn(partition)
		for i := range catena.MaxOperations {
			txn.SetCounter(name(first+i), 1)
		}
		commit(t, txn)
	}
}

// The keys alone are more than one request may read from the disk.
func TestScanAllTakesARangeWhoseGuardsNoRequestCouldCheckAtOnce(t *testing.T) {
	const keys = 80_000
	p := newPartition()
	name := func(i int) string { return fmt.Sprintf("%06d%s", i, strings.Repeat("k", 1000)) }
	fillCounters(t, p, keys, name)
	// With the race detector, 80 MB can take longer than a call's default time.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	items, err := client.ScanAll(ctx, p, catena.Range{})
	if err != nil || len(items) != keys {
		t.Fatalf("got %d keys, and %v", len(items), err)
	}
	for i, item := range items {
		if item.Key != name(i) {
			t.Fatalf("item %d is %.6s", i, item.Key)
		}
	}
	_, err = client.Update(ctx, p, func(run *catena.Run) error {
		_, err := run.Scan(catena.Range{}, 0)
		run.ClearPartition()
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestARunThatWritersStarveSaysSo(t *testing.T) {
	p := newPartition()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := client.Update(ctx, p, func(run *catena.Run) error {
		if _, err := run.Scan(catena.Prefix("hot"), 0); err != nil {
			return err
		}
		commit(t, catena.NewTxn(p).Add("hot", 1))
		// The last run meets the deadline in a read.
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < 500*time.Millisecond {
			<-ctx.Done()
		}
		_, err := run.Scan(catena.Prefix("other"), 0)
		return err
	})
	if !errors.Is(err, catena.ErrConflict) || !strings.Contains(err.Error(), "starved by writers") {
		t.Fatal(err)
	}
}

// By the last page the replica has the first one's guard from memory, and must still see a key added to it.
func TestAChangeToAnEarlyPageRestartsTheRun(t *testing.T) {
	const keys = 25_000
	p := newPartition()
	fillCounters(t, p, keys, func(i int) string { return fmt.Sprintf("k%06d", i) })
	var found []int
	_, err := client.Update(t.Context(), p, func(run *catena.Run) error {
		items, err := run.Scan(catena.Prefix("k"), 0)
		if err != nil {
			return err
		}
		if found = append(found, len(items)); len(found) == 1 {
			commit(t, catena.NewTxn(p).Add("k000500/new", 1))
		}
		_, err = run.Get("other")
		return err
	})
	if err != nil || !slices.Equal(found, []int{keys, keys + 1}) {
		t.Fatalf("the runs found %v keys, and ended with %v", found, err)
	}
}
