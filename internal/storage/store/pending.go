package store

import (
	"time"

	"example.com/catena/internal/storage/store/record"
)

// loadPending changes the applied table and the head's, for records that do not pass through the overlay.
// A hold that is lost is half a commit, so an error must damage the replica.
func (s *Shard) loadPending(load func(record.PendingTable) error) error {
	if err := load(&s.pending); err != nil || s.head == nil {
		return err
	}
	return load(s.head)
}

// Pending describes a shard's holds and decisions.
type Pending struct {
	// Holds leaves out the Locks.
	Holds, Decisions, Locks int
	// OldestHold is when the call with the oldest hold reached its home, which is OldestHome.
	OldestHold time.Time
	OldestHome string
}

// Pending is as of the last entry applied.
func (s *Shard) Pending() Pending {
	holds, decisions, oldest := s.pending.Count()
	p := Pending{Holds: holds, Decisions: decisions}
	for range s.pending.Locks {
		p.Holds, p.Locks = p.Holds-1, p.Locks+1
	}
	if oldest != nil {
		p.OldestHold, p.OldestHome = time.Unix(0, int64(oldest.Age)), string(oldest.Label.Home())
	}
	return p
}

// checkHolds turns away a member's read that meets a hold, since the commit may have happened.
// One that has come some way under a latch still sees the state in which it passed this check.
func (s *Shard) checkHolds(w *scratch, r *request) error {
	if v := &w.view; !s.pending.MayHold(r.Partition) || v.hasLatch && v.progress.Begun(0) {
		return nil
	}
	if w.uses = w.uses.Of(r.ops); s.pending.Clashes(r.Partition, w.uses) {
		return errHeld
	}
	return nil
}
