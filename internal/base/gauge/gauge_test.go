package gauge

import (
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestQuickOperationsHideNoLongOne(t *testing.T) {
	var w Waits
	for range 1000 {
		w.Add(100 * time.Microsecond)
	}
	w.Add(100 * time.Millisecond)
	if seconds, ok := w.Take(); !ok || seconds < 0.045 || seconds > 0.055 {
		t.Errorf("half of the time went to an operation of 100 ms, and the reading is %v s", seconds)
	}
	if _, ok := w.Take(); ok {
		t.Error("a period with no operation has a reading")
	}
}

func TestOnlyReadingsInARowMakeACondition(t *testing.T) {
	var r Recent
	for i := range Lasting {
		if r.Range().Least > 0 {
			t.Fatalf("%d readings make a condition", i)
		}
		r.Note(5, true)
		r.Note(0, false)
	}
	if got := r.Range(); got != (cluster.Range{Known: true, Least: 5, Most: 5}) {
		t.Errorf("got %+v", got)
	}
	if r.Note(1, true); r.Range().Least != 1 || r.Mean() != 4 {
		t.Errorf("after a good reading: %+v, mean %v", r.Range(), r.Mean())
	}
	for range staleAfter + 1 {
		r.Note(0, false)
	}
	if r.Range().Known {
		t.Error("old readings are kept for ever")
	}
}
