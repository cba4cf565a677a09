package restore

import (
	"strings"
	"testing"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/scripted"
)

func TestABackupWhoseCutTheIndexDoesNotReachIsPassedOver(t *testing.T) {
	a, _ := scripted.WithTwoBackups(t, 3)
	if b, _, before, err := a.Choose(t.Context(), 0); err != nil || b.Number != 1 || before != 30 {
		t.Errorf("the latest is %d from backup %d: %v", before, b.Number, err)
	}
}

func TestAStandbyNeedsNoEntryThatItHasReplayed(t *testing.T) {
	a, _ := scripted.WithTwoBackups(t, 4)
	succeed(t, a.Delete(t.Context(), format.EntryFile(2)))
	succeed(t, a.ProveRemains(t.Context(), 1, 4, format.Period{Before: 40}))
}

func TestAnEntryThatWasWrittenAnewWhileAShardWasDownIsNotDoneWith(t *testing.T) {
	a, last := scripted.WithTwoBackups(t, 2)
	ahead := last.Next()
	ahead.Places = []format.Place{{Time: 20}, {Time: 90}}
	ahead.Sections = []format.Section{{File: "changes/0/3-A.zst", Size: 1, Earliest: 20, Latest: 90}}
	succeed(t, a.Add(t.Context(), ahead))
	r := &replay{archive: a, base: format.Base{Number: 1}}
	succeed(t, r.checkDone(t.Context(), ahead.Next(), 91))
	if r.checkDone(t.Context(), ahead.Next(), 40) == nil {
		t.Error("a replay would skip the records from 40 to 90")
	}
}

func TestABackupAfterWhichTheIndexEndsIsPassedOver(t *testing.T) {
	a, _ := scripted.WithTwoBackups(t, 2)
	if b, _, before, err := a.Choose(t.Context(), 0); err != nil || b.Number != 1 || before != 20 {
		t.Errorf("the latest is %d from backup %d: %v", before, b.Number, err)
	}
	succeed(t, a.Delete(t.Context(), format.EntryFile(2)))
	if _, _, _, err := a.Choose(t.Context(), 0); err == nil || !strings.Contains(err.Error(), format.Numbered(format.BasesFolder, 2)) {
		t.Errorf("with no entry after any backup, the newest is not named: %v", err)
	}
}
