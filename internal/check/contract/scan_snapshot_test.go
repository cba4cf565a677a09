package contract

import (
	"context"
	"fmt"
	"iter"
	"testing"

	"example.com/catena"
)

func TestAScanShowsNoPartOfATradeThatCommitsMeanwhile(t *testing.T) {
	t.Parallel()
	p := newPartition()
	for batch := range 3 {
		txn := catena.NewTxn(p)
		for i := range 900 {
			txn.Add(fmt.Sprint("m", batch, i), 1)
		}
		commit(t, txn)
	}
	from, to := "alice/sword", "zoe/sword"
	commit(t, catena.NewTxn(p).Put(from, []byte("steel")))
	for _, scan := range []func(context.Context, string, catena.Range) iter.Seq2[catena.Item, error]{client.Scan, client.ScanReverse} {
		swords := 0
		for item, err := range scan(t.Context(), p, catena.Range{}) {
			if err != nil {
				t.Fatal(err)
			}
			if item.Key == from {
				commit(t, catena.NewTxn(p).Move(from, to))
			}
			if item.Key == from || item.Key == to {
				swords++
			}
		}
		if from, to = to, from; swords != 1 {
			t.Errorf("a scan has %d swords", swords)
		}
	}
}
