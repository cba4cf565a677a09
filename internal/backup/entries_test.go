package backup

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/ids"
)

// scriptedArchive has one backup at time 10, after its first entry.
func scriptedArchive(t *testing.T) *Archive {
	a := &Archive{Options: Options{Target: target.Folder(t.TempDir()), Progress: io.Discard}}
	a.ID = strings.Repeat("A", 26)
	if err := a.create(t.Context(), archiveFile, fmt.Appendf(nil, `{"id": %q}`, a.ID)); err != nil {
		t.Fatal(err)
	}
	m := &Manifest{Format: piecedFormat, Shards: []ShardFile{{Summary: store.Summary{Carried: store.Carried{Time: ids.Millis(10)}}}}}
	if err := a.baseOptions(1).create(t.Context(), manifestFile, m.seal()); err != nil {
		t.Fatal(err)
	}
	return a
}

func TestNoTimeIsOfferedAtWhichALargeValueIsMissing(t *testing.T) {
	a, e := scriptedArchive(t), &entry{Number: 1, Run: 1, Places: make([]place, 2)}
	read := func(time, blurFrom int64, behind bool) placeRead {
		return placeRead{Next: make([]changes.Place, 1), Time: time, BlurFrom: blurFrom, Behind: behind}
	}
	for i, step := range []struct {
		first, second placeRead
		through       int64
	}{
		{read(5, 0, false), read(6, 0, false), 5},
		{read(40, 30, true), read(50, 0, false), 30},
		{read(70, 45, false), read(60, 0, false), 30},
		// The second blur begins within the first.
		{read(80, 0, false), read(90, 65, false), 30},
		{read(100, 0, false), placeRead{Status: changes.Unserved}, 30},
		{read(100, 0, false), read(95, 0, false), 95},
	} {
		if err := e.take([]placeRead{step.first, step.second}); err != nil || a.add(t.Context(), e) != nil || e.Through != step.through {
			t.Fatalf("step %d gave %d and %v; want %d", i, e.Through, err, step.through)
		}
		e = e.next()
	}
	for before := int64(11); before <= 95; before++ {
		if _, _, _, err := a.choose(t.Context(), before); (err != nil) != (30 < before && before < 91) {
			t.Errorf("the bound %d gave %v", before, err)
		}
	}
}

func TestPruningKeepsABackupsOwnEntryAndAllLaterOnes(t *testing.T) {
	a := scriptedArchive(t)
	for _, number := range []uint64{1, 999, 1000, 1999, 2000, 2001} {
		for _, name := range []string{entryFile(number), strings.Replace(entryFile(number), entriesFolder, changesFolder, 1)} {
			if err := a.create(t.Context(), name, []byte("x")); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, step := range [][]uint64{{0, 0, 1, 2}, {1999, 1, 2}, {2000, 2}} {
		err := a.deleteBefore(t.Context(), step[0])
		for _, folder := range []string{entriesFolder, changesFolder} {
			if left, _ := a.numbersIn(t.Context(), folder); err != nil || !slices.Equal(left, step[1:]) {
				t.Errorf("before %d, %s has the groups %v: %v", step[0], folder, left, err)
			}
		}
	}
	if last, err := a.lastNumber(t.Context()); last != 2001 {
		t.Errorf("the last entry is %d: %v", last, err)
	}
}

func TestOfTwoCommandsOnlyOneAddsAnEntry(t *testing.T) {
	a, first := scriptedArchive(t), &entry{Number: 1, Run: 1}
	if err := a.add(t.Context(), first); err != nil {
		t.Fatal(err)
	}
	ours, theirs := first.next(), first.next()
	theirs.Through = 7
	if err, again, other := a.add(t.Context(), ours), a.add(t.Context(), ours), a.add(t.Context(), theirs); err != nil || again != nil || other == nil {
		t.Fatalf("the entries gave %v, %v and %v", err, again, other)
	}
	// As in a store that ignores the condition.
	if err := a.add(t.Context(), theirs.next()); err != nil {
		t.Fatal(err)
	}
	if _, err := a.entries(t.Context(), new(proof), 1, 3); !strings.Contains(fmt.Sprint(err), "does not follow") {
		t.Errorf("a chain of two commands' entries gave %v", err)
	}
}

func TestTheLatestStateIsNotOneBeforeAGap(t *testing.T) {
	a, e := scriptedArchive(t), &entry{Number: 1, Run: 1, Places: make([]place, 1)}
	for _, time := range []int64{5, 40, 90} {
		if time == 90 {
			e.Run = e.Number
		}
		succeed(t, e.take([]placeRead{{Next: make([]changes.Place, 1), Time: time}}))
		succeed(t, a.add(t.Context(), e))
		e = e.next()
	}
	if _, _, before, err := a.choose(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "--at "+lastInstant(40)) {
		t.Errorf("the latest time is %d: %v", before, err)
	}
	_, _, _, err := a.choose(t.Context(), 40)
	succeed(t, err)
}
