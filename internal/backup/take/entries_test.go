package take

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/scripted"
	"example.com/catena/internal/base/protocol/changes"
)

func TestNoTimeIsOfferedAtWhichALargeValueIsMissing(t *testing.T) {
	a, e := scripted.Archive(t), &format.Entry{Number: 1, Run: 1, Places: make([]format.Place, 2)}
	read := func(time, blurFrom int64, behind bool) protocol.PlaceRead {
		return protocol.PlaceRead{Next: make([]changes.Place, 1), Time: time, BlurFrom: blurFrom, Behind: behind}
	}
	for i, step := range []struct {
		first, second protocol.PlaceRead
		through       int64
	}{
		{read(5, 0, false), read(6, 0, false), 5},
		{read(40, 30, true), read(50, 0, false), 30},
		{read(70, 45, false), read(60, 0, false), 30},
		// The second blur begins within the first.
		{read(80, 0, false), read(90, 65, false), 30},
		{read(100, 0, false), protocol.PlaceRead{Status: changes.Unserved}, 30},
		{read(100, 0, false), read(95, 0, false), 95},
	} {
		if err := takeReads(e, []protocol.PlaceRead{step.first, step.second}); err != nil || a.Add(t.Context(), e) != nil || e.Through != step.through {
			t.Fatalf("step %d gave %d and %v; want %d", i, e.Through, err, step.through)
		}
		e = e.Next()
	}
	for before := int64(11); before <= 95; before++ {
		if _, _, _, err := a.Choose(t.Context(), before); (err != nil) != (30 < before && before < 91) {
			t.Errorf("the bound %d gave %v", before, err)
		}
	}
}

func TestPruningKeepsABackupsOwnEntryAndAllLaterOnes(t *testing.T) {
	a := scripted.Archive(t)
	for _, number := range []uint64{1, 999, 1000, 1999, 2000, 2001} {
		for _, name := range []string{format.EntryFile(number), strings.Replace(format.EntryFile(number), format.EntriesFolder, format.ChangesFolder, 1)} {
			if err := a.Create(t.Context(), name, []byte("x")); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, step := range [][]uint64{{0, 0, 1, 2}, {1999, 1, 2}, {2000, 2}} {
		err := deleteBefore(t.Context(), a, step[0])
		for _, folder := range []string{format.EntriesFolder, format.ChangesFolder} {
			if left, _ := a.NumbersIn(t.Context(), folder); err != nil || !slices.Equal(left, step[1:]) {
				t.Errorf("before %d, %s has the groups %v: %v", step[0], folder, left, err)
			}
		}
	}
	if last, err := a.LastNumber(t.Context()); last != 2001 {
		t.Errorf("the last entry is %d: %v", last, err)
	}
}

func TestOfTwoCommandsOnlyOneAddsAnEntry(t *testing.T) {
	a, first := scripted.Archive(t), &format.Entry{Number: 1, Run: 1}
	if err := a.Add(t.Context(), first); err != nil {
		t.Fatal(err)
	}
	ours, theirs := first.Next(), first.Next()
	theirs.Through = 7
	if err, again, other := a.Add(t.Context(), ours), a.Add(t.Context(), ours), a.Add(t.Context(), theirs); err != nil || again != nil || other == nil {
		t.Fatalf("the entries gave %v, %v and %v", err, again, other)
	}
	// As in a store that ignores the condition.
	if err := a.Add(t.Context(), theirs.Next()); err != nil {
		t.Fatal(err)
	}
	if _, err := a.Entries(t.Context(), new(format.Proof), 1, 3); !strings.Contains(fmt.Sprint(err), "does not follow") {
		t.Errorf("a chain of two commands' entries gave %v", err)
	}
}

func TestTheLatestStateIsNotOneBeforeAGap(t *testing.T) {
	a, e := scripted.Archive(t), &format.Entry{Number: 1, Run: 1, Places: make([]format.Place, 1)}
	for _, time := range []int64{5, 40, 90} {
		if time == 90 {
			e.Run = e.Number
		}
		succeed(t, takeReads(e, []protocol.PlaceRead{{Next: make([]changes.Place, 1), Time: time}}))
		succeed(t, a.Add(t.Context(), e))
		e = e.Next()
	}
	if _, _, before, err := a.Choose(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "--at "+format.LastInstant(40)) {
		t.Errorf("the latest time is %d: %v", before, err)
	}
	_, _, _, err := a.Choose(t.Context(), 40)
	succeed(t, err)
}
