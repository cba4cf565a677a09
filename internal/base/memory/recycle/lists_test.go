package recycle

import (
	"testing"

	"example.com/catena/internal/base/memory/poison"
)

func TestAListComesBackEmptyUnlessItIsHuge(t *testing.T) {
	var lists Lists[int64]
	reused := false
	// A pool may drop any one list.
	for range 100 {
		list := []int64{1, 2, 3}
		lists.Give(list)
		if poison.On && list[0] == 1 {
			t.Fatal("a list that was given back is not spoilt")
		}
		again := lists.Take()
		if reused = reused || cap(again) > 0; len(again) > 0 {
			t.Fatalf("a list has %v", again)
		}
	}
	if !reused {
		t.Error("no list was used again")
	}
	var huge Lists[int64]
	if huge.Give(make([]int64, mostKept/8+1)); huge.Take() != nil {
		t.Error("a huge list was kept")
	}
}
