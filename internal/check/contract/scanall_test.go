package contract

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/catena"
)

// The keys alone are more than one request may read from the disk.
func TestScanAllTakesARangeWhoseGuardsNoRequestCouldCheckAtOnce(t *testing.T) {
	const keys = 80_000
	p := newPartition()
	name := func(i int) string { return fmt.Sprintf("%06d%s", i, strings.Repeat("k", 1000)) }
	for first := 0; first < keys; first += catena.MaxOperations {
		txn := catena.NewTxn(p)
		for i := range catena.MaxOperations {
			txn.SetCounter(name(first+i), 1)
		}
		commit(t, txn)
	}
	items, err := client.ScanAll(t.Context(), p, catena.Range{})
	if err != nil || len(items) != keys {
		t.Fatalf("got %d keys, and %v", len(items), err)
	}
	for i, item := range items {
		if item.Key != name(i) {
			t.Fatalf("item %d is %.6s", i, item.Key)
		}
	}
	_, err = client.Update(t.Context(), p, func(run *catena.Run) error {
		_, err := run.Scan(catena.Range{}, 0)
		run.DeletePrefix("")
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
		if _, err := run.Scan(catena.Range{}, 0); err != nil {
			return err
		}
		commit(t, catena.NewTxn(p).Add("hot", 1))
		// The last run meets the deadline in a read.
		if deadline, _ := ctx.Deadline(); time.Until(deadline) < 500*time.Millisecond {
			<-ctx.Done()
		}
		_, err := run.Scan(catena.Range{}, 0)
		return err
	})
	if !errors.Is(err, catena.ErrConflict) || !strings.Contains(err.Error(), "starved by writers") {
		t.Fatal(err)
	}
}
