package engine

import (
	"fmt"
	"syscall"
	"time"

	"example.com/catena/internal/base/files/durable"
)

// A flush waits for space without end. An operator's command that needs the flush must not.

// stuckAfter gives a merge that took the last space the time to end or give up.
const stuckAfter = 5 * time.Second

var errStuck = fmt.Errorf("a flush is waiting: %w", syscall.ENOSPC)

func (d *Database) flushWhenItFits(g *Memtable) error {
	all := &d.shard.env.StuckFlushes
	defer func() {
		if d.stuck.Swap(false) {
			all.Add(-1)
		}
	}()
	var firstFailure time.Time
	return d.whenItFits(func() error {
		err := d.flush(g)
		switch {
		case !durable.RanOut(err):
		case firstFailure.IsZero():
			firstFailure = time.Now()
		case time.Since(firstFailure) >= stuckAfter && !d.stuck.Swap(true):
			all.Add(1)
		}
		return err
	})
}

// NoSpace returns an error while nothing more of the shard reaches the disk for want of space: its own
// flush finds none, or it waits for the memory that such a flush holds. It may be called from any goroutine.
func (s *Tenant) NoSpace() error {
	if s.Database().stuck.Load() || s.Use.starved.Load() && s.env.StuckFlushes.Load() > 0 {
		return errStuck
	}
	return nil
}
