package contract

import (
	"fmt"
	"slices"
	"testing"

	"example.com/catena"
)

func namesOf(items []catena.Item) (names []string) {
	for _, item := range items {
		names = append(names, item.Key)
	}
	return names
}

func TestReverseScansAndCountsOfManyPages(t *testing.T) {
	p, ctx := newPartition(), t.Context()
	var want []string
	for range 11 {
		txn := catena.NewTxn(p)
		for range catena.MaxOperations {
			want = append(want, fmt.Sprintf("%01000d", len(want)))
			txn.Add(want[len(want)-1], 1)
		}
		commit(t, txn)
	}
	if count, err := client.Count(ctx, p, catena.Range{}); count != len(want) || err != nil {
		t.Errorf("counted %d of %d keys: %v", count, len(want), err)
	}
	slices.Reverse(want)
	var paged, whole []catena.Item
	for item, err := range client.BrowseReverse(ctx, p, catena.Range{}) {
		if paged = append(paged, item); err != nil {
			t.Fatal(err)
		}
	}
	_, err := client.Update(ctx, p, func(run *catena.Run) (err error) {
		whole, err = run.ScanReverse(catena.Range{}, 0)
		return err
	})
	if err != nil || !slices.Equal(namesOf(paged), want) || !slices.Equal(namesOf(whole), want) {
		t.Errorf("got %d and %d keys, which are not the %d in reverse: %v", len(paged), len(whole), len(want), err)
	}
}

func TestAReverseScanWithoutRoomSaysWhereToGoOn(t *testing.T) {
	p, all := newPartition(), catena.Range{}
	for _, key := range []string{"a", "\xff"} {
		commit(t, catena.NewTxn(p).Put(key, make([]byte, catena.MaxValueSize)))
	}
	crowded, err := client.Read(t.Context(), catena.NewQuery(p).Paged().Get("a").ScanReverse(all, 0).ScanReverse(all, 0))
	if err != nil {
		t.Fatal(err)
	}
	for _, page := range crowded.Pages {
		s, err := client.Read(t.Context(), catena.NewQuery(p).Paged().Guard(page.Unchanged()).ScanReverse(catena.Range{End: page.Next}, 0))
		if err != nil || page.Count != 0 || page.Next == "" || !slices.Equal(namesOf(s.Pages[0].Items), []string{"\xff"}) {
			t.Errorf("a page of %d keys that goes on at %.9q does not lead to the last key: %v", page.Count, page.Next, err)
		}
	}
}

func TestARunsReverseScanSeesItsChangesAndGuardsWhatItRead(t *testing.T) {
	p := newPartition()
	commit(t, catena.NewTxn(p).Add("1", 1).Add("2", 1).Add("3", 1).Add("8/a", 1).Add("8/b", 1).Add("8/c", 1).Add("8/d", 1).Add("9", 1))
	var seen []string
	_, err := client.Update(t.Context(), p, func(run *catena.Run) error {
		run.DeletePrefix("8/")
		run.Move("9", "4")
		top, err := run.ScanReverse(catena.Range{}, 2)
		if len(seen) == 0 {
			commit(t, catena.NewTxn(p).Add("5", 1))
		}
		seen = append(seen, namesOf(top)...)
		return err
	})
	if want := []string{"4", "3", "5", "4"}; err != nil || !slices.Equal(seen, want) {
		t.Errorf("the runs saw %q, want %q: %v", seen, want, err)
	}
}
