package partition

import (
	"fmt"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/storage/store/record"
)

// A gap after the time hides what a restore would undo, unless attempts at this same restore have kept the partition closed
// throughout. A full disk can cause both the gap and the failure of such an attempt.

// gaps describes those that a run has crossed. The zero value is none.
type gaps struct {
	// run is the first entry after the last, and under the spell of the lock before each.
	run   uint64
	under record.Spell
}

// crossGap needs all records before the entry to have been taken.
func (r *rewinder) crossGap(after *format.Entry) error {
	lock := r.lastLock
	// Older commits may settle until a lock's first step.
	if lock == nil || lock.Before != r.before || lock.Steps == 0 && lock.Content == record.Intact {
		return r.errGap()
	} else if err := r.checkGaps(lock); err != nil {
		return err
	}
	r.gaps, r.scanned, r.floor = gaps{after.Run, lock.Spell}, after.Number-1, r.own.Version
	return nil
}

// checkGaps returns an error unless a later lock shows that the partition was closed in them all.
func (r *rewinder) checkGaps(lock *record.Lock) error {
	if r.gaps.run != 0 && (lock == nil || lock.Spell != r.gaps.under) {
		return r.errGap()
	}
	return nil
}

func (r *rewinder) errGap() error {
	return fmt.Errorf("the archive has a gap after %s, so not all that would be undone is known; --as makes a copy", format.LastInstant(r.before))
}
