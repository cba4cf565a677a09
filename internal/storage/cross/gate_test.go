package cross

import (
	"slices"
	"testing"
	"time"
)

func TestTheGateCountsWhatGuestsMustKeepOfLabels(t *testing.T) {
	h := NewHead(new(Table), 1, 0)
	admitted := func(partitions, nameSize int) (calls int) {
		call := &Whole{Partitions: slices.Repeat([][]byte{make([]byte, nameSize)}, partitions)}
		for range mostWindow {
			if h.Admit(h.NewTurn(time.Time{}, time.Hour, 0), call) {
				calls++
			}
		}
		for len(h.turns) > 0 {
			h.End(h.turns[0])
		}
		return calls
	}
	if calls := admitted(16, 1<<10); calls == 0 || calls*15*16<<10 > 1<<20 {
		t.Errorf("%d calls with the longest labels ask their guests at once", calls)
	}
	if calls := admitted(2, 64); calls != firstWindow {
		t.Errorf("%d trades ask their guests at once; want %d", calls, firstWindow)
	}
}
