package backup

import (
	"context"
	"path"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/backup/target"
)

// withTwoBackups has a second backup at time 35, after entry 2. Its entries reach 10, 20 and so on.
func withTwoBackups(t *testing.T, entries int) (*Archive, *entry) {
	a, last := scriptedArchive(t), &entry{Run: 1}
	for range entries {
		last = last.next()
		last.Through += 10
		succeed(t, a.add(t.Context(), last))
	}
	addBackup(t, a, 2)
	return a, last
}

func addBackup(t *testing.T, a *Archive, number uint64) {
	m := &Manifest{Format: piecedFormat, Shards: make([]ShardFile, 1)}
	m.Shards[0].Time = 35
	succeed(t, a.baseOptions(number).create(t.Context(), manifestFile, m.seal()))
}

func TestABackupWhoseCutTheIndexDoesNotReachIsPassedOver(t *testing.T) {
	a, _ := withTwoBackups(t, 3)
	if b, _, before, err := a.choose(t.Context(), 0); err != nil || b.number != 1 || before != 30 {
		t.Errorf("the latest is %d from backup %d: %v", before, b.number, err)
	}
}

func TestAStandbyNeedsNoEntryThatItHasReplayed(t *testing.T) {
	a, _ := withTwoBackups(t, 4)
	succeed(t, a.delete(t.Context(), entryFile(2)))
	succeed(t, a.proveRemains(t.Context(), 1, 4, period{before: 40}))
}

func TestAnEntryThatWasWrittenAnewWhileAShardWasDownIsNotDoneWith(t *testing.T) {
	a, last := withTwoBackups(t, 2)
	ahead := last.next()
	ahead.Places = []place{{Time: 20}, {Time: 90}}
	ahead.Sections = []section{{File: "changes/0/3-A.zst", Size: 1, Earliest: 20, Latest: 90}}
	succeed(t, a.add(t.Context(), ahead))
	r := &replay{archive: a, base: base{number: 1}}
	succeed(t, r.checkDone(t.Context(), ahead.next(), 91))
	if r.checkDone(t.Context(), ahead.next(), 40) == nil {
		t.Error("a replay would skip the records from 40 to 90")
	}
}

func TestABackupAfterWhichTheIndexEndsIsPassedOver(t *testing.T) {
	a, _ := withTwoBackups(t, 2)
	if b, _, before, err := a.choose(t.Context(), 0); err != nil || b.number != 1 || before != 20 {
		t.Errorf("the latest is %d from backup %d: %v", before, b.number, err)
	}
	succeed(t, a.delete(t.Context(), entryFile(2)))
	if _, _, _, err := a.choose(t.Context(), 0); err == nil || !strings.Contains(err.Error(), numbered(basesFolder, 2)) {
		t.Errorf("with no entry after any backup, the newest is not named: %v", err)
	}
}

// deleting calls a function before it deletes.
type deleting struct {
	target.Target
	before func(name string)
}

func (d deleting) Delete(ctx context.Context, name string) error {
	d.before(name)
	return d.Target.Delete(ctx, name)
}

func TestPruningSparesABackupThatIsBorrowedMeanwhile(t *testing.T) {
	a, last := withTwoBackups(t, 5)
	addBackup(t, a, 3)
	a.Target = deleting{a.Target, func(name string) {
		if path.Dir(name) == basesFolder {
			a.borrow(t.Context(), 2).leave()
		}
	}}
	f := &follower{Archive: a, Retention: Retention{Keep: time.Millisecond}}
	f.last.Store(last)
	succeed(t, f.prune(t.Context()))
	if left, err := a.numbersIn(t.Context(), basesFolder); len(left) != 2 {
		t.Errorf("the backups %v are left: %v", left, err)
	}
}
