package take

import (
	"context"
	"path"
	"testing"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/scripted"
	"example.com/catena/internal/backup/target"
)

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
	a, last := scripted.WithTwoBackups(t, 5)
	scripted.AddBackup(t, a, 3)
	a.Target = deleting{a.Target, func(name string) {
		if path.Dir(name) == format.BasesFolder {
			a.Borrow(t.Context(), 2).Leave()
		}
	}}
	f := &follower{Archive: a, Retention: Retention{Keep: time.Millisecond}}
	f.last.Store(last)
	succeed(t, f.prune(t.Context()))
	if left, err := a.NumbersIn(t.Context(), format.BasesFolder); len(left) != 2 {
		t.Errorf("the backups %v are left: %v", left, err)
	}
}
